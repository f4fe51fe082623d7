package nearjoin.join.signatures.cell;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;

/** Whole signatures of records that are nearly all alike, dealt to four offices. */
enum CrowdShapes {
  /** Each record of 80 tokens is an earlier one with a token changed. */
  DRIFT,
  /** Each record of 80 tokens is the one before with a token changed. */
  CHAIN,
  /** Pairs of equal records of five tokens, of which three are in all. */
  TWINS,
  /** Records of 80 tokens, 70 of which are in all. Few match. */
  FORM;

  private static final int OFFICES = 4;

  interface Sink {
    void add(long[] ids, SignatureList signatures);
  }

  void write(int records, Sink sink) {
    SplittableRandom random = new SplittableRandom(1);
    char[][] all = new char[records][];
    for (int i = 0; i < records; i++) {
      all[i] = i == 0 ? new char[this == TWINS ? 5 : 80] : parent(all, i, random).clone();
      int changes =
          i == 0 ? all[i].length : this == FORM ? 10 : this == TWINS ? 2 * (1 - i % 2) : 1;
      for (int change = 0; change < changes; change++) {
        int position = i > 0 && (this == DRIFT || this == CHAIN) ? random.nextInt(80) : change;
        all[i][position] = (char) random.nextInt(1 << 16);
      }
    }
    for (int office = 0; office < OFFICES; office++) {
      SignatureList signatures = new SignatureList();
      for (int i = office; i < records; i += OFFICES) {
        Arrays.sort(all[i]);
        signatures.add(all[i].length, all[i], 0, all[i].length);
      }
      long first = SignatureId.of(office, 0);
      sink.add(LongStream.range(first, first + signatures.count()).toArray(), signatures);
    }
  }

  private char[] parent(char[][] all, int i, SplittableRandom random) {
    return all[this == DRIFT ? random.nextInt(i) : i - 1];
  }
}
