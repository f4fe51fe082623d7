package nearjoin.cluster.coordinator;

import java.io.IOException;
import java.util.List;
import nearjoin.config.Protocol;
import nearjoin.join.Join;

/** A node's part in each protocol. */
public record Joins(Join postings, Join signatures) implements AutoCloseable {
  Join of(Protocol protocol) {
    return switch (protocol) {
      case SIGNATURES -> signatures;
      case POSTINGS -> postings;
    };
  }

  /** See {@link Join#forget}. Either may have files from before a change of protocol. */
  public void forget(String office) throws IOException, InterruptedException {
    signatures.forget(office);
    postings.forget(office);
  }

  @Override
  public void close() throws Exception {
    for (Object join : List.of(signatures, postings)) {
      if (join instanceof AutoCloseable closeable) {
        closeable.close();
      }
    }
  }
}
