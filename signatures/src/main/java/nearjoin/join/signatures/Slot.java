package nearjoin.join.signatures;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.disk.Folders;
import nearjoin.join.CopyStatus;
import nearjoin.join.signatures.leader.RuleSlot;
import nearjoin.join.signatures.lookup.SlotFiles;
import nearjoin.join.signatures.messages.Holdings;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.office.OfficeService;
import nearjoin.join.signatures.owner.OwnerHeap;
import nearjoin.join.signatures.owner.OwnerService;
import nearjoin.join.signatures.runtime.Epochs;
import nearjoin.join.signatures.runtime.PlanCache;
import nearjoin.join.signatures.runtime.ReachProbe;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.runtime.SlotMultiplexer;
import nearjoin.join.signatures.slices.hub.DiskClaims;
import nearjoin.join.signatures.slices.hub.SliceService;
import nearjoin.join.signatures.standby.CopyRoom;

/** A node's part as office and owner under one rule. It knows nothing of the other rules. */
final class Slot {
  final RuleSlot leading;
  final CellCopies cellCopies;
  private final SignatureContext node;
  private final OfficeService office;
  private final OwnerService owner;
  private final SliceService slices;
  private final Consumer<Holdings> onHoldings;

  /** Whether it may hold anything. Most slots never do. */
  private final AtomicBoolean used = new AtomicBoolean();

  Slot(
      int number,
      SignatureContext whole,
      SlotMultiplexer transports,
      ComputePool cores,
      OwnerHeap heap,
      CopyRoom room,
      DiskClaims claims,
      Consumer<Holdings> onHoldings) {
    Path folder = number == 0 ? whole.folder() : whole.folder().resolve("rule-" + number);
    used.set(Files.exists(folder));
    node = whole.with(transports.slot(number, () -> used.set(true)), folder);
    PlanCache plans = new PlanCache(node);
    leading = new RuleSlot(number, node, plans);
    Epochs epochs = new Epochs();

    slices = new SliceService(node, plans, heap, epochs, claims);
    owner = new OwnerService(node, plans, cores, heap, epochs, room);
    cellCopies = new CellCopies(node, owner, slices);
    this.onHoldings = onHoldings;
    office = new OfficeService(node, plans, cores, request -> follow(request.holdings()));
  }

  void serve() {
    office.serve();
    slices.serve();
    cellCopies.serve();
    ReachProbe.serve(node);
    node.transport()
        .serve(
            SignatureRoutes.HOLDINGS,
            (_, message) -> {
              follow(Holdings.decode(message));
              return new byte[0];
            });
  }

  private void follow(Holdings holdings) {
    owner.follow(holdings);
    slices.keepOnly(holdings.planDigest(), holdings.slicedCells());
    onHoldings.accept(holdings);
  }

  /** See {@link SignatureJoin#forget}. */
  void forget(String erasedAt) throws IOException, InterruptedException {
    if (used.get() || Files.exists(node.folder())) {
      if (erasedAt.equals(node.transport().self())) {
        office.forget();
      }
      owner.forget(erasedAt);
      slices.forget(erasedAt);
      // Working files are deleted without a sync, so a power cut could bring them back.
      Folders.syncTree(node.disk(), node.folder());
    }
  }

  /** Its rule has been removed. */
  void clear() {
    if (used.getAndSet(false)) {
      owner.clear();
      slices.keepOnly(0, 0);
      try {
        office.forget();
      } catch (IOException e) {
        throw Parallel.explain(e);
      } catch (InterruptedException e) {
        used.set(true);
        Thread.currentThread().interrupt();
      }
    }
  }

  SlotFiles files() {
    return new SlotFiles(leading.plans(), office.signedRecords(), owner, slices);
  }

  CopyStatus copies() {
    return owner.copies().status().plus(slices.hasAny() ? CopyStatus.SLICE : CopyStatus.NONE);
  }

  void close() {
    owner.close();
    slices.close();
  }
}
