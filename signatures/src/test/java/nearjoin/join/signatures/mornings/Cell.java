package nearjoin.join.signatures.mornings;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import nearjoin.join.signatures.mornings.Registry.Cut;
import nearjoin.join.signatures.mornings.Registry.Life;
import nearjoin.join.signatures.mornings.Registry.Name;
import nearjoin.join.signatures.mornings.Registry.Pair;

/** What an owner keeps under one manifest. */
final class Cell {
  /** A record whose own office has answered, and the office of a candidate that has not. */
  record Wait(Name record, int office) {}

  /**
   * A candidate that is not decided.
   *
   * @param night the first in which both ends are alive
   */
  record Debt(int night, Set<Name> unanswered) {}

  /** What the leader tells owners of the last publication. */
  record Notice(int publication, int base, Map<Integer, Cut> frontier, Set<Object> taken) {}

  final Map<Integer, Cut> held = new HashMap<>();
  final Map<Pair, Debt> debts = new LinkedHashMap<>();

  /** Each under a mark of its own, as pages have. */
  final Map<Object, Pair> findings = new LinkedHashMap<>();

  final Map<Object, Wait> waits = new LinkedHashMap<>();
  Notice notice = new Notice(0, 0, Map.of(), Set.of());

  private final Map<Name, Life> rows = new LinkedHashMap<>();
  private final Registry registry;
  private final int number;
  private final Flaw flaw;

  Cell(Registry registry, int number, Flaw flaw) {
    this.registry = registry;
    this.number = number;
    this.flaw = flaw;
  }

  Cell copy() {
    Cell copy = new Cell(registry, number, flaw);
    copy.held.putAll(held);
    copy.debts.putAll(debts);
    copy.findings.putAll(findings);
    copy.waits.putAll(waits);
    copy.rows.putAll(rows);
    copy.notice = notice;
    return copy;
  }

  /** The voters may have dropped waits that this copy has reported, on another head's word. */
  Cell promoted() {
    Cell head = copy();
    debts.forEach(
        (pair, debt) ->
            pair.ends().stream()
                .filter(end -> !debt.unanswered().contains(end))
                .forEach(
                    end ->
                        head.waits.put(new Object(), new Wait(end, pair.otherThan(end).office()))));
    return head;
  }

  void follow(Notice next) {
    if (next.publication() == notice.publication()) {
      return;
    }
    notice = next;
    findings.keySet().removeAll(next.taken());
    waits.keySet().removeAll(next.taken());
    drop(name -> diedIn(name) <= next.base());
    debts.keySet().removeIf(pair -> !matters(pair));
  }

  void fetch(int office, Cut stated) {
    Cut before = held.put(office, stated);
    if (before != null && before.lineage() != stated.lineage()) {
      drop(name -> name.office() == office);
    }
    registry
        .signed(office, stated.night())
        .forEach(
            (name, life) -> {
              if (name.group() % Mornings.CELLS == number && rows.put(name, life) == null) {
                join(name);
              }
            });
    drop(name -> diedIn(name) <= notice.base());
  }

  void ask(int office) {
    Cut cut = held.get(office);
    if (cut == null || cut.lineage() != registry.office(office).lineage) {
      return;
    }
    for (Pair pair : List.copyOf(debts.keySet())) {
      Debt debt = debts.get(pair);
      for (Name end : pair.ends()) {
        if (end.office() != office || !debt.unanswered().contains(end)) {
          continue;
        }
        Name other = pair.otherThan(end);
        if (debt.unanswered().contains(other)) {
          debts.put(pair, new Debt(debt.night(), Set.of(other)));
          waits.put(new Object(), new Wait(end, other.office()));
        } else {
          debts.remove(pair);
          if (end.value() == other.value()) {
            findings.put(new Object(), pair);
          }
        }
      }
    }
  }

  private void join(Name fresh) {
    for (Name old : rows.keySet()) {
      Pair pair = Pair.of(old, fresh);
      if (old.office() != fresh.office() && old.group() == fresh.group() && matters(pair)) {
        debts.put(pair, new Debt(bornIn(pair), new HashSet<>(pair.ends())));
      }
    }
  }

  /** To an open night, or to a morning in which either office has not advanced. */
  private boolean matters(Pair pair) {
    int born = bornIn(pair);
    return born > notice.base()
        && (Math.min(diedIn(pair.a()), diedIn(pair.b())) > born
            || (flaw != Flaw.TRUSTS_UNPUBLISHED_DEATHS
                && pair.ends().stream().allMatch(this::mayBeInAMorning)));
  }

  private boolean mayBeInAMorning(Name end) {
    Cut published = notice.frontier().get(end.office());
    return registry.office(end.office()).retired > registry.night
        && (published == null || rows.get(end).died() > published.night());
  }

  private int bornIn(Pair pair) {
    return Math.max(rows.get(pair.a()).born(), rows.get(pair.b()).born());
  }

  private int diedIn(Name name) {
    return Math.min(rows.get(name).died(), registry.office(name.office()).retired);
  }

  private void drop(Predicate<Name> gone) {
    rows.keySet().removeIf(gone);
    Predicate<Pair> broken = pair -> !rows.keySet().containsAll(pair.ends());
    debts.keySet().removeIf(broken);
    findings.values().removeIf(broken);
    waits.values().removeIf(it -> !rows.containsKey(it.record()));
  }
}
