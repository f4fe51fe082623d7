package nearjoin.suggest.columns;

import com.carrotsearch.hppc.LongDoubleHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import nearjoin.records.roles.ColumnMap;
import nearjoin.records.roles.ColumnRole;

/**
 * How much other offices' maps speak for a column's role. Names are the words that other offices
 * have in names, and an identifier is a code that they have too.
 */
final class PeerEvidence {
  private static final double WEIGHT = 0.6;

  /** With so many shared codes in a column's reach, one that shares none is the office's own. */
  private static final int ENOUGH_SHARED_CODES = 8;

  /** By hash, the sum over a role's columns of the word's share of their values. */
  private final Map<ColumnRole, LongDoubleHashMap> words = new EnumMap<>(ColumnRole.class);

  /** By hash, how many of a role's columns have the code. */
  private final Map<ColumnRole, LongDoubleHashMap> codes = new EnumMap<>(ColumnRole.class);

  /** The same for all columns, placed or not. */
  private final LongDoubleHashMap allCodes = new LongDoubleHashMap();

  private final List<ColumnProfile> withCodes = new ArrayList<>();

  void add(List<ColumnProfile> columns, ColumnMap map) {
    change(columns, map, 1);
    columns.stream().filter(it -> !it.codes().isEmpty()).forEach(withCodes::add);
  }

  /** An office is no witness for itself. */
  void remove(List<ColumnProfile> columns, ColumnMap map) {
    change(columns, map, -1);
    columns.forEach(withCodes::remove);
  }

  /** Of the column's codes that other offices could have told of, the share that one has. */
  double sharedCodes(ColumnProfile column) {
    return Math.min(1, countShared(column) / Math.max(1, codesInReach(column)));
  }

  /**
   * @param usuallyShared the {@link #sharedCodes} of the columns that share many
   */
  double of(ColumnProfile column, ColumnRole role, double usuallyShared) {
    if (!column.codes().isEmpty()) {
      double shared = countShared(column);
      double expected = role == ColumnRole.IDENTIFIER ? usuallyShared * codesInReach(column) : 0;
      double inRole = column.codes().stream().mapToDouble(it -> shareOf(role, it, codes)).sum();
      return expected >= ENOUGH_SHARED_CODES && shared < expected / 10
          ? -WEIGHT
          : WEIGHT * inRole / (shared + 2);
    }
    double all = 0;
    double inRole = 0;
    for (Map.Entry<Integer, Integer> word : column.words().entrySet()) {
      all += word.getValue();
      inRole += word.getValue() * shareOf(role, word.getKey(), words);
    }
    return WEIGHT * inRole / (all + 2);
  }

  private double countShared(ColumnProfile column) {
    return (double) column.codes().stream().filter(it -> allCodes.get(it) > 0).count();
  }

  /** A large office tells only of its lowest hashes, which few of a small office's are among. */
  private double codesInReach(ColumnProfile column) {
    double inReach = 0;
    double all = 0;
    for (ColumnProfile other : withCodes) {
      double density = other.codes().size() / ((double) other.reachOfCodes() + 1);
      int found = Collections.binarySearch(column.codes(), other.reachOfCodes());
      inReach += density * Math.abs(found + 1);
      all += density;
    }
    return all == 0 ? 0 : inReach / all;
  }

  private static double shareOf(
      ColumnRole role, long hash, Map<ColumnRole, LongDoubleHashMap> byRole) {
    double all = byRole.values().stream().mapToDouble(it -> it.get(hash)).sum();
    LongDoubleHashMap own = byRole.get(role);
    return own == null || all < 1e-9 ? 0 : own.get(hash) / all;
  }

  private void change(List<ColumnProfile> columns, ColumnMap map, double by) {
    for (ColumnProfile column : columns) {
      column.codes().forEach(it -> allCodes.addTo(it, by));
      Set<ColumnRole> roles = map.rolesOf(column.name());
      for (ColumnRole role : roles) {
        LongDoubleHashMap ownWords = words.computeIfAbsent(role, _ -> new LongDoubleHashMap());
        LongDoubleHashMap ownCodes = codes.computeIfAbsent(role, _ -> new LongDoubleHashMap());
        column
            .words()
            .forEach(
                (hash, count) -> ownWords.addTo(hash, by * count / column.values() / roles.size()));
        column.codes().forEach(it -> ownCodes.addTo(it, by));
      }
    }
  }
}
