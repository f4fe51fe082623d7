package nearjoin.join.signatures.owner;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.LongPredicate;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.cell.JoinOutput;
import nearjoin.join.signatures.cell.SignatureTable;
import nearjoin.join.signatures.cell.search.Tuning;
import nearjoin.join.signatures.cell.storage.IndexCache;
import nearjoin.join.signatures.cell.storage.Segments;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.signature.SignatureList;
import org.jspecify.annotations.Nullable;

/**
 * The signatures of one step: all of the cell's at step 0, and at each later one the longer
 * signatures of those that the step before left crowded.
 */
final class Step {
  final SignatureTable table;

  /** Those that this step left crowded, and that owe the next step or, after the last, a name. */
  final Unasked crowded;

  private final Plan plan;
  private final int number;
  private final OwnerHeap.Share heap;

  /** The first run to which a signature that is not yet joined may matter. */
  private long firstNewRun = Long.MAX_VALUE;

  Step(
      Path cellFolder,
      Plan plan,
      int number,
      OwnerHeap.Share heap,
      IndexCache indexes,
      @Nullable ByteReader saved) {
    this.plan = plan;
    this.number = number;
    this.heap = heap;
    byte[] checkpoint = saved == null ? new byte[0] : saved.bytes();
    // The last step's ranks are of another scale.
    int localRanks = number < plan.steps() - 1 ? plan.order().localRanks() : 0;
    table =
        new SignatureTable(
            new Segments(folderOf(cellFolder, number), checkpoint, heap.segmentRows(), indexes),
            plan.settings().threshold(),
            Tuning.usual(localRanks));
    crowded = new Unasked(table);
    if (saved != null) {
      firstNewRun = saved.number();
      crowded.read(saved);
    }
  }

  static Path folderOf(Path cellFolder, int number) {
    return cellFolder.resolve("step-" + number);
  }

  void add(long[] ids, SignatureList signatures, long run) {
    table.add(ids, signatures);
    noteNew(run);
  }

  /** Signatures of this run have been added, here or to the cell's slices. */
  void noteNew(long run) {
    firstNewRun = Math.min(firstNewRun, run);
  }

  /** The table has these as crowded, from a join that {@link #markJoined} has yet to end. */
  void noteCrowded(long[] ids) {
    crowded.add(ids, firstNewRun);
  }

  void markJoined() {
    firstNewRun = Long.MAX_VALUE;
  }

  boolean hasNew() {
    return firstNewRun != Long.MAX_VALUE;
  }

  long firstUndecidedRun() {
    return Math.min(firstNewRun, crowded.firstRun());
  }

  /** See {@link SignatureTable#joinNew}. */
  void join(LongPredicate isOpen, Consumer<JoinOutput> output, DoubleConsumer progress)
      throws InterruptedException {
    table.joinNew(
        plan.crowdLimit(number, table.newCount()),
        isOpen,
        heap.searchBytes(),
        some -> {
          if (some.newlyCrowded().length > 0) {
            noteCrowded(some.newlyCrowded());
          }
          output.accept(some);
        },
        progress);
    markJoined();
  }

  /** Reads past what {@link #write} wrote. */
  static byte[] checkpointIn(ByteReader saved) {
    byte[] checkpoint = saved.bytes();
    var _ = saved.number();
    var _ = saved.list(() -> List.of(saved.number(), saved.number()));
    return checkpoint;
  }

  void write(ByteWriter out) {
    crowded.write(out.bytes(table.checkpoint()).number(firstNewRun));
  }
}
