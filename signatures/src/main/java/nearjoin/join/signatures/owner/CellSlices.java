package nearjoin.join.signatures.owner;

import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import nearjoin.join.signatures.cell.SignatureTable;
import nearjoin.join.signatures.messages.Assignment;
import nearjoin.join.signatures.messages.Batch;
import nearjoin.join.signatures.messages.SliceReport;
import nearjoin.join.signatures.messages.Slicing;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.slices.Greeting;
import nearjoin.join.signatures.slices.head.HeadRows;
import nearjoin.join.signatures.slices.head.Slices;
import org.jspecify.annotations.Nullable;

/**
 * Ties a cell's state to its {@link Slices}. Once a cell is sliced it stays so, and the table of
 * its step 0 holds only the {@link HeadRows}.
 */
final class CellSlices implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(CellSlices.class.getName());

  /** A hub that is lost by day is replaced before the night, when a second may be gone too. */
  static final int CHECK_TICKS = 900;

  /** Of a segment that is handed over from a whole cell, in one message. */
  private static final int MOST_HANDED_ROWS = 1 << 18;

  private static final long MOST_HANDED_RANKS = 1 << 22;

  /** As it is read, put in order and written, in growing lists. */
  private static final int HANDED_RANK_BYTES = 24;

  /** When any of these changes, the hubs are asked again. */
  private record Term(long run, long epoch, List<String> hubs, List<String> leaving) {}

  private final SignatureContext node;
  private final Plan plan;
  private final CellState state;
  private final SignatureTable table;
  private final OwnerHeap.Share heap;
  private final Slices slices;
  private @Nullable Term term;
  private long checkedNanos = System.nanoTime();

  CellSlices(
      SignatureContext node,
      Plan plan,
      CellState state,
      OwnerHeap.Share heap,
      Assignment first,
      Consumer<Map<String, String>> onWait) {
    if (plan.crowdLimit(0) != 1) {
      throw new IllegalStateException("Slices find crowded rows, and no pairs.");
    }
    this.node = node;
    this.plan = plan;
    this.state = state;
    this.heap = heap;
    table = state.steps.getFirst().table;
    slices =
        new Slices(
            node,
            greetingOf(first),
            state.catalog,
            new HeadRows(table, state::noteCrowded),
            heap.segmentRows(),
            onWait);
  }

  /** Call it before each step. Returns whether the state has changed. */
  boolean follow(Assignment assignment) throws InterruptedException {
    Slicing slicing = assignment.slicing();
    slices.setWidth(widthOf(slicing));
    boolean begins = isToBeSliced(assignment) && table.count() == 0;
    if (begins) {
      state.markSliced();
    }
    if (state.isSliced() && begin(assignment)) {
      return dropLostSources() || begins;
    } else if (System.nanoTime() - checkedNanos >= node.ticks(CHECK_TICKS).toNanos()) {
      checkedNanos = System.nanoTime();
      slices.checkAgain();
    }
    return begins;
  }

  /** Passes batches on to the slices, without decoding them. */
  void add(List<BatchIntake.Due> due) throws InterruptedException {
    Map<Source, List<Batch>> births = new LinkedHashMap<>();
    for (BatchIntake.Due each : due) {
      Batch batch = Batch.decode(each.batch());
      state.noteDeaths(each.source(), batch);
      if (batch.born().length > 0) {
        births.computeIfAbsent(each.source(), _ -> new ArrayList<>()).add(batch);
      }
    }
    Iterator<List<Integer>> counts =
        slices
            .add(
                births.entrySet().stream()
                    .map(it -> arrivalOf(it.getKey(), it.getValue()))
                    .toList())
            .iterator();
    births.forEach(
        (source, batches) -> {
          Iterator<Integer> rows = counts.next().iterator();
          batches.forEach(batch -> state.noteBirths(source, batch, rows.next()));
        });
  }

  /** Joins step 0. Returns false if offices must first send signatures again that no hub has. */
  boolean join(DoubleConsumer progress) throws InterruptedException {
    while (!slices.joinNew(state::isOpen, progress)) {
      if (dropLostSources()) {
        return false;
      }
    }
    state.steps.getFirst().markJoined();
    return true;
  }

  SliceReport report() {
    return slices.report();
  }

  boolean needsUpkeep(Assignment assignment) {
    return state.isSliced() ? slices.needsUpkeep() : isToBeSliced(assignment);
  }

  /** One step, when no signature is new. Returns whether the state has changed. */
  boolean keepUp(Assignment assignment) throws InterruptedException {
    if (state.isSliced()) {
      return slices.keepUp();
    }
    var _ = begin(assignment);
    for (Source source : state.sources.all()) {
      handOver(source);
    }
    state.markSliced();
    return true;
  }

  @Override
  public void close() {
    slices.close();
  }

  /** Returns false if nothing that matters to the hubs has changed. */
  private boolean begin(Assignment assignment) throws InterruptedException {
    Slicing slicing = assignment.slicing();
    Term next =
        new Term(assignment.newestRun(), assignment.epoch(), slicing.hubs(), slicing.leaving());
    if (next.equals(term)) {
      return false;
    }
    term = next;
    // A cell that is being rebuilt has yet to receive its old rows.
    long rows =
        Math.max(state.signatures(), (long) (plan.records() * plan.share(assignment.cell())));
    slices.beginRun(
        assignment.newestRun(),
        greetingOf(assignment),
        slicing.headedBy(node.transport().self()),
        assignment.baseRun() == 0 ? 0 : rows);
    return true;
  }

  private boolean isToBeSliced(Assignment assignment) {
    return !state.isSliced() && widthOf(assignment.slicing()) > 1;
  }

  private int widthOf(Slicing slicing) {
    return Math.max(slicing.width(), Math.min(heap.leastSlices(), slicing.hubs().size()));
  }

  private boolean dropLostSources() throws InterruptedException {
    List<Source> lost = slices.lostSources().stream().map(state.sources::numbered).toList();
    if (!lost.isEmpty()) {
      LOG.log(
          Level.WARNING,
          "No hub has some signatures of {0} offices, which send theirs again.",
          lost.size());
      state.drop(lost);
    }
    return !lost.isEmpty();
  }

  private Slices.Arrival arrivalOf(Source source, List<Batch> batches) {
    return new Slices.Arrival(
        source.office,
        source.nextId(),
        batches.stream()
            .map(it -> new Slices.Born(it.born(), it.run() > state.baseRun()))
            .toList());
  }

  /** Gives a source's rows to the slices. The table keeps the crowded ones. */
  private void handOver(Source source) throws InterruptedException {
    int stride = Math.min(heap.segmentRows(), MOST_HANDED_ROWS);
    long mostRanks = Math.min(MOST_HANDED_RANKS, heap.partBytes() / HANDED_RANK_BYTES);
    for (long first = SignatureId.of(source.number, 0); first < source.nextId(); first += stride) {
      long[] ids = table.idsBetween(first, first + stride);
      int[] lengths = table.roughLengths(ids);
      for (int from = 0, to = 0; from < ids.length; from = to) {
        for (long ranks = 0; to < ids.length && ranks <= mostRanks; to++) {
          ranks += lengths[to];
        }
        long[] some = Arrays.copyOfRange(ids, from, to);
        slices.addJoined(List.of(new Slices.Joined(source.office, some, table.get(some))));
      }
      table.remove(table.uncrowdedBetween(first, first + stride));
    }
  }

  private static Greeting greetingOf(Assignment assignment) {
    return new Greeting(assignment.planDigest(), assignment.cell(), assignment.epoch());
  }
}
