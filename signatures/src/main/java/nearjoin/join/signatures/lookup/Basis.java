package nearjoin.join.signatures.lookup;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.CheckResult;
import nearjoin.join.JoinedRun;
import nearjoin.join.signatures.leader.LoggedRule;
import nearjoin.join.signatures.plan.MovedWords;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.records.roles.ColumnMap;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Rule;
import org.jspecify.annotations.Nullable;

/**
 * What one office needs to check records as of a run.
 *
 * @param cutoff that office's, unless the run has none of its records
 * @param offices all that belong to the run
 * @param behind the cutoffs of those that the frontier has at earlier runs
 */
record Basis(
    Frontier frontier,
    boolean complete,
    Optional<Position> cutoff,
    Set<String> offices,
    List<CheckResult.Behind> behind,
    List<Basis.OfRule> rules) {

  /**
   * One of the run's rules.
   *
   * @param logged empty if a later run has replaced the rule's plan. Its plan reads records through
   *     the office's map
   * @param orders each takes probes of its own
   */
  record OfRule(String name, Optional<LoggedRule> logged, List<Signers> orders) {}

  /** The offices that have signed under the rule's order. An absent one may miss an amendment. */
  record Signers(LoggedRule rule, Set<String> offices) {}

  long run() {
    return frontier.run();
  }

  static ByteWriter write(JoinedRun run, Map<String, LoggedRule> logged, String office) {
    ByteWriter out = new ByteWriter().number(run.run()).flag(run.complete());
    out.list(Optional.ofNullable(run.cutoffs().get(office)).stream().toList(), it -> it.write(out));
    out.list(run.offices(), out::text);
    out.list(
        run.settings().byRule(),
        rule ->
            out.text(rule.rule())
                .list(
                    Optional.ofNullable(logged.get(rule.rule())).stream().toList(),
                    it -> write(it, rule.mapOf(office), out)));
    return run.behind().isEmpty() ? out : writeBehind(run, logged, out);
  }

  /** Release 0.6.0 reads and writes none of this. */
  private static ByteWriter writeBehind(
      JoinedRun run, Map<String, LoggedRule> logged, ByteWriter out) {
    out.list(
        run.behind().entrySet(),
        it ->
            out.text(it.getKey())
                .number(it.getValue())
                .number(Objects.requireNonNull(run.cutoffs().get(it.getKey())).sequence()));
    for (MatchSettings settings : run.settings().byRule()) {
      LoggedRule rule = logged.get(settings.rule());
      Map<Long, MovedWords> earlier = rule == null ? Map.of() : rule.earlierOrders();
      out.list(earlier.entrySet(), it -> it.getValue().write(out.number(it.getKey())));
    }
    return out;
  }

  private static void write(LoggedRule rule, @Nullable ColumnMap map, ByteWriter out) {
    out.number(rule.slot()).bytes(rule.plan().encode()).flag(map != null);
    rule.order().write(map == null ? out : map.write(out));
    out.list(rule.holders(), nodes -> out.list(nodes, out::text));
  }

  static Basis read(ByteReader in) {
    long run = in.number();
    boolean complete = in.flag();
    Optional<Position> cutoff = in.flag() ? Optional.of(Position.read(in)) : Optional.empty();
    Set<String> offices = Set.copyOf(in.list(in::text));
    List<Map.Entry<String, Optional<LoggedRule>>> named =
        in.list(
            () -> Map.entry(in.text(), in.flag() ? Optional.of(readRule(in)) : Optional.empty()));
    List<CheckResult.Behind> behind =
        in.remaining() == 0
            ? List.of()
            : in.list(() -> new CheckResult.Behind(in.text(), in.number(), in.number()));
    SortedMap<String, Long> runs = new TreeMap<>();
    behind.forEach(it -> runs.put(it.office(), it.run()));
    Frontier frontier = Frontier.of(run, runs);
    List<OfRule> rules = new ArrayList<>();
    for (Map.Entry<String, Optional<LoggedRule>> rule : named) {
      Map<Long, MovedWords> earlier = new HashMap<>();
      for (int left = behind.isEmpty() ? 0 : in.count(); left > 0; left--) {
        earlier.put(in.number(), MovedWords.read(in));
      }
      List<Signers> orders =
          rule.getValue().map(it -> byOrder(it, earlier, offices, frontier)).orElse(List.of());
      rules.add(new OfRule(rule.getKey(), rule.getValue(), orders));
    }
    return new Basis(frontier, complete, cutoff, offices, behind, rules);
  }

  private static List<Signers> byOrder(
      LoggedRule rule, Map<Long, MovedWords> earlier, Set<String> offices, Frontier frontier) {
    Function<String, MovedWords> orderOf =
        office -> earlier.getOrDefault(frontier.runOf(office), rule.order());
    return offices.stream()
        .collect(Collectors.groupingBy(orderOf.andThen(MovedWords::digest)))
        .values()
        .stream()
        .map(some -> new Signers(rule.under(orderOf.apply(some.getFirst())), Set.copyOf(some)))
        .toList();
  }

  private static LoggedRule readRule(ByteReader in) {
    return new LoggedRule(
        in.below(Rule.MOST),
        Plan.decode(in.bytes()).through(in.flag() ? ColumnMap.read(in) : null),
        MovedWords.read(in),
        in.list(() -> in.list(in::text)),
        Collections.emptySortedMap());
  }
}
