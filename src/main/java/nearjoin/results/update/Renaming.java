package nearjoin.results.update;

import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.LongIntHashMap;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import nearjoin.results.PairSink;
import nearjoin.results.RecordTable;
import nearjoin.results.Score;
import nearjoin.results.query.Result;
import nearjoin.results.query.ResultRecords;

/**
 * A record that the base names under one sequence number and a delta under another. If its tokens
 * are the same, it is not new.
 */
public record Renaming(String office, String id) {
  /** Says which of some records have the tokens that they had in the base. */
  public interface Judge {
    /** Takes every renamed record for changed. */
    Judge NONE = _ -> Set.of();

    Set<Renaming> unchanged(Set<Renaming> renamed);

    /** Up to this one, the office's sequence numbers name the writes that they did in the base. */
    default long lastSurviving(String office) {
      return Long.MAX_VALUE;
    }
  }

  /** Gives each of the changes' records that only continues one of the base's that one's birth. */
  static void inheritBirths(
      Result base, Changes changes, Footprint footprint, boolean fromNothing, Judge judge) {
    dateRewritten(base, changes, judge);
    if (base.segments().all().isEmpty() || (!fromNothing && changes.removed().length == 0)) {
      return;
    }
    RecordTable named = changes.records();
    ResultRecords old = base.records();
    BitSet kept = new BitSet();
    LongIntHashMap unknown = new LongIntHashMap();
    for (int record = 0; record < named.size(); record++) {
      if (footprint.known(record) == RecordTable.ABSENT) {
        unknown.put(key(named.office(record), named.storedId(record)), record);
      } else {
        kept.set(footprint.known(record));
      }
    }
    Map<Renaming, int[]> renamed = new HashMap<>();
    (fromNothing ? old.all() : Arrays.stream(changes.removed()))
        .filter(before -> !kept.get(before))
        .forEach(
            before -> {
              int now =
                  unknown.getOrDefault(
                      key(old.office(before), old.storedId(before)), RecordTable.ABSENT);
              if (now != RecordTable.ABSENT) {
                renamed.put(
                    new Renaming(named.office(now), named.id(now)), new int[] {before, now});
              }
            });
    if (!fromNothing) {
      dropRescored(renamed, base, changes, footprint);
    }
    Set<Renaming> unchanged = renamed.isEmpty() ? Set.of() : judge.unchanged(renamed.keySet());
    renamed.forEach(
        (renaming, records) -> {
          if (unchanged.contains(renaming)) {
            changes.births()[records[1]] = base.birth(records[0]);
          }
        });
  }

  /** After an accepted loss, a changed record may have its old id and sequence number. */
  private static void dateRewritten(Result base, Changes changes, Judge judge) {
    RecordTable named = changes.records();
    int now = base.segments().manifest().generation() + 1;
    for (String office : named.offices()) {
      long last = judge.lastSurviving(office);
      if (last < Long.MAX_VALUE) {
        named
            .ofOffice(office)
            .filter(record -> named.sequence(record) > last)
            .forEach(record -> changes.births()[record] = now);
      }
    }
  }

  /** Nobody need be asked about a record that scores otherwise with a partner that is unchanged. */
  private static void dropRescored(
      Map<Renaming, int[]> renamed, Result base, Changes changes, Footprint footprint) {
    IntIntHashMap before = new IntIntHashMap();
    renamed.values().forEach(records -> before.put(records[1], records[0]));
    PairSink check =
        (record, partner, overlap, union) -> {
          int old = footprint.known(partner);
          if (old != RecordTable.ABSENT
              && before.containsKey(record)
              && !base.score(before.get(record), old)
                  .equals(Optional.of(new Score(overlap, union)))) {
            before.remove(record);
          }
        };
    changes
        .pairs()
        .forEach(
            (a, b, overlap, union) -> {
              check.accept(a, b, overlap, union);
              check.accept(b, a, overlap, union);
            });
    renamed.values().removeIf(records -> !before.containsKey(records[1]));
  }

  private static long key(String office, byte[] storedId) {
    return Hashing.xxh3_64().hashStream().putString(office).putBytes(storedId).getAsLong();
  }
}
