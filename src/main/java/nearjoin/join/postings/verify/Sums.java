package nearjoin.join.postings.verify;

import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.postings.filters.Bounds;
import nearjoin.join.postings.filters.PowerSums;
import nearjoin.join.postings.messages.JoinRoutes;
import nearjoin.net.transport.Route;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.TokenSet;

/** Asks for a record's size, and one more power sum than any match of it can have differences. */
final class Sums implements PlainRecordQuery<Sums.Answer> {
  /** Decoding takes the square of this, and in sets so large 16-bit tokens begin to collide. */
  static final int MOST = 128;

  /** A record that would need too many sums sends none. */
  record Answer(int size, char[] sums) {}

  @Override
  public Route route() {
    return JoinRoutes.SUMS;
  }

  @Override
  public boolean isText() {
    return false;
  }

  @Override
  public void answer(Boolean question, Version version, Context context, ByteWriter out) {
    TokenSet tokens = context.tokeniser().tokenise(version.fields());
    int count = new Bounds(context.threshold()).greatestDistance(tokens.size()) + 1;
    long[] hashes = IntStream.range(0, tokens.size()).mapToLong(tokens::hash).toArray();
    out.number(tokens.size());
    Packing.writeElements(PowerSums.of(hashes, count > MOST ? 0 : count), out);
  }

  @Override
  public Answer readAnswer(Boolean question, String office, long sequence, ByteReader in) {
    return new Answer(in.below(1 << 24), Packing.readElements(in));
  }
}
