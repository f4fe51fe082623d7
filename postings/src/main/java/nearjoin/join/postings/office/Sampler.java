package nearjoin.join.postings.office;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.join.postings.messages.JoinContext;
import nearjoin.join.postings.messages.SampleRequest;
import nearjoin.join.postings.order.Sample;
import nearjoin.join.shared.TokenisingScan;
import nearjoin.net.transport.Transport;

/** Samples the office's records once, and hands each owner its share. */
final class Sampler implements Transport.Handler {
  private final JoinContext node;
  private List<?> sampledFor = List.of();
  private byte[][] shares = {};

  Sampler(JoinContext node) {
    this.node = node;
  }

  @Override
  public synchronized byte[] answer(String caller, byte[] bytes) throws InterruptedException {
    SampleRequest request = SampleRequest.read(new ByteReader(bytes));
    List<?> subject = List.of(request.settings(), request.layout(), request.plan());
    if (!subject.equals(sampledFor)) {
      shares = node.cores().compute(() -> sample(request));
      sampledFor = subject;
    }
    return shares[request.shard()];
  }

  private byte[][] sample(SampleRequest request) {
    Sample sample = new Sample(request.layout());
    new TokenisingScan<>(
            request.settings(),
            (version, tokeniser) -> tokeniser.tokenise(version.fields()),
            sample::add)
        .over(node.snapshots().at(request.plan().cutoff()), 0, sample::wants);
    return sample.byShard();
  }
}
