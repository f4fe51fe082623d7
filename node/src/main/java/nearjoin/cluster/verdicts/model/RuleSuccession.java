package nearjoin.cluster.verdicts.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.cluster.log.RuleTimeline.Period;
import nearjoin.cluster.log.RuleTimeline.Terms;
import nearjoin.results.NumberColumn;

/**
 * Whose judgements count under which rule. When a run drops rules and brings in others, the
 * judgements under the old names count under the new ones, and the other way round for the runs
 * before. Nothing is copied, so a correction or withdrawal under either name is the newest
 * judgement under both.
 *
 * <p>Rules that ran side by side keep their judgements apart. Where the judgements of several pass
 * to one rule, {@link Judgements} lets none of them replace another.
 *
 * <p>A rule that was left out for a while returns under its name, or with its settings.
 *
 * <p>A run that did not complete may have had an interim result. Its rules see the judgements of
 * those that they would have replaced, and hand back what was said there.
 */
public final class RuleSuccession {
  private final List<Period> periods;

  /** For each period and rule, the {@link Scope#others} that had passed to it by then. */
  private final List<Map<String, Map<String, Long>>> inherited = new ArrayList<>();

  private final Map<Place, Scope> scopes = new ConcurrentHashMap<>();

  /**
   * The judgements that count under a rule.
   *
   * @param others for each other rule, the run before which its judgements were given
   * @param kin by the first run of each period, how the rules of that period stand to this one
   * @param alike those of the others that have had all the settings of this one
   */
  public record Scope(
      String rule,
      SortedMap<String, Long> others,
      NavigableMap<Long, SortedMap<String, Kinship>> kin,
      SortedSet<String> alike) {
    public boolean includes(VerdictEvent judgement) {
      return judgement.rule().equals(rule)
          || (judgement.runOnShow() < others.getOrDefault(judgement.rule(), 0L)
              && kinshipOf(judgement) != Kinship.APART);
    }

    Kinship kinshipOf(VerdictEvent judgement) {
      return Optional.ofNullable(kin.floorEntry(judgement.runOnShow()))
          .map(it -> it.getValue().get(judgement.rule()))
          .orElse(Kinship.OWN);
    }
  }

  /** What another rule, in the runs of one period, is to this one. */
  public enum Kinship {
    /** No rule of that time is more like this one. */
    OWN,
    /** It ran beside one that is, and has been merged into this one. */
    MERGED,
    /** It ran beside one that is, and one that is more like it runs beside this one. */
    APART
  }

  private record Place(String rule, int period) {}

  RuleSuccession(List<Period> periods) {
    this.periods = periods;
    Map<String, Map<String, Long>> line = new HashMap<>();
    Map<String, Long> droppedAt = new HashMap<>();
    Set<String> current = Set.of();
    Set<String> lately = new HashSet<>();
    Map<String, Terms> terms = new HashMap<>();
    // Each rule as its last complete run had it.
    Map<String, Terms> lastRun = new HashMap<>();
    for (int at = 0; at < periods.size(); at++) {
      Period period = periods.get(at);
      Set<String> names = period.rules().stream().map(Terms::name).collect(Collectors.toSet());
      period.rules().forEach(it -> terms.put(it.name(), it));
      Map<String, Map<String, Long>> next = new HashMap<>(line);
      for (String added : without(names, current)) {
        Set<String> sources =
            new RuleChange(without(lately, names), without(names, current), terms).sourcesOf(added);
        Set<String> formerNames = new HashSet<>(Set.of(added));
        for (Terms gone : ended(lastRun, current, line)) {
          // A name that returns has been called otherwise only by its heirs.
          if (!names.contains(gone.name())
              && gone.equals(named(gone.name(), Objects.requireNonNull(terms.get(added))))
              && (!droppedAt.containsKey(added) || bound(line, gone.name(), added) > 0)) {
            formerNames.add(gone.name());
            sources.add(gone.name());
          }
        }
        // A rule may also return beside the one that took its place.
        for (String other : current) {
          for (String name : formerNames) {
            if (bound(line, other, name) >= droppedAt.getOrDefault(name, Long.MAX_VALUE)) {
              sources.add(other);
            }
          }
        }
        for (String source : sources) {
          inherit(next, added, line.getOrDefault(source, Map.of()));
          inherit(next, added, Map.of(source, period.firstRun()));
        }
      }
      inherited.add(next);
      if (period.complete()) {
        without(current, names).forEach(it -> droppedAt.put(it, period.firstRun()));
        line = new HashMap<>(next);
        current = names;
        period.rules().forEach(it -> lastRun.put(it.name(), it));
        lately.clear();
      } else {
        long end = at + 1 < periods.size() ? periods.get(at + 1).firstRun() : Long.MAX_VALUE;
        RuleChange change = new RuleChange(without(current, names), without(names, current), terms);
        for (String added : change.added()) {
          for (String dropped : change.sourcesOf(added)) {
            inherit(line, dropped, Map.of(added, end));
          }
        }
      }
      lately.addAll(names);
    }
  }

  public List<Period> periods() {
    return periods;
  }

  public Scope scopeOf(String rule, long run) {
    return scopes.computeIfAbsent(new Place(rule, periodOf(run)), this::scopeOf);
  }

  /** Those of all a run's rules. */
  Stream<Scope> scopesOf(long run) {
    return periodOf(run) < 0
        ? Stream.empty()
        : periods.get(periodOf(run)).rules().stream().map(it -> scopeOf(it.name(), run));
  }

  /** A run that has the rules of the latest complete one. */
  long latestComplete() {
    return completeBefore(Long.MAX_VALUE);
  }

  /**
   * Whether a judgement was given under a rule for which an earlier one counted, and so follows it.
   */
  public boolean follows(VerdictEvent judgement, VerdictEvent earlier) {
    return judgement.rule().equals(earlier.rule())
        || scopeOf(judgement.rule(), judgement.runOnShow()).includes(earlier);
  }

  /** As {@link #choiceMayEndPairs}, but a new revision of the tokeniser counts too. */
  public boolean mayEndPairs(VerdictEvent judgement, long from, long to) {
    return mayEndPairs(
        judgement,
        from,
        to,
        (before, after) ->
            after.keepsThePairsOf(before) && revisionOf(before, from) == revisionOf(after, to));
  }

  /**
   * Whether a change of the chosen settings between two runs can have ended a pair that a judgement
   * is about. It can if the settings of the first are forgotten.
   */
  public boolean choiceMayEndPairs(VerdictEvent judgement, long from, long to) {
    return mayEndPairs(judgement, from, to, (before, after) -> after.keepsThePairsOf(before));
  }

  private boolean mayEndPairs(
      VerdictEvent judgement, long from, long to, BiPredicate<Terms, Terms> keeps) {
    return periodOf(from) < 0
        || termsFor(judgement, from)
            .anyMatch(
                before -> termsFor(judgement, to).noneMatch(after -> keeps.test(before, after)));
  }

  /** The last complete run before this one has the settings of the run that is returned. */
  public long completeBefore(long run) {
    int at = periodOf(run - 1);
    while (at > 0 && !periods.get(at).complete()) {
      at--;
    }
    return at < 0 ? run : periods.get(at).firstRun();
  }

  private int revisionOf(Terms rule, long run) {
    return periods.get(Math.max(0, periodOf(run))).revisionOf(rule);
  }

  private Stream<Terms> termsFor(VerdictEvent judgement, long run) {
    return periods.isEmpty()
        ? Stream.empty()
        : periods.get(Math.max(0, periodOf(run))).rules().stream()
            .filter(it -> scopeOf(it.name(), run).includes(judgement));
  }

  private Scope scopeOf(Place place) {
    SortedMap<String, Long> others = new TreeMap<>();
    if (place.period() >= 0) {
      others.putAll(inherited.get(place.period()).getOrDefault(place.rule(), Map.of()));
      long run = periods.get(place.period()).firstRun();
      for (var later : inherited.subList(place.period() + 1, inherited.size())) {
        later.keySet().stream()
            .filter(heir -> bound(later, heir, place.rule()) > run)
            .forEach(heir -> others.put(heir, Long.MAX_VALUE));
      }
    }
    others.remove(place.rule());
    return new Scope(
        place.rule(),
        others,
        others.isEmpty() ? new TreeMap<>() : kinOf(place),
        others.keySet().stream()
            .filter(it -> wereAlike(it, place.rule()))
            .collect(Collectors.toCollection(TreeSet::new)));
  }

  private boolean wereAlike(String rule, String other) {
    Set<Terms> own = allTermsOf(rule);
    return allTermsOf(other).stream().anyMatch(it -> own.contains(named(rule, it)));
  }

  private Set<Terms> allTermsOf(String rule) {
    return periods.stream()
        .flatMap(period -> period.rules().stream())
        .filter(it -> it.name().equals(rule))
        .collect(Collectors.toSet());
  }

  /** The rules that have been left out, and not just renamed to one of the current ones. */
  private static List<Terms> ended(
      Map<String, Terms> lastRun, Set<String> current, Map<String, Map<String, Long>> line) {
    return lastRun.values().stream()
        .filter(it -> !current.contains(it.name()))
        .filter(
            gone ->
                current.stream()
                    .noneMatch(
                        it ->
                            bound(line, it, gone.name()) > 0
                                && named(it, gone).equals(lastRun.get(it))))
        .toList();
  }

  private static Terms named(String name, Terms terms) {
    return new Terms(name, terms.threshold(), terms.others());
  }

  /** It leaves out the rule's own, and each period that is like the one before. */
  private NavigableMap<Long, SortedMap<String, Kinship>> kinOf(Place place) {
    long firstRun = periods.get(place.period()).firstRun();
    List<Terms> beside = periods.get(place.period()).rules();
    NavigableMap<Long, SortedMap<String, Kinship>> kin = new TreeMap<>();
    for (Terms own : beside.stream().filter(it -> it.name().equals(place.rule())).toList()) {
      SortedMap<String, Kinship> last = new TreeMap<>();
      for (Period period : periods) {
        SortedMap<String, Kinship> now = new TreeMap<>();
        for (Terms other : period.rules()) {
          if (hasACloser(period.rules(), own, other)) {
            // What it said before it took this rule's place never counted here.
            boolean onlyLater =
                period.firstRun() <= firstRun
                    && period.firstRun()
                        >= bound(inherited.get(place.period()), own.name(), other.name());
            now.put(
                other.name(),
                onlyLater || hasACloser(beside, other, own) ? Kinship.APART : Kinship.MERGED);
          }
        }
        if (!now.equals(last)) {
          kin.put(period.firstRun(), now);
          last = now;
        }
      }
    }
    return kin;
  }

  private static boolean hasACloser(List<Terms> rules, Terms to, Terms than) {
    return rules.stream().anyMatch(it -> likeness(it, to) > likeness(than, to));
  }

  /** A name counts for more than the terms, and a threshold only with all other terms. */
  private static int likeness(Terms one, Terms other) {
    if (one.name().equals(other.name())) {
      return 3;
    } else if (one.others() != other.others()) {
      return 0;
    }
    return one.threshold().equals(other.threshold()) ? 2 : 1;
  }

  /** It is -1 for a run that is older than all that are remembered. */
  private int periodOf(long run) {
    return NumberColumn.firstAtLeast(run + 1, periods.size(), at -> periods.get(at).firstRun()) - 1;
  }

  private static long bound(Map<String, Map<String, Long>> line, String heir, String source) {
    return line.getOrDefault(heir, Map.of()).getOrDefault(source, 0L);
  }

  private static void inherit(
      Map<String, Map<String, Long>> line, String heir, Map<String, Long> more) {
    Map<String, Long> all = new HashMap<>(line.getOrDefault(heir, Map.of()));
    more.forEach((source, before) -> all.merge(source, before, Math::max));
    line.put(heir, all);
  }

  private static Set<String> without(Set<String> names, Set<String> others) {
    Set<String> rest = new HashSet<>(names);
    rest.removeAll(others);
    return rest;
  }
}
