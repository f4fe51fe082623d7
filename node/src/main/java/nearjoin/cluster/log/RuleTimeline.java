package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import nearjoin.common.codec.Hashes;
import nearjoin.common.json.Json;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import org.jspecify.annotations.Nullable;

/**
 * Which rules each run has had. Verdicts pass from a rule to the one that takes its place, so this
 * must outlast the runs' reports. It grows only when the settings change.
 */
public final class RuleTimeline {
  @JsonProperty("periods")
  private List<Period> periods = List.of();

  /** The last run that the periods have taken in. */
  @JsonProperty("upTo")
  private long upTo;

  /** Every read of verdicts asks for the periods, and they seldom change. */
  private transient volatile @Nullable Restated restated;

  private record Restated(List<Period> stored, List<Period> later, List<Period> all) {}

  /**
   * The runs from one on, until the next period.
   *
   * @param complete whether the first was. If not, none of them was
   * @param revisions of the tokeniser, by rule, unless 0. A stored period has them only from
   *     cluster version 4 on
   */
  public record Period(
      @JsonProperty("firstRun") long firstRun,
      @JsonProperty("complete") boolean complete,
      @JsonProperty("rules") List<Terms> rules,
      @JsonProperty("revisions") @JsonInclude(JsonInclude.Include.NON_EMPTY)
          Map<String, Integer> revisions) {
    public Period {
      revisions = new TreeMap<>(Objects.requireNonNullElse(revisions, Map.of()));
      revisions.values().removeIf(it -> it == 0);
    }

    public int revisionOf(Terms rule) {
      return revisions.getOrDefault(rule.name, 0);
    }

    private boolean continues(Period before) {
      return rules.equals(before.rules)
          && revisions.equals(before.revisions)
          && (before.complete || !complete);
    }
  }

  /**
   * What makes a pair under one rule.
   *
   * @param others a digest of all its chosen settings but name and threshold. Below cluster version
   *     4, it is stored with the revision of the tokeniser mixed in
   */
  public record Terms(
      @JsonProperty("name") String name,
      @JsonProperty("threshold") Threshold threshold,
      @JsonProperty("others") long others) {

    public boolean keepsThePairsOf(Terms before) {
      return others == before.others
          && threshold.isMetBy(before.threshold.p(), before.threshold.q());
    }

    private static List<Terms> allOf(MatchSettings cluster) {
      return cluster.rules().isEmpty()
          ? List.of(of(cluster, Map.of(), Map.of()))
          : cluster.rules().stream()
              .map(it -> of(it.settingsIn(cluster), it.where(), it.except()))
              .toList();
    }

    private static Terms of(
        MatchSettings rule, Map<String, List<String>> where, Map<String, List<String>> except) {
      List<Object> others =
          new ArrayList<>(
              List.of(
                  rule.tokeniser(),
                  rule.fields(),
                  rule.values() + (rule.revision() == 0 ? "" : " " + rule.revision()),
                  new TreeMap<>(where),
                  new TreeMap<>(except)));
      if (rule.same() != null) {
        others.add(List.of(rule.same().fields(), rule.same().none()));
      }
      if (rule.byRole() != null) {
        others.add(List.of(rule.byRole(), Objects.toString(rule.columnsDigest())));
      }
      return new Terms(rule.rule(), rule.threshold(), Hashes.digest(Json.bytes(others)));
    }
  }

  /** Oldest first, with the runs that have begun but are not yet taken in. */
  List<Period> periods(RunStateMachine runs) {
    List<Period> later =
        periodsOf(
            runs.after(upTo).stream().filter(it -> it.state() != RunReport.State.QUEUED).toList(),
            true);
    Restated known = restated;
    if (known == null || !known.stored.equals(periods) || !known.later.equals(later)) {
      known = new Restated(periods, later, joined(asChosen(runs), later));
      restated = known;
    }
    return known.all;
  }

  /** Takes in the runs that have ended, before their reports are forgotten. */
  void remember(RunStateMachine runs, int clusterVersion) {
    List<RunReport> ended = runs.after(upTo).stream().takeWhile(RunReport::finished).toList();
    boolean asChosen = clusterVersion >= Release.FOURTH_VERSION;
    periods = joined(asChosen ? asChosen(runs) : periods, periodsOf(ended, asChosen));
    upTo = ended.isEmpty() ? upTo : ended.getLast().run();
  }

  /**
   * The stored periods, with the revision taken out of each digest whose settings some run tells.
   */
  private List<Period> asChosen(RunStateMachine runs) {
    Map<Long, Long> chosen = new HashMap<>();
    Map<Long, Integer> revisions = new HashMap<>();
    MatchSettings settings = null;
    for (RunReport run : runs.after(0)) {
      if (!run.settings().equals(settings)) {
        settings = run.settings();
        List<Terms> mixed = Terms.allOf(settings);
        List<Terms> plain = Terms.allOf(settings.asChosen());
        for (int at = 0; at < mixed.size(); at++) {
          if (!mixed.get(at).equals(plain.get(at))) {
            chosen.put(mixed.get(at).others, plain.get(at).others);
            revisions.put(mixed.get(at).others, settings.byRule().get(at).revision());
          }
        }
      }
    }
    return periods.stream()
        .map(
            period ->
                new Period(
                    period.firstRun,
                    period.complete,
                    period.rules.stream()
                        .map(
                            it ->
                                new Terms(
                                    it.name,
                                    it.threshold,
                                    chosen.getOrDefault(it.others, it.others)))
                        .toList(),
                    period.rules.stream()
                        .collect(
                            Collectors.toMap(
                                Terms::name,
                                it -> revisions.getOrDefault(it.others, period.revisionOf(it))))))
        .toList();
  }

  private static List<Period> periodsOf(List<RunReport> runs, boolean asChosen) {
    List<Period> all = new ArrayList<>();
    MatchSettings settings = null;
    List<Terms> rules = List.of();
    Map<String, Integer> revisions = Map.of();
    for (RunReport run : runs) {
      if (!run.settings().equals(settings)) {
        settings = run.settings();
        rules = Terms.allOf(asChosen ? settings.asChosen() : settings);
        revisions =
            asChosen
                ? settings.byRule().stream()
                    .collect(Collectors.toMap(MatchSettings::rule, MatchSettings::revision))
                : Map.of();
      }
      boolean complete = run.state() == RunReport.State.COMPLETE;
      all.add(new Period(run.run(), complete, rules, revisions));
    }
    return all;
  }

  private static List<Period> joined(List<Period> earlier, List<Period> later) {
    List<Period> all = new ArrayList<>(earlier);
    for (Period period : later) {
      if (all.isEmpty() || !period.continues(all.getLast())) {
        all.add(period);
      }
    }
    return List.copyOf(all);
  }
}
