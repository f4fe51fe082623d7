package nearjoin.join.signatures.leader;

import com.carrotsearch.hppc.LongHashSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.OpenRuns;
import nearjoin.join.shared.VersionId;
import nearjoin.records.store.Position;
import nearjoin.results.ResultHeap;
import nearjoin.results.format.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * All that this leader has been told. It outlasts an attempt, so a new night asks only for news.
 */
final class Accounts {
  /** In the order of the members' names, by which findings number them. */
  final List<OfficeAccount> offices;

  final List<CellAccount> cells;

  /** That of the session at work, which all rules share. */
  HeapBudget budget = new HeapBudget(ResultHeap.OF_THIS_NODE);

  /**
   * How far the {@link Amender} has weighed each office's writes, and for which run it last did.
   */
  final Map<String, Position> surveyedCutoffs = new HashMap<>();

  long surveyedRun;

  /** See {@link HubReports}. */
  final Map<String, Long> hubsMissedSinceNanos = new HashMap<>();

  private final List<String> names;
  private final long planDigest;
  private final @Nullable String columnsDigest;

  /** The base that the accounts rest on, and the run that this leader last found complete. */
  private long baseRun;

  private long completedRun;
  private Map<String, Position> completedCutoffs = Map.of();

  /** Whether the last session ended by completing the newest open run. */
  private boolean completedTheNewest;

  private final Supplier<Scratch> newScratch;
  private Scratch scratch;

  Accounts(Layout layout, OpenRuns.Window window, long baseRun, Supplier<Scratch> newScratch) {
    this.newScratch = newScratch;
    scratch = newScratch.get();
    planDigest = layout.plan().digest();
    columnsDigest = window.settings().columnsDigest();
    names = window.offices();
    offices = window.offices().stream().map(OfficeAccount::new).toList();
    cells = Stream.generate(CellAccount::new).limit(layout.plan().cells()).toList();
    cells.forEach(cell -> cell.hasState = baseRun != 0);
    this.baseRun = baseRun;
  }

  /**
   * Goes on to the base, unless another leader has published it. If it cannot, it returns false,
   * and the accounts are of no more use.
   */
  boolean carryOver(Layout layout, OpenRuns.Window window, long newBaseRun) {
    completedTheNewest = false;
    if (planDigest != layout.plan().digest()
        || !names.equals(window.offices())
        || !Objects.equals(columnsDigest, window.settings().columnsDigest())) {
      return false;
    } else if (newBaseRun != baseRun && newBaseRun == completedRun && newBaseRun != 0) {
      baseRun = newBaseRun;
      keepOnlyNamesAfter();
      offices.forEach(office -> office.rebase(baseRun));
      cells.forEach(CellAccount::forgetFindings);
      // Runs may overlap for months, and scratch files are freed only all at once.
      Scratch old = scratch;
      scratch = newScratch.get();
      try {
        offices.forEach(office -> office.named.moveTo(scratch));
      } catch (NearjoinException diskIsFull) {
        return false;
      } finally {
        old.release();
      }
    }
    return newBaseRun == baseRun;
  }

  /** Nothing is forgotten yet: the run may be held, and its offices away when it is built again. */
  void noteCompleted(long run, OpenRuns.Window window) {
    completedRun = run;
    completedTheNewest = run == window.runs().getLast().number();
    cells.forEach(cell -> cell.promotions = 0);
    completedCutoffs =
        window.runs().stream().filter(it -> it.number() == run).findFirst().orElseThrow().cutoffs();
  }

  /** If no later run has been worked on, nothing that was found is needed again. */
  void notePublished(long run) {
    if (completedTheNewest && run == completedRun) {
      completedTheNewest = false;
      offices.forEach(office -> office.named.clear());
      cells.forEach(CellAccount::forgetFindings);
      scratch.release();
      scratch = newScratch.get();
    }
  }

  Scratch scratch() {
    return scratch;
  }

  ChosenPairs pairs() {
    return ChosenPairs.allOf(pages().map(FoundPage::pairs).toList());
  }

  /** See {@link HeapBudget}. */
  long heapBytes() {
    return scratch.excessBytes()
        + cells.stream().mapToLong(CellAccount::heapBytes).sum()
        + offices.stream().mapToLong(OfficeAccount::heapBytes).sum();
  }

  OfficeAccount homeOf(long version) {
    return offices.get(VersionId.office(version));
  }

  int numberOf(String office) {
    return Collections.binarySearch(names, office);
  }

  Stream<FoundPage> pages() {
    return cells.stream().flatMap(cell -> cell.pages.stream());
  }

  /** An office may be away by the time that a later run needs what it has said already. */
  private void keepOnlyNamesAfter() {
    long[] cutoffs =
        names.stream()
            .mapToLong(it -> Objects.requireNonNull(completedCutoffs.get(it)).sequence())
            .toArray();
    LongPredicate later =
        version -> VersionId.sequence(version) > cutoffs[VersionId.office(version)];
    LongHashSet needed = new LongHashSet();
    pages()
        .flatMap(page -> page.groups().stream())
        .flatMapToLong(Arrays::stream)
        .filter(later)
        .forEach(needed::add);
    pairs()
        .where((a, b) -> later.test(a) || later.test(b))
        .forEach((a, b, _, _) -> needed.addAll(a, b));
    IntStream.range(0, offices.size())
        .forEach(
            office ->
                offices
                    .get(office)
                    .named
                    .retain(name -> needed.contains(VersionId.of(office, name))));
  }
}
