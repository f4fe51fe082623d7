package nearjoin.join.signatures.messages;

import java.util.Arrays;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.NumberModel;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.codec.RangeEncoder;
import nearjoin.join.shared.VersionId;

/**
 * Some of what an owner has found. A version is a {@link VersionId} whose office is its index among
 * the members' sorted names, and whose sequence is its lasting name.
 *
 * @param pairs verified
 * @param groups versions that belong in one block, each group ascending
 */
public record FindingsPage(Pairs pairs, List<long[]> groups) {
  private static final int OFFICE = 0;
  private static final int OVERLAP = 1;
  private static final int DISTANCE = 2;
  private static final int NAME_HIGH = 3;
  private static final int NAME_LOW = 4;
  private static final int LOW_BITS = 30;

  /** In columns, by rising {@code first}. */
  public record Pairs(long[] first, long[] second, int[] overlap, int[] union) {
    public int size() {
      return first.length;
    }
  }

  public byte[] encode() {
    ByteWriter out = Versioned.writer(1);
    writeVersions(out, pairs.first());
    RangeEncoder coded = new RangeEncoder();
    NumberModel numbers = new NumberModel(NAME_LOW + 1, 5);
    for (int i = 0; i < pairs.size(); i++) {
      long name = VersionId.sequence(pairs.second()[i]);
      numbers.write(coded, OFFICE, VersionId.office(pairs.second()[i]));
      numbers.write(coded, NAME_HIGH, (int) (name >>> LOW_BITS));
      numbers.write(coded, NAME_LOW, (int) name & (1 << LOW_BITS) - 1);
      numbers.write(coded, OVERLAP, pairs.overlap()[i]);
      numbers.write(coded, DISTANCE, pairs.union()[i] - pairs.overlap()[i]);
    }
    return out.bytes(coded.finish()).list(groups, group -> writeVersions(out, group)).toBytes();
  }

  public static FindingsPage decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, FindingsPage.class);
    long[] first = readVersions(in);
    Pairs pairs =
        new Pairs(first, new long[first.length], new int[first.length], new int[first.length]);
    RangeDecoder coded = new RangeDecoder(in.bytes());
    NumberModel numbers = new NumberModel(NAME_LOW + 1, 5);
    for (int i = 0; i < first.length; i++) {
      int office = numbers.read(coded, OFFICE);
      long name = (long) numbers.read(coded, NAME_HIGH) << LOW_BITS | numbers.read(coded, NAME_LOW);
      pairs.second()[i] = VersionId.of(office, name);
      pairs.overlap()[i] = numbers.read(coded, OVERLAP);
      pairs.union()[i] = pairs.overlap()[i] + numbers.read(coded, DISTANCE);
    }
    return new FindingsPage(pairs, in.list(() -> readVersions(in)));
  }

  /** The offices, and then the names of each as gaps that begin at 0 again. */
  private static void writeVersions(ByteWriter out, long[] rising) {
    long[] offices = Arrays.stream(rising).map(VersionId::office).toArray();
    long[] sums = new long[rising.length];
    long before = 0;
    for (int i = 0; i < rising.length; i++) {
      before = i > 0 && offices[i] != offices[i - 1] ? sums[i - 1] : before;
      sums[i] = before + VersionId.sequence(rising[i]);
    }
    Gaps.write(Gaps.write(out, offices), sums);
  }

  private static long[] readVersions(ByteReader in) {
    long[] offices = Gaps.read(in);
    long[] sums = Gaps.read(in);
    if (sums.length != offices.length) {
      throw ByteReader.malformed(sums.length + " names for " + offices.length + " versions");
    }
    long[] versions = new long[sums.length];
    long before = 0;
    for (int i = 0; i < sums.length; i++) {
      before = i > 0 && offices[i] != offices[i - 1] ? sums[i - 1] : before;
      versions[i] = VersionId.of((int) offices[i], sums[i] - before);
    }
    return versions;
  }
}
