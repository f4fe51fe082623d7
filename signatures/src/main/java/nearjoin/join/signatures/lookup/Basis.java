package nearjoin.join.signatures.lookup;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.JoinedRun;
import nearjoin.join.signatures.leader.LoggedRule;
import nearjoin.join.signatures.plan.MovedWords;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.records.roles.ColumnMap;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.Rule;
import org.jspecify.annotations.Nullable;

/**
 * What one office needs to check records as of a run.
 *
 * @param cutoff that office's, unless the run has none of its records
 * @param offices all that belong to the run
 */
record Basis(
    long run,
    boolean complete,
    Optional<Position> cutoff,
    Set<String> offices,
    List<Basis.OfRule> rules) {

  /**
   * One of the run's rules.
   *
   * @param logged empty if a later run has replaced the rule's plan. Its plan reads records through
   *     the office's map
   */
  record OfRule(String name, Optional<LoggedRule> logged) {}

  static ByteWriter write(JoinedRun run, Map<String, LoggedRule> logged, String office) {
    ByteWriter out = new ByteWriter().number(run.run()).flag(run.complete());
    out.list(Optional.ofNullable(run.cutoffs().get(office)).stream().toList(), it -> it.write(out));
    out.list(run.offices(), out::text);
    return out.list(
        run.settings().byRule(),
        rule ->
            out.text(rule.rule())
                .list(
                    Optional.ofNullable(logged.get(rule.rule())).stream().toList(),
                    it -> write(it, rule.mapOf(office), out)));
  }

  private static void write(LoggedRule rule, @Nullable ColumnMap map, ByteWriter out) {
    out.number(rule.slot()).bytes(rule.plan().encode()).flag(map != null);
    rule.order().write(map == null ? out : map.write(out));
    out.list(rule.holders(), nodes -> out.list(nodes, out::text));
  }

  static Basis read(ByteReader in) {
    return new Basis(
        in.number(),
        in.flag(),
        in.flag() ? Optional.of(Position.read(in)) : Optional.empty(),
        Set.copyOf(in.list(in::text)),
        in.list(
            () -> new OfRule(in.text(), in.flag() ? Optional.of(readRule(in)) : Optional.empty())));
  }

  private static LoggedRule readRule(ByteReader in) {
    return new LoggedRule(
        in.below(Rule.MOST),
        Plan.decode(in.bytes()).through(in.flag() ? ColumnMap.read(in) : null),
        MovedWords.read(in),
        in.list(() -> in.list(in::text)));
  }
}
