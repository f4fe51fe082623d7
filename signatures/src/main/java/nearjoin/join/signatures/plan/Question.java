package nearjoin.join.signatures.plan;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/** What the learner asks an office about a sample of its records. */
sealed interface Question {
  int MOST_RECORDS = 4096;

  /** How many records to sample, if the office has as many. */
  int records();

  /** Answered by a number: about how many in {@link #OF} of the office's records have tokens. */
  record Covered() implements Question {
    static final int OF = 1 << 20;

    @Override
    public int records() {
      return 0;
    }
  }

  /** Answered by {@link TokenCounts}. */
  record Counts(int records, int keyBits, boolean withStems) implements Question {}

  /** Answered by a list of {@link SampledRecord}. */
  record Records(int records, ListedTokens listed) implements Question {}

  default byte[] encode() {
    ByteWriter out = new ByteWriter();
    switch (this) {
      case Records asked -> asked.listed().write(out.number(0).number(records()));
      case Counts counts ->
          out.number(1).number(records()).number(counts.keyBits() - 1).flag(counts.withStems());
      case Covered _ -> out.number(2).number(records());
    }
    return out.toBytes();
  }

  static Question decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    int kind = in.below(3);
    int records = in.below(MOST_RECORDS + 1);
    return switch (kind) {
      case 0 -> new Records(records, ListedTokens.read(in));
      case 1 -> new Counts(records, in.below(ListedTokens.MOST_SLOT_BITS) + 1, in.flag());
      default -> new Covered();
    };
  }
}
