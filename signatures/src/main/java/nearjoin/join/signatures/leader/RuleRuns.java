package nearjoin.join.signatures.leader;

import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import nearjoin.common.retry.RetryPolicy;
import nearjoin.join.OpenRuns;
import nearjoin.records.roles.ColumnMaps;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Rule;

/** The open runs as if one rule were the cluster's only setting. Each slot keeps its own values. */
record RuleRuns(OpenRuns all, MatchSettings rule, int slot) implements OpenRuns {

  /** In the rules' order. A rule stays in the slot whose plan has its name, where its files are. */
  static List<RuleRuns> allOf(OpenRuns runs, MatchSettings settings) {
    List<MatchSettings> rules = settings.byRule();
    Map<String, Integer> slots = new HashMap<>();
    for (int slot = 0; slot < Rule.MOST && !settings.rules().isEmpty(); slot++) {
      Optional<String> name =
          Layout.logged(new RuleRuns(runs, settings, slot)).map(it -> it.plan().settings().rule());
      if (name.flatMap(settings::ofRule).isPresent()) {
        slots.putIfAbsent(name.get(), slot);
      }
    }
    Iterator<Integer> free =
        IntStream.range(0, Rule.MOST).filter(slot -> !slots.containsValue(slot)).iterator();
    return rules.stream()
        .map(
            rule ->
                new RuleRuns(
                    runs, rule, Objects.requireNonNullElseGet(slots.get(rule.rule()), free::next)))
        .toList();
  }

  @Override
  public Optional<Base> base() {
    return all.base()
        .map(
            base ->
                new Base(
                    base.run(),
                    base.settings(),
                    base.result().ofRule(rule.rule()),
                    base.checkpoint(),
                    cutoffsIn(base)));
  }

  /** Under another map, none of an office's published records is known to have its old tokens. */
  private Map<String, BaseCutoff> cutoffsIn(Base base) {
    ColumnMaps then = base.settings().columns();
    if (then == null || rule.columns() == null || then.digest().equals(rule.columnsDigest())) {
      return base.cutoffs();
    }
    MatchSettings before = rule.withColumns(then);
    Map<String, BaseCutoff> cutoffs = new HashMap<>(base.cutoffs());
    cutoffs.replaceAll(
        (office, cutoff) ->
            Objects.equals(before.mapOf(office), rule.mapOf(office))
                ? cutoff
                : new BaseCutoff(cutoff.position(), 0));
    return cutoffs;
  }

  @Override
  public Window window() {
    return narrow(all.window());
  }

  Window narrow(Window window) {
    return new Window(
        window.newestBegun(),
        window.latestPublished(),
        rule,
        window.offices(),
        window.pool(),
        window.deadline(),
        window.runs(),
        window.clusterVersion(),
        window.planFor());
  }

  @Override
  public boolean isHeld(long run) {
    return all.isHeld(run);
  }

  @Override
  public Optional<byte[]> kept(String key) {
    return all.kept(own(key));
  }

  @Override
  public void keep(String key, byte[] value) throws InterruptedException {
    all.keep(own(key), value);
  }

  @Override
  public void publishInterim(Interim interim) throws InterruptedException {
    all.publishInterim(interim);
  }

  @Override
  public <T> T onOwnDisk(RetryPolicy.Request<T> work) throws InterruptedException {
    return all.onOwnDisk(work);
  }

  @Override
  public void report(Status status) {
    all.report(status);
  }

  private String own(String key) {
    return slot == 0 ? key : key + "-" + slot;
  }
}
