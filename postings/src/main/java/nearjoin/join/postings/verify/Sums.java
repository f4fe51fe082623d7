package nearjoin.join.postings.verify;

import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.postings.filters.Bounds;
import nearjoin.join.shared.PlainRecordQuery;
import nearjoin.join.shared.PowerSums;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.TokenSet;

/** Asks for a record's size, and one more power sum than any match of it can have differences. */
final class Sums implements PlainRecordQuery<Sums.Answer> {
  /** A record that would need too many sums sends none. */
  record Answer(int size, char[] sums) {}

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
    PowerSums.write(PowerSums.of(hashes, count > PowerSums.MOST ? 0 : count), out);
  }

  @Override
  public Answer readAnswer(Boolean question, String office, long sequence, ByteReader in) {
    return new Answer(in.below(1 << 24), PowerSums.read(in));
  }
}
