package nearjoin.join.signatures.leader;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.Assignment;
import nearjoin.join.signatures.messages.LoggedCutoff;
import nearjoin.records.store.Position;

/**
 * For each office, the cuts of the open runs that its statement covers, and so what it owes each
 * cell. A session looks at this after every answer. Working it out takes time for each office and
 * open run, so that is done again only where something has changed.
 */
final class CoveredCuts {
  private record OfOffice(
      long statement, boolean lacksSome, List<LoggedCutoff> cuts, List<Assignment.Owed> byCell) {}

  /** A logged cutoff never changes, so their number stands for them. */
  private record RunState(long run, int cutoffs, long order) {}

  private final Accounts accounts;
  private final Baseline base;
  private final Amendments amendments;
  private final OfOffice[] offices;
  private List<RunState> runs = List.of();
  private boolean atThirdVersion;
  private List<List<LoggedCutoff>> byOffice = List.of();
  private final Map<Integer, SortedMap<String, Assignment.Owed>> owedByCell = new HashMap<>();

  CoveredCuts(Accounts accounts, Baseline base, Amendments amendments) {
    this.base = base;
    this.accounts = accounts;
    this.amendments = amendments;
    offices = new OfOffice[accounts.offices.size()];
  }

  /** Comes before the other calls. Returns the cuts by office. */
  List<List<LoggedCutoff>> update(OpenRuns.Window window) {
    List<RunState> before = runs;
    runs =
        window.runs().stream()
            .map(
                it ->
                    new RunState(
                        it.number(), it.cutoffs().size(), amendments.orderAt(it.number()).digest()))
            .toList();
    boolean sameRuns = runs.equals(before) && atThirdVersion == window.atThirdVersion();
    atThirdVersion = window.atThirdVersion();
    boolean changed = false;
    for (int at = 0; at < offices.length; at++) {
      OfficeAccount account = accounts.offices.get(at);
      if (!sameRuns || offices[at].statement() != account.statements()) {
        offices[at] = workOut(account, window);
        changed = true;
      }
    }
    if (changed) {
      byOffice = Stream.of(offices).map(OfOffice::cuts).toList();
      owedByCell.clear();
    }
    return byOffice;
  }

  List<LoggedCutoff> of(int office) {
    return offices[office].cuts();
  }

  /** Whether the office has logged a cutoff for which no statement holds. */
  boolean lacksStatement(int office) {
    return offices[office].lacksSome()
        || (accounts.offices.get(office).outdated && !offices[office].cuts().isEmpty());
  }

  SortedMap<String, Assignment.Owed> owedTo(int cell) {
    return owedByCell.computeIfAbsent(
        cell,
        _ -> {
          SortedMap<String, Assignment.Owed> owed = new TreeMap<>();
          for (int at = 0; at < offices.length; at++) {
            owed.put(accounts.offices.get(at).office, offices[at].byCell().get(cell));
          }
          return owed;
        });
  }

  private OfOffice workOut(OfficeAccount account, OpenRuns.Window window) {
    List<LoggedCutoff> logged = account.cutsIn(window);
    List<LoggedCutoff> cuts = account.coveredOf(logged, amendments);
    SortedMap<Long, Long> orders = new TreeMap<>();
    if (window.atThirdVersion()) {
      cuts.forEach(cut -> orders.put(cut.run(), amendments.orderAt(cut.run()).digest()));
    }
    long writes = window.pool().hubs().isEmpty() ? 0 : newestWrites(account.office, cuts);
    return new OfOffice(
        account.statements(),
        cuts.size() < logged.size(),
        cuts,
        IntStream.range(0, accounts.cells.size())
            .mapToObj(it -> account.owed(it, cuts).under(orders).after(writes))
            .toList());
  }

  private long newestWrites(String office, List<LoggedCutoff> cuts) {
    OpenRuns.BaseCutoff published = base.cutoffs().get(office);
    if (published == null || cuts.isEmpty()) {
      return 0;
    }
    Position before =
        cuts.size() == 1 ? published.position() : cuts.get(cuts.size() - 2).position();
    return Math.max(0, cuts.getLast().position().sequence() - before.sequence());
  }
}
