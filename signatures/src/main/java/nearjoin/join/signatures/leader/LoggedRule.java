package nearjoin.join.signatures.leader;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.join.JoinedRun;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.plan.MovedWords;
import nearjoin.join.signatures.plan.Plan;

/**
 * How a rule's records were signed in a run, and where its cells are now, by the run log.
 *
 * @param holders for each cell, its head and then its standbys
 * @param earlierOrders of the runs at which absent offices stand, where they differ from the order
 */
public record LoggedRule(
    int slot,
    Plan plan,
    MovedWords order,
    List<List<String>> holders,
    SortedMap<Long, MovedWords> earlierOrders) {
  /** By the rule's name. One whose plan has since given way to other settings' is left out. */
  public static Map<String, LoggedRule> allOf(JoinedRun run) {
    Map<String, LoggedRule> rules = new HashMap<>();
    for (RuleRuns rule : RuleRuns.allOf(new OnlyKept(run.kept()), run.settings())) {
      Layout.logged(rule)
          .filter(it -> it.plan().settings().equals(rule.rule().withColumns(null)))
          .ifPresent(layout -> rules.put(rule.rule().rule(), of(rule, layout, run)));
    }
    return rules;
  }

  private static LoggedRule of(RuleRuns rule, Layout layout, JoinedRun run) {
    Plan plan = layout.plan();
    Holders holders = new Holders(rule, layout);
    Amendments amendments = new Amendments(rule, plan.digest());
    MovedWords order = amendments.orderAt(run.run());
    SortedMap<Long, MovedWords> earlier = new TreeMap<>();
    run.behind().values().forEach(it -> earlier.put(it, amendments.orderAt(it)));
    earlier.values().removeIf(it -> it.digest() == order.digest());
    return new LoggedRule(
        rule.slot(),
        plan,
        order,
        IntStream.range(0, plan.cells())
            .mapToObj(
                cell ->
                    Stream.concat(
                            Stream.of(layout.owner(cell)), holders.standbys(cell, layout).stream())
                        .toList())
            .toList(),
        earlier);
  }

  /** For the offices that have signed under this order. */
  public LoggedRule under(MovedWords signed) {
    return new LoggedRule(slot, plan, signed, holders, earlierOrders);
  }

  /** The log between runs. */
  record OnlyKept(Map<String, byte[]> values) implements OpenRuns {
    @Override
    public Optional<byte[]> kept(String key) {
      return Optional.ofNullable(values.get(key));
    }

    @Override
    public Optional<OpenRuns.Base> base() {
      throw noRun();
    }

    @Override
    public OpenRuns.Window window() {
      throw noRun();
    }

    @Override
    public void keep(String key, byte[] value) {
      throw noRun();
    }

    @Override
    public void publishInterim(OpenRuns.Interim interim) {
      throw noRun();
    }

    @Override
    public void report(OpenRuns.Status standing) {
      throw noRun();
    }

    private static IllegalStateException noRun() {
      return new IllegalStateException("No run is open.");
    }
  }
}
