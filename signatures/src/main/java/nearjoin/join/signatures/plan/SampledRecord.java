package nearjoin.join.signatures.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.NumberModel;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.codec.RangeEncoder;
import nearjoin.records.tokens.TokenSet;

/**
 * What the learner of cuts sees of a record: its size, and which common words it has.
 *
 * @param entries ascending entries of {@link ListedTokens}, repeated where tokens share one
 */
@SuppressWarnings("ArrayRecordComponent")
record SampledRecord(int size, int[] entries) {
  private static final int SIZE = 0;
  private static final int LENGTH = 1;
  private static final int GAP = 2;
  private static final int MOST_SIZE = 1 << 22;
  private static final int MOST_ENTRIES = 1 << 19;

  static byte[] encode(List<TokenSet> sample, ListedTokens listed) {
    RangeEncoder out = new RangeEncoder();
    NumberModel numbers = new NumberModel(GAP + 1, 2);
    numbers.write(out, LENGTH, sample.size());
    for (TokenSet tokens : sample) {
      int[] entries =
          IntStream.range(0, tokens.size())
              .map(i -> listed.entryOf(tokens.hash(i)))
              .filter(entry -> entry != ListedTokens.UNLISTED)
              .sorted()
              .toArray();
      numbers.write(out, SIZE, tokens.size());
      numbers.write(out, LENGTH, entries.length);
      for (int i = 0; i < entries.length; i++) {
        numbers.write(out, GAP, entries[i] - (i == 0 ? 0 : entries[i - 1]));
      }
    }
    return out.finish();
  }

  static List<SampledRecord> decode(byte[] bytes, ListedTokens listed) {
    RangeDecoder in = new RangeDecoder(bytes);
    NumberModel numbers = new NumberModel(GAP + 1, 2);
    List<SampledRecord> sample = new ArrayList<>();
    int entriesLeft = MOST_ENTRIES;
    for (int left = atMost(2 * Question.MOST_RECORDS, numbers.read(in, LENGTH)); left > 0; left--) {
      int size = atMost(MOST_SIZE, numbers.read(in, SIZE));
      int[] entries = new int[atMost(Math.min(size, entriesLeft), numbers.read(in, LENGTH))];
      entriesLeft -= entries.length;
      for (int i = 0, entry = 0; i < entries.length; i++) {
        entry += atMost(listed.count() - 1 - entry, numbers.read(in, GAP));
        entries[i] = entry;
      }
      sample.add(new SampledRecord(size, entries));
    }
    return sample;
  }

  int points(Cut.Score score) {
    if (!(score instanceof Cut.Words(byte[] weights))) {
      return size;
    }
    int points = 0;
    for (int entry : entries) {
      points += weights[entry];
    }
    return points;
  }

  private static int atMost(int most, int number) {
    if (number > most) {
      throw ByteReader.malformed("a sample of records past its limits");
    }
    return number;
  }
}
