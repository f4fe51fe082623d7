package nearjoin.join.signatures.mornings;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.join.signatures.mornings.Cell.Notice;
import nearjoin.join.signatures.mornings.Cell.Wait;
import nearjoin.join.signatures.mornings.Registry.Cut;
import nearjoin.join.signatures.mornings.Registry.Name;
import nearjoin.join.signatures.mornings.Registry.Pair;

/** The leader and the voters. Each publication is held to the invariants. */
final class Mornings {
  static final int CELLS = 2;

  /** What one publication adds to the ledger. */
  private record Page(Map<Pair, Integer> births, Map<Name, Integer> deaths) {}

  private record Statement(Cut cut, Map<Name, Integer> deaths) {}

  private final Registry registry;
  private final Flaw flaw;

  // The voters keep these.
  Notice notice = new Notice(0, 0, Map.of(), Set.of());
  private final Map<Integer, Cut> frontier = new HashMap<>();
  private final Set<Pair> morning = new HashSet<>();
  private final Set<Wait> waiting = new HashSet<>();
  private final List<Page> ledger = new ArrayList<>();
  private Set<Pair> complete = Set.of();
  private Map<Integer, Cut> baseCuts = Map.of();
  private final Map<List<Integer>, Integer> lineagesBegan = new HashMap<>();
  private int base;

  // The leader alone keeps these.
  private final Map<Integer, Statement> statements = new HashMap<>();
  private final Map<Integer, Cell> reports = new HashMap<>();
  private final Set<Name> ids = new HashSet<>();

  int completedLate;

  Mornings(Registry registry, Flaw flaw) {
    this.registry = registry;
    this.flaw = flaw;
  }

  int base() {
    return base;
  }

  void changeLeader() {
    statements.clear();
    reports.clear();
    ids.clear();
  }

  void takeStatement(int number) {
    Registry.Office office = registry.office(number);
    if (isPassed(number) && flaw != Flaw.KEEPS_A_PASSED_LINEAGE) {
      office.lineage++;
      office.lineageBegan = base + 1;
    }
    if (office.cutoffs.isEmpty() || office.cutoffs.lastKey() < office.lineageBegan) {
      return;
    }
    Cut cut = new Cut(office.lineage, office.cutoffs.lastKey());
    lineagesBegan.put(List.of(number, office.lineage), office.lineageBegan);
    Cut known = frontier.get(number);
    int since = known != null && known.lineage() == cut.lineage() ? known.night() : 0;
    Map<Name, Integer> deaths = new HashMap<>();
    registry.signed(number, cut.night()).forEach((name, life) -> deaths.put(name, life.died()));
    deaths.values().removeIf(night -> night <= since || night == Registry.NEVER);
    statements.put(number, new Statement(cut, deaths));
  }

  /** Whether the base has the office under other names than those it had begun by then. */
  private boolean isPassed(int number) {
    Registry.Office office = registry.office(number);
    return office.lineageBegan <= base
        && baseCuts.containsKey(number)
        && baseCuts.get(number).lineage() != office.lineage;
  }

  void fetch(Cell cell, int office) {
    Statement stated = statements.get(office);
    if (stated != null && stated.cut().lineage() == registry.office(office).lineage) {
      cell.fetch(office, stated.cut());
    }
  }

  void takeReport(int number, Cell cell) {
    reports.put(number, cell.copy());
  }

  void takeIds(int office) {
    Stream.concat(
            found().flatMap(pair -> pair.ends().stream()),
            reports.values().stream().flatMap(it -> it.waits.values().stream()).map(Wait::record))
        .filter(it -> it.office() == office && it.lineage() == registry.office(office).lineage)
        .forEach(ids::add);
  }

  void publish() {
    if (reports.size() < CELLS) {
      return;
    }
    Page page = new Page(new HashMap<>(), new HashMap<>());
    ledger.add(page);
    statements.forEach((office, stated) -> advance(office, stated, page));
    morning.removeIf(pair -> !pair.ends().stream().allMatch(this::isInMorning));

    Debts debts = new Debts();
    reports.values().forEach(debts::add);
    for (Cell report : reports.values()) {
      report.findings.values().forEach(pair -> take(pair, report, page, debts));
    }
    reports.values().stream().flatMap(it -> it.waits.values().stream()).forEach(debts::add);
    waiting.removeIf(it -> !debts.owes(it.office()));
    checkMorning(debts);

    IntStream.iterate(registry.night, night -> night > base, night -> night - 1)
        .filter(night -> members(night).allMatch(office -> debts.isClear(office, night)))
        .findFirst()
        .ifPresent(this::complete);

    Set<Object> taken =
        reports.values().stream()
            .flatMap(it -> Stream.of(it.findings, it.waits))
            .flatMap(it -> it.entrySet().stream())
            .filter(
                it -> flaw == Flaw.DROPS_UNTAKEN_FINDINGS || !debts.untaken.contains(it.getValue()))
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    notice = new Notice(notice.publication() + 1, base, Map.copyOf(frontier), taken);
    if (flaw != Flaw.ACCEPTS_STALE_REPORTS) {
      reports.clear();
    }
  }

  /** What a morning says that it lacks. */
  private final class Debts {
    /** For each office, the first night to which an answer that it owes matters. */
    final Map<Integer, Integer> firstNight = new HashMap<>();

    /** The offices whose published rows some cell lacks. */
    final Set<Integer> uncovered = new HashSet<>();

    /** An office with records whose ids are unknown, and the office that they wait for. */
    final Set<List<Integer>> unnamed = new HashSet<>();

    /** The findings and waits that the owners must keep. */
    final Set<Object> untaken = new HashSet<>();

    void add(Cell report) {
      frontier.forEach(
          (office, cut) -> {
            if (!holds(report, office, cut) && flaw != Flaw.IGNORES_MISSING_ROWS) {
              uncovered.add(office);
            }
          });
      report.debts.forEach(
          (pair, debt) -> {
            for (Name end : debt.unanswered()) {
              firstNight.merge(end.office(), debt.night(), Math::min);
              unnamed.add(List.of(end.office(), pair.otherThan(end).office()));
            }
          });
    }

    void add(Wait wait) {
      if (hasId(wait.record())) {
        waiting.add(wait);
      } else {
        untaken.add(wait);
        unnamed.add(List.of(wait.record().office(), wait.office()));
      }
    }

    boolean owes(int office) {
      return firstNight.containsKey(office) || uncovered.contains(office);
    }

    boolean isClear(int office, int night) {
      return frontier.containsKey(office)
          && frontier.get(office).night() >= night
          && !uncovered.contains(office)
          && firstNight.getOrDefault(office, Registry.NEVER) > night;
    }

    /** Whether an auditor who asks about this record is told to expect more from that office. */
    boolean warns(Name record, int office) {
      return uncovered.contains(record.office())
          || uncovered.contains(office)
          || waiting.contains(new Wait(record, office))
          || unnamed.contains(List.of(record.office(), office));
    }
  }

  private void advance(int office, Statement stated, Page page) {
    if (!stated.cut().equals(frontier.get(office))
        && (flaw == Flaw.ADVANCES_ON_STATEMENT
            || reports.values().stream().allMatch(it -> holds(it, office, stated.cut())))) {
      frontier.put(office, stated.cut());
      page.deaths().putAll(stated.deaths());
      if (flaw == Flaw.SAVES_ONLY_PAIRED_DEATHS) {
        page.deaths()
            .keySet()
            .removeIf(name -> morning.stream().noneMatch(it -> it.ends().contains(name)));
      }
    }
  }

  private boolean holds(Cell report, int office, Cut cut) {
    Cut held = report.held.get(office);
    return flaw == Flaw.ADVANCES_ON_STATEMENT
        ? held != null && held.lineage() == cut.lineage()
        : held != null && held.lineage() == cut.lineage() && held.night() >= cut.night();
  }

  private void take(Pair pair, Cell report, Page page, Debts debts) {
    int born = bornIn(pair);
    List<Name> lacking =
        pair.ends().stream().filter(it -> !isBorn(it) || !hasId(it) || lags(report, it)).toList();
    for (Name end : lacking) {
      debts.untaken.add(pair);
      debts.firstNight.merge(end.office(), born, Math::min);
      debts.unnamed.add(List.of(end.office(), pair.otherThan(end).office()));
      debts.add(new Wait(pair.otherThan(end), end.office()));
    }
    if (!lacking.isEmpty()) {
      return;
    }
    boolean inMorning = pair.ends().stream().allMatch(this::isInMorning);
    if (inMorning) {
      morning.add(pair);
    }
    if (inMorning || pair.ends().stream().allMatch(end -> diedIn(end) > born)) {
      page.births().put(pair, born);
    }
  }

  /** Such a cell may not know of a death that has left the ledger. */
  private boolean lags(Cell report, Name end) {
    return flaw != Flaw.TAKES_FINDINGS_OF_LAGGING_CELLS
        && !holds(report, end.office(), frontier.get(end.office()));
  }

  private void complete(int night) {
    Set<Pair> pairs = new HashSet<>(complete);
    ledger.stream()
        .flatMap(page -> page.births().entrySet().stream())
        .filter(it -> it.getValue() > base || flaw == Flaw.REPLAYS_OLD_PAIRS)
        .forEach(it -> pairs.add(it.getKey()));
    pairs.removeIf(pair -> !pair.ends().stream().allMatch(end -> isAliveIn(end, night)));
    Map<Integer, Cut> cuts = new HashMap<>();
    members(night).forEach(it -> cuts.put(it, new Cut(frontier.get(it).lineage(), night)));
    assertThat(pairs).as("complete night %d", night).isEqualTo(registry.truthAt(cuts));

    completedLate += night < registry.night ? 1 : 0;
    complete = pairs;
    baseCuts = cuts;
    base = night;
    statements.entrySet().removeIf(it -> !it.getValue().cut().equals(frontier.get(it.getKey())));
    if (flaw == Flaw.DROPS_PAGES_OUT_OF_ORDER) {
      ledger.removeIf(this::isSpent);
    }
    while (!ledger.isEmpty() && isSpent(ledger.getFirst())) {
      ledger.removeFirst();
    }
  }

  private boolean isSpent(Page page) {
    return page.births().values().stream().allMatch(night -> night <= base)
        && page.deaths().values().stream().allMatch(night -> night <= base);
  }

  private void checkMorning(Debts debts) {
    Map<Integer, Cut> cuts = new HashMap<>(frontier);
    cuts.keySet().removeIf(office -> !registry.office(office).belongsTo(registry.night));
    Set<Pair> truth = registry.truthAt(cuts);
    assertThat(truth).as("no false pair").containsAll(morning);
    truth.removeAll(morning);
    assertThat(truth)
        .as("each missing pair is stated, at both of its records")
        .allMatch(
            it -> debts.warns(it.a(), it.b().office()) && debts.warns(it.b(), it.a().office()));
  }

  private Stream<Pair> found() {
    return reports.values().stream().flatMap(it -> it.findings.values().stream());
  }

  private IntStream members(int night) {
    return IntStream.range(0, registry.offices.size())
        .filter(it -> registry.office(it).belongsTo(night));
  }

  private boolean hasId(Name name) {
    return ids.contains(name)
        || morning.stream().anyMatch(it -> it.ends().contains(name))
        || (flaw != Flaw.SAVES_NO_WAITING_IDS
            && waiting.stream().anyMatch(it -> it.record().equals(name)));
  }

  /** By the logged cutoffs, and the night in which each lineage began. */
  private int bornIn(Pair pair) {
    return pair.ends().stream()
        .mapToInt(
            it ->
                Math.max(
                    lineagesBegan.getOrDefault(List.of(it.office(), it.lineage()), 0),
                    registry.office(it.office()).firstNightWith(it.sequence(), registry.night)))
        .max()
        .orElseThrow();
  }

  private boolean isBorn(Name name) {
    Cut cut = frontier.get(name.office());
    return cut != null
        && cut.lineage() == name.lineage()
        && name.sequence() <= registry.office(name.office()).cutoffs.get(cut.night());
  }

  private int diedIn(Name name) {
    return ledger.stream()
        .mapToInt(page -> page.deaths().getOrDefault(name, Registry.NEVER))
        .min()
        .orElse(Registry.NEVER);
  }

  private boolean isInMorning(Name name) {
    return registry.office(name.office()).belongsTo(registry.night)
        && isBorn(name)
        && diedIn(name) == Registry.NEVER;
  }

  private boolean isAliveIn(Name name, int night) {
    Registry.Office office = registry.office(name.office());
    return office.belongsTo(night)
        && isBorn(name)
        && name.sequence() <= office.cutoffs.get(night)
        && diedIn(name) > night;
  }
}
