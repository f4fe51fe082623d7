package nearjoin.join.signatures.cell;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import nearjoin.join.signatures.cell.search.Tuning;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.tokens.Threshold;

/**
 * Signatures of strangers, of which some have a few early ranks in common, and so share keys. One
 * row in 125 is a copy of the first office's.
 *
 * <p>As a benchmark it takes {@code FOLDER ROWS}, and then this record's fields.
 *
 * @param offices how many of the four have such rows
 * @param oneIn which share of their rows
 * @param clauses how many different sets of shared ranks there are
 * @param ranks how many different ranks such a set has
 * @param repeats how often a row has each
 * @param isLocal whether they lie in the local area
 */
record SharedRanks(int offices, int oneIn, int clauses, int ranks, int repeats, boolean isLocal) {
  static final int LOCAL_RANKS = 64;

  private static final int OFFICES = 4;
  private static final int COPIED_ONE_IN = 125;
  private static final int SIZE = 40;
  private static final int LENGTH = 24;
  private static final int HASHED_RANKS = 16 * SIZE;
  private static final int BATCH = 1 << 16;

  public static void main(String[] args) throws InterruptedException {
    int[] numbers = Arrays.stream(args, 1, 7).mapToInt(Integer::parseInt).toArray();
    SharedRanks shape =
        new SharedRanks(
            numbers[1], numbers[2], numbers[3], numbers[4], numbers[5], args[7].equals("true"));
    SignatureTable table = Tables.open(Path.of(args[0]), Threshold.DEFAULT, new byte[0], warm());
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    for (int night = 0; night < 2; night++) {
      shape.write(night * numbers[0], numbers[0] + night * numbers[0] / 50, table);
      long cpu = system.getProcessCpuTime();
      long[] pairs = Tables.joinNew(table, Integer.MAX_VALUE).pairs();
      System.out.printf(
          "%.1f s of CPU, %,d pairs with the hash %08x. ",
          (system.getProcessCpuTime() - cpu) / 1e9, pairs.length / 2, Arrays.hashCode(pairs));
    }
    System.out.println();
  }

  /** As in an owner that has had a first run. */
  static Tuning warm() {
    Tuning usual = Tuning.usual(LOCAL_RANKS);
    return new Tuning(
        usual.memoryBytes(), usual.scanPairs(), usual.tileRows(), false, 0, LOCAL_RANKS);
  }

  /** Adds the rows between two numbers, a quarter of them at each office. */
  void write(int from, int to, SignatureTable table) {
    for (int office = 0; office < OFFICES; office++) {
      for (int first = from / OFFICES; first < to / OFFICES; first += BATCH) {
        SignatureList signatures = new SignatureList();
        for (int place = first; place < Math.min(to / OFFICES, first + BATCH); place++) {
          signatures.add(SIZE, row(place % COPIED_ONE_IN == office ? 0 : office, place), 0, LENGTH);
        }
        long id = SignatureId.of(office, first);
        table.add(LongStream.range(id, id + signatures.count()).toArray(), signatures);
      }
    }
  }

  private char[] row(int office, int place) {
    SplittableRandom random = new SplittableRandom(SignatureId.of(office, place));
    char[] row = new char[SIZE];
    int count = 0;
    if (office < offices && random.nextInt(oneIn) == 0) {
      SplittableRandom clause = new SplittableRandom(random.nextInt(clauses));
      for (; count < ranks * repeats; count += repeats) {
        int rank =
            isLocal ? clause.nextInt(LOCAL_RANKS) : LOCAL_RANKS + clause.nextInt(HASHED_RANKS / 4);
        Arrays.fill(row, count, count + repeats, (char) rank);
      }
    }
    for (; count < SIZE; count++) {
      row[count] = (char) (LOCAL_RANKS + random.nextInt(HASHED_RANKS));
    }
    Arrays.sort(row);
    return row;
  }
}
