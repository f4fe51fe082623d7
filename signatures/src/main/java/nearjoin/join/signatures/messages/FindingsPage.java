package nearjoin.join.signatures.messages;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.MixingCoder;
import nearjoin.join.shared.Components;
import nearjoin.join.shared.VersionId;
import nearjoin.results.NumberColumn;
import nearjoin.results.PairTable;
import nearjoin.results.coding.GroupCode;
import nearjoin.results.coding.PairGraphCode;
import nearjoin.results.coding.Versions;

/**
 * Some of what an owner has found. A version is a {@link VersionId} whose office is its index among
 * the members' sorted names, and whose sequence is its lasting name.
 *
 * @param pairs verified
 * @param groups versions that belong in one block, each group ascending
 */
public record FindingsPage(Pairs pairs, List<long[]> groups) {
  /** In columns. The two versions of a pair are of different offices. */
  public record Pairs(long[] first, long[] second, int[] overlap, int[] union) {
    public int size() {
      return first.length;
    }
  }

  /** Each version is named once. A repeated pair comes back once, and groups that meet as one. */
  public byte[] encode() {
    long[] ends =
        Stream.concat(Stream.of(pairs.first(), pairs.second()), groups.stream())
            .flatMapToLong(Arrays::stream)
            .toArray();
    long[] named = NumberColumn.ascending(ends).stream().toArray();
    long[] offices = Arrays.stream(named).map(VersionId::office).distinct().toArray();
    Versions versions = versionsOf(named, offices);
    MixingCoder coded = MixingCoder.writer(named.length);
    versions.write(coded);
    PairGraphCode.write(pairsAmong(named), versions, coded);
    GroupCode.code(groupsAmong(named), named.length, coded);
    return Gaps.write(Versioned.writer(1), offices).raw(coded.finish()).toBytes();
  }

  public static FindingsPage decode(byte[] message) {
    return decode(message, _ -> {});
  }

  /**
   * For a reader whose heap may be too small for the page.
   *
   * @param admit hears how many versions the page names, before any of them is read
   */
  public static FindingsPage decode(byte[] message, IntConsumer admit) {
    ByteReader in = Versioned.reader(message, 1, FindingsPage.class);
    long[] offices = Gaps.read(in);
    MixingCoder coded = MixingCoder.reader(in.raw(in.remaining()));
    Versions versions = Versions.read(coded, admit);
    if (versions.offices() != offices.length) {
      throw ByteReader.malformed("versions of " + versions.offices() + " offices");
    }
    long[] named = new long[versions.size()];
    Arrays.setAll(
        named, at -> VersionId.of((int) offices[versions.officeOf(at)], versions.sequences()[at]));
    PairTable table = PairGraphCode.read(versions, coded);
    return new FindingsPage(
        new Pairs(
            IntStream.range(0, table.size()).mapToLong(i -> named[table.first(i)]).toArray(),
            IntStream.range(0, table.size()).mapToLong(i -> named[table.second(i)]).toArray(),
            IntStream.range(0, table.size()).map(table::overlap).toArray(),
            IntStream.range(0, table.size()).map(table::union).toArray()),
        GroupCode.code(List.of(), named.length, coded).stream()
            .map(group -> Arrays.stream(group).mapToLong(at -> named[at]).toArray())
            .toList());
  }

  /** No version has the name 0, so each search ends between two versions. */
  private static Versions versionsOf(long[] named, long[] offices) {
    IntStream starts =
        Arrays.stream(offices)
            .mapToInt(it -> ~Arrays.binarySearch(named, VersionId.of((int) it, 0)));
    return new Versions(
        IntStream.concat(starts, IntStream.of(named.length)).toArray(),
        Arrays.stream(named).map(VersionId::sequence).toArray());
  }

  private PairTable pairsAmong(long[] named) {
    PairTable.Builder table = new PairTable.Builder();
    for (int i = 0; i < pairs.size(); i++) {
      int a = Arrays.binarySearch(named, pairs.first()[i]);
      int b = Arrays.binarySearch(named, pairs.second()[i]);
      table.accept(Math.min(a, b), Math.max(a, b), pairs.overlap()[i], pairs.union()[i]);
    }
    return table.buildSorted(named.length);
  }

  private List<int[]> groupsAmong(long[] named) {
    Components merged = new Components();
    groups.forEach(group -> Arrays.stream(group).forEach(member -> merged.join(group[0], member)));
    return merged.list().stream()
        .map(group -> Arrays.stream(group).mapToInt(it -> Arrays.binarySearch(named, it)).toArray())
        .toList();
  }
}
