package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import nearjoin.common.codec.Hashes;
import nearjoin.common.json.Json;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;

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

  /**
   * The runs from one on, until the next period.
   *
   * @param complete whether the first was. If not, none of them was
   */
  public record Period(
      @JsonProperty("firstRun") long firstRun,
      @JsonProperty("complete") boolean complete,
      @JsonProperty("rules") List<Terms> rules) {}

  /**
   * What makes a pair under one rule.
   *
   * @param others a digest of all its settings but name and threshold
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
    return with(
        runs.after(upTo).stream().filter(it -> it.state() != RunReport.State.QUEUED).toList());
  }

  /** Takes in the runs that have ended, before their reports are forgotten. */
  void remember(RunStateMachine runs) {
    List<RunReport> ended = runs.after(upTo).stream().takeWhile(RunReport::finished).toList();
    periods = with(ended);
    upTo = ended.isEmpty() ? upTo : ended.getLast().run();
  }

  private List<Period> with(List<RunReport> runs) {
    List<Period> all = new ArrayList<>(periods);
    MatchSettings settings = null;
    List<Terms> rules = List.of();
    for (RunReport run : runs) {
      rules = run.settings().equals(settings) ? rules : Terms.allOf(run.settings());
      settings = run.settings();
      boolean complete = run.state() == RunReport.State.COMPLETE;
      if (all.isEmpty()
          || !all.getLast().rules().equals(rules)
          || (complete && !all.getLast().complete())) {
        all.add(new Period(run.run(), complete, rules));
      }
    }
    return List.copyOf(all);
  }
}
