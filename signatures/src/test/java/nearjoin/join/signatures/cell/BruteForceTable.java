package nearjoin.join.signatures.cell;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import nearjoin.join.signatures.signature.PairFilter;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.records.tokens.Threshold;

/** What a table should answer, by trying every pair. */
final class BruteForceTable {
  record Pair(long low, long high) {
    static List<Pair> of(long[] ends) {
      List<Pair> pairs = new ArrayList<>();
      for (int i = 0; i < ends.length; i += 2) {
        pairs.add(new Pair(ends[i], ends[i + 1]));
      }
      return pairs;
    }
  }

  record Joined(Set<Pair> pairs, long[] newlyCrowded) {}

  final TreeMap<Long, Integer> indexes = new TreeMap<>();
  final Set<Long> crowded = new HashSet<>();
  private final SignatureList signatures = new SignatureList();
  private final Set<Long> fresh = new HashSet<>();
  private final PairFilter filter;

  BruteForceTable(Threshold threshold) {
    filter = new PairFilter(threshold);
  }

  void add(long[] ids, SignatureList added) {
    for (int i = 0; i < ids.length; i++) {
      indexes.put(ids[i], signatures.count());
      signatures.add(added, i);
      fresh.add(ids[i]);
    }
  }

  void remove(long[] ids) {
    for (long id : ids) {
      indexes.remove(id);
      fresh.remove(id);
      crowded.remove(id);
    }
  }

  Joined joinNew(int crowdLimit) {
    Set<Pair> pairs = inDoubt(fresh, indexes.keySet());
    Map<Long, Integer> counts = new HashMap<>();
    for (Pair pair : pairs) {
      counts.merge(pair.low, 1, Integer::sum);
      counts.merge(pair.high, 1, Integer::sum);
    }
    Set<Long> before = Set.copyOf(crowded);
    counts.keySet().stream().filter(id -> counts.get(id) >= crowdLimit).forEach(crowded::add);
    pairs.removeIf(this::isPassedOver);
    pairs.stream()
        .filter(pair -> crowded.contains(pair.low) || crowded.contains(pair.high))
        .collect(Collectors.groupingBy(pair -> crowded.contains(pair.low) ? pair.low : pair.high))
        .values()
        .stream()
        .filter(ofOne -> ofOne.size() >= Candidates.HUB_PAIRS)
        .flatMap(List::stream)
        .forEach(pair -> crowded.addAll(List.of(pair.low, pair.high)));
    pairs.removeIf(this::isPassedOver);
    long[] newlyCrowded =
        crowded.stream().filter(id -> !before.contains(id)).mapToLong(id -> id).sorted().toArray();
    fresh.clear();
    return new Joined(pairs, newlyCrowded);
  }

  private boolean isPassedOver(Pair pair) {
    return crowded.contains(pair.low) && crowded.contains(pair.high);
  }

  Set<Pair> inDoubt(Set<Long> some, Set<Long> all) {
    Set<Pair> pairs = new HashSet<>();
    long[] ids = all.stream().mapToLong(id -> id).toArray();
    int[] at = all.stream().mapToInt(indexes::get).toArray();
    for (long a : some) {
      int index = indexes.get(a);
      for (int i = 0; i < ids.length; i++) {
        if (SignatureId.office(a) != SignatureId.office(ids[i])
            && filter.inDoubt(signatures, index, signatures, at[i])) {
          pairs.add(new Pair(Math.min(a, ids[i]), Math.max(a, ids[i])));
        }
      }
    }
    return pairs;
  }
}
