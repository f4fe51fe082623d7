package nearjoin.join.signatures.leader;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.HubContext;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.Slicing;
import nearjoin.records.tokens.Rule;

/**
 * A cell that a hub heads, by the run log between runs.
 *
 * @param standbys those that are still members
 * @param mayCopy false while a hub may hold an erased record
 */
public record HeadedCell(
    int slot,
    long planDigest,
    int cell,
    long epoch,
    List<String> standbys,
    Slicing slicing,
    boolean mayCopy) {

  public static List<HeadedCell> allOf(String head, HubContext.Idle log) {
    List<HeadedCell> cells = new ArrayList<>();
    for (RuleRuns rule : RuleRuns.allOf(new LoggedRule.OnlyKept(log.kept()), log.settings())) {
      Layout.logged(rule).ifPresent(layout -> cells.addAll(allOf(head, rule, layout, log.pool())));
    }
    return cells;
  }

  private static List<HeadedCell> allOf(
      String head, RuleRuns rule, Layout layout, OpenRuns.Pool pool) {
    Holders holders = new Holders(rule, layout);
    return IntStream.range(0, layout.plan().cells())
        .filter(cell -> layout.owner(cell).equals(head))
        .mapToObj(
            cell ->
                new HeadedCell(
                    rule.slot(),
                    layout.plan().digest(),
                    cell,
                    holders.epoch(cell),
                    holders.standbys(cell, layout).stream().filter(pool.hubs()::contains).toList(),
                    SliceChoice.beside(head, pool).headedBy(head),
                    pool.unerased().isEmpty()))
        .toList();
  }

  public void write(ByteWriter out) {
    out.number(slot).fixed(planDigest, Long.BYTES).number(cell).number(epoch);
    slicing.write(out.list(standbys, out::text));
    out.flag(mayCopy);
  }

  public static HeadedCell read(ByteReader in) {
    return new HeadedCell(
        in.below(Rule.MOST),
        in.fixed(Long.BYTES),
        in.below(Long.SIZE),
        in.number(),
        in.list(in::text),
        Slicing.read(in),
        in.flag());
  }
}
