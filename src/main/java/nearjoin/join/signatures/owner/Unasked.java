package nearjoin.join.signatures.owner;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.signature.SignatureId;

/** The crowded signatures whose homes still owe the answer of one step. */
final class Unasked {
  /** One office's ids, ascending, and the first run to which one of them may matter. */
  private record Owing(long[] ids, long run) {}

  private final Map<Integer, Owing> byOffice = new TreeMap<>();

  /**
   * A join has passed over pairs that are alive from this run on. Either end of one may have been
   * waiting here since a later run's join, so all that wait now matter from this run.
   */
  void add(long[] ascendingIds, long run) {
    for (int from = 0, to = 0; from < ascendingIds.length; from = to) {
      int office = SignatureId.office(ascendingIds[from]);
      while (to < ascendingIds.length && SignatureId.office(ascendingIds[to]) == office) {
        to++;
      }
      byOffice.merge(
          office,
          new Owing(Arrays.copyOfRange(ascendingIds, from, to), run),
          (one, other) ->
              new Owing(
                  LongStream.concat(Arrays.stream(one.ids()), Arrays.stream(other.ids()))
                      .sorted()
                      .toArray(),
                  one.run()));
    }
    byOffice.replaceAll((_, owing) -> new Owing(owing.ids(), Math.min(owing.run(), run)));
  }

  boolean awaits(int office) {
    return byOffice.containsKey(office);
  }

  long[] first(int office, int most) {
    long[] ids = idsOf(office);
    return Arrays.copyOf(ids, Math.min(most, ids.length));
  }

  boolean contains(long id) {
    return Arrays.binarySearch(idsOf(SignatureId.office(id)), id) >= 0;
  }

  long firstRun(int office) {
    return Objects.requireNonNull(byOffice.get(office)).run();
  }

  long firstRun() {
    return byOffice.values().stream().mapToLong(Owing::run).min().orElse(Long.MAX_VALUE);
  }

  void remove(LongPredicate gone) {
    List.copyOf(byOffice.keySet()).forEach(office -> remove(office, gone));
  }

  void remove(int office, LongPredicate gone) {
    long[] left = Arrays.stream(idsOf(office)).filter(gone.negate()).toArray();
    byOffice.computeIfPresent(
        office, (_, owing) -> left.length == 0 ? null : new Owing(left, owing.run()));
  }

  void write(ByteWriter out) {
    out.list(byOffice.values(), owing -> out.ascending(owing.ids()).number(owing.run()));
  }

  void read(ByteReader in) {
    in.list(() -> new Owing(in.ascending(), in.number()))
        .forEach(owing -> byOffice.put(SignatureId.office(owing.ids()[0]), owing));
  }

  private long[] idsOf(int office) {
    Owing owing = byOffice.get(office);
    return owing == null ? new long[0] : owing.ids();
  }
}
