package nearjoin.join.signatures.mornings;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The offices' stores and the logged cutoffs, from which the right answers follow. */
final class Registry {
  static final int NEVER = Integer.MAX_VALUE;

  /** Records of one group are candidates, and those of one value match. */
  record Name(int office, int lineage, int sequence, int value) {
    int group() {
      return value / 2;
    }
  }

  record Pair(Name a, Name b) {
    static Pair of(Name one, Name other) {
      return one.office() < other.office() ? new Pair(one, other) : new Pair(other, one);
    }

    List<Name> ends() {
      return List.of(a, b);
    }

    Name otherThan(Name end) {
      return end.equals(a) ? b : a;
    }
  }

  /** An office as of one night's cutoff. */
  record Cut(int lineage, int night) {}

  record Life(int born, int died) {}

  static final class Office {
    final int joined;
    int retired = NEVER;
    int lineage;
    int lineageBegan;
    int sequence;
    final NavigableMap<Integer, Integer> cutoffs = new TreeMap<>();
    final NavigableMap<Integer, Integer> values = new TreeMap<>();
    final Map<Integer, Integer> endedAt = new TreeMap<>();

    Office(int joined) {
      this.joined = joined;
    }

    boolean belongsTo(int night) {
      return joined <= night && night < retired;
    }

    int firstNightWith(int write, int lastNight) {
      return cutoffs.headMap(lastNight, true).entrySet().stream()
          .filter(it -> it.getValue() >= write)
          .mapToInt(Map.Entry::getKey)
          .findFirst()
          .orElse(NEVER);
    }
  }

  final List<Office> offices = new ArrayList<>();
  int night;

  Office office(int number) {
    return offices.get(number);
  }

  /** One cutoff counts for all the nights that the office has missed. */
  void cut(int number) {
    Office office = office(number);
    for (int missed = office.joined; missed <= night; missed++) {
      office.cutoffs.putIfAbsent(missed, office.sequence);
    }
  }

  /** All that the office's present lineage has signed up to a night. */
  Map<Name, Life> signed(int number, int upTo) {
    Office office = office(number);
    Map<Name, Life> rows = new LinkedHashMap<>();
    office.values.forEach(
        (sequence, value) -> {
          int born = Math.max(office.lineageBegan, office.firstNightWith(sequence, upTo));
          int died = office.firstNightWith(office.endedAt.getOrDefault(sequence, NEVER), upTo);
          if (born <= upTo && born < died) {
            rows.put(new Name(number, office.lineage, sequence, value), new Life(born, died));
          }
        });
    return rows;
  }

  Set<Pair> truthAt(Map<Integer, Cut> cuts) {
    List<Name> alive = new ArrayList<>();
    cuts.forEach(
        (number, cut) -> {
          Office office = office(number);
          int cutoff = office.cutoffs.get(cut.night());
          office.values.headMap(cutoff, true).entrySet().stream()
              .filter(it -> office.endedAt.getOrDefault(it.getKey(), NEVER) > cutoff)
              .forEach(
                  it -> alive.add(new Name(number, cut.lineage(), it.getKey(), it.getValue())));
        });
    Set<Pair> pairs = new HashSet<>();
    for (Name a : alive) {
      alive.stream()
          .filter(b -> a.office() < b.office() && a.value() == b.value())
          .forEach(b -> pairs.add(new Pair(a, b)));
    }
    return pairs;
  }
}
