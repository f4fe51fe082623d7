package nearjoin.join.signatures.owner;

import java.nio.file.Path;
import java.util.function.DoubleConsumer;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.cell.JoinOutput;
import nearjoin.join.signatures.cell.SignatureTable;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.signature.SignatureList;
import org.jspecify.annotations.Nullable;

/**
 * The signatures of one step: all of the cell's at step 0, and at each later one the longer
 * signatures of those that the step before left crowded.
 */
final class Step implements AutoCloseable {
  final SignatureTable table;

  /** Those that this step left crowded, and that owe the next step or, after the last, a name. */
  final Unasked crowded = new Unasked();

  /** The first run to which a signature that is not yet joined may matter. */
  private long firstNewRun = Long.MAX_VALUE;

  Step(Path folder, Plan plan, int number, @Nullable ByteReader saved) {
    // The last step's ranks are of another scale.
    int localRanks = number < plan.steps() - 1 ? plan.order().localRanks() : 0;
    table =
        SignatureTable.open(
            folder,
            plan.settings().threshold(),
            localRanks,
            saved == null ? new byte[0] : saved.bytes());
    if (saved != null) {
      firstNewRun = saved.number();
      crowded.read(saved);
    }
  }

  void add(long[] ids, SignatureList signatures, long run) {
    table.add(ids, signatures);
    firstNewRun = Math.min(firstNewRun, run);
  }

  boolean hasNew() {
    return firstNewRun != Long.MAX_VALUE;
  }

  long firstUndecidedRun() {
    return Math.min(firstNewRun, crowded.firstRun());
  }

  JoinOutput join(int crowdLimit, DoubleConsumer progress) throws InterruptedException {
    JoinOutput output = table.joinNew(crowdLimit, progress);
    if (output.newlyCrowded().length > 0) {
      crowded.add(output.newlyCrowded(), firstNewRun);
    }
    firstNewRun = Long.MAX_VALUE;
    return output;
  }

  void write(ByteWriter out) {
    crowded.write(out.bytes(table.checkpoint()).number(firstNewRun));
  }

  @Override
  public void close() {
    table.close();
  }
}
