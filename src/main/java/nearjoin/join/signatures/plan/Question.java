package nearjoin.join.signatures.plan;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/** What the learner asks an office about a sample of its records. */
sealed interface Question {
  int MOST_RECORDS = 4096;

  /** How many records to sample, if the office has as many. */
  int records();

  /** Answered by {@link TokenCounts}. */
  record Counts(int records, int keyBits, boolean withStems) implements Question {}

  /** Answered by a list of {@link SampledRecord}. */
  record Records(int records, ListedTokens listed) implements Question {}

  default byte[] encode() {
    ByteWriter out = new ByteWriter().flag(this instanceof Counts).number(records());
    switch (this) {
      case Counts counts -> out.number(counts.keyBits() - 1).flag(counts.withStems());
      case Records asked -> asked.listed().write(out);
    }
    return out.toBytes();
  }

  static Question decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    boolean counts = in.flag();
    int records = in.below(MOST_RECORDS + 1);
    return counts
        ? new Counts(records, in.below(ListedTokens.MOST_SLOT_BITS) + 1, in.flag())
        : new Records(records, ListedTokens.read(in));
  }
}
