package nearjoin.join.signatures.owner;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.disk.Folders;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.messages.Assignment;
import nearjoin.join.signatures.messages.CopyOrders;
import nearjoin.join.signatures.messages.CopyReport;
import nearjoin.join.signatures.messages.Holdings;
import nearjoin.join.signatures.messages.Poll;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.runtime.Epochs;
import nearjoin.join.signatures.runtime.LeaderFence;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.runtime.PlanCache;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.standby.Commits;
import nearjoin.join.signatures.standby.CopyRoom;
import nearjoin.join.signatures.standby.CopyService;

/** A node's cells, and its answers to the leader about them. */
public final class OwnerService implements AutoCloseable {
  public static final int CHECK_TICKS = CellSlices.CHECK_TICKS;
  private static final String PREFIX = "cell-";

  private final SignatureContext node;
  private final PlanCache plans;
  private final ComputePool cores;
  private final OwnerHeap heap;
  private final LeaderFence fence;
  private final Epochs epochs;
  private final CopyService copies;
  private final ReentrantLock changing = new ReentrantLock();
  private final Map<Integer, CellWorker> workers = new ConcurrentHashMap<>();
  private final Map<Integer, ManifestSummary> stored = new HashMap<>();
  private long planDigest;
  private boolean closed;

  public OwnerService(
      SignatureContext node,
      PlanCache plans,
      ComputePool cores,
      OwnerHeap heap,
      Epochs epochs,
      CopyRoom room) {
    this.epochs = epochs;
    this.heap = heap;
    this.node = node;
    this.plans = plans;
    this.cores = cores;
    fence = new LeaderFence(node);
    copies = new CopyService(node, cores, room);
    node.transport()
        .serve(
            SignatureRoutes.ASSIGN,
            (leader, message) ->
                new ByteWriter().flag(assign(Assignment.decode(message), leader)).toBytes());
    node.transport().serve(SignatureRoutes.POLL, (_, message) -> poll(Poll.decode(message)));
    node.transport()
        .serve(
            SignatureRoutes.COPY_ORDERS,
            (leader, message) -> obey(CopyOrders.decode(message), leader).encode());
  }

  public CopyService copies() {
    return copies;
  }

  public boolean isWorkingOn(int cell) {
    return workers.containsKey(cell);
  }

  /** Empty if the cell's manifest is missing or cannot be read. */
  public Optional<ManifestSummary> stored(long digest, int cell) {
    synchronized (stored) {
      return Optional.ofNullable(
          stored.compute(
              cell, (_, known) -> ManifestSummary.in(filesOf(digest, cell), known).orElse(null)));
    }
  }

  /** Gives up the cells of other plans, and those that the leader has moved elsewhere. */
  public void follow(Holdings request) {
    fence.admit(request.newestRun(), request.baseRun());
    changing.lock();
    try {
      keepOnly(request.planDigest(), cell -> (request.ownedCells() >>> cell & 1) == 1);
    } finally {
      changing.unlock();
    }
  }

  /** Of a cell that this node may head or stand by for. The caller only reads them. */
  public ManifestFolder filesOf(long digest, int cell) {
    return new ManifestFolder(node, node.folder().resolve(folderOf(digest, cell)));
  }

  /** Gives up every cell. */
  public void clear() {
    changing.lock();
    try {
      keepOnly(0, _ -> false);
    } finally {
      changing.unlock();
    }
  }

  /** Takes an office out of every cell's files. To a leader, it looks like a restart. */
  public void forget(String office) throws IOException, InterruptedException {
    changing.lockInterruptibly();
    try {
      IntStream.range(0, Long.SIZE).forEach(this::stop);
      node.disk().createFolder(node.folder());
      try (DirectoryStream<Path> cells = Files.newDirectoryStream(node.folder(), PREFIX + "*")) {
        for (Path folder : cells) {
          forget(office, new ManifestFolder(node, folder));
        }
      }
    } finally {
      changing.unlock();
    }
  }

  @Override
  public void close() {
    changing.lock();
    try {
      closed = true;
      IntStream.range(0, Long.SIZE).forEach(this::stop);
    } finally {
      changing.unlock();
    }
  }

  private void forget(String office, ManifestFolder files) {
    String name = files.path().getFileName().toString();
    long digest = HexFormat.fromHexDigitsToLong(name.substring(name.lastIndexOf('-') + 1));
    Plan plan = plans.held(digest).orElse(null);
    if (plan == null) {
      files.clear();
      return;
    }
    try (OwnerHeap.Share share = heap.share()) {
      new CellState(plan, files, Long.MAX_VALUE, share, node.rules().count()).erase(office);
      try (Inbox inbox = new Inbox(node.disk(), files.path())) {
        inbox.erase(office);
      }
    } catch (NearjoinException e) {
      // A full disk, a small heap or damage must not keep the record there, and all of it can be
      // recomputed.
      files.clear();
    }
  }

  private boolean assign(Assignment assignment, String leader) throws InterruptedException {
    fence.admit(assignment.newestRun(), assignment.baseRun());
    Plan plan = plans.get(assignment.planDigest(), leader, leader);
    changing.lockInterruptibly();
    try {
      epochs.admit(plan.digest(), assignment.cell(), assignment.epoch());
      turnTo(plan);
      CellWorker worker = workers.get(assignment.cell());
      if (worker != null) {
        return worker.assign(assignment);
      } else if (assignment.amends() == 0) {
        Path folder = node.folder().resolve(folderOf(plan.digest(), assignment.cell()));
        Commits commits = copies.head(assignment.cell(), plan);
        workers.put(
            assignment.cell(),
            new CellWorker(node, plan, folder, cores, heap, commits, assignment));
      }
      return assignment.amends() == 0;
    } finally {
      changing.unlock();
    }
  }

  /** It answers even while an erasure is under way, and obeys when the orders come again. */
  private CopyReport obey(CopyOrders orders, String leader) throws InterruptedException {
    fence.admit(orders.newestRun(), orders.baseRun());
    String self = node.transport().self();
    boolean named =
        orders.cells().stream()
            .anyMatch(it -> it.head().equals(self) || it.standbys().containsKey(self));
    Optional<Plan> plan =
        named ? Optional.of(plans.get(orders.planDigest(), leader, leader)) : Optional.empty();
    if (changing.tryLock(node.ticks(1).toNanos() / 2, TimeUnit.NANOSECONDS)) {
      try {
        plan.ifPresent(this::turnTo);
        for (int cell = 0; cell < orders.cells().size(); cell++) {
          CopyOrders.Cell hubs = orders.cells().get(cell);
          if (epochs.advance(orders.planDigest(), cell, hubs.epoch())
              && orders.planDigest() == planDigest
              && !closed) {
            obey(cell, hubs, plan);
          }
        }
      } finally {
        changing.unlock();
      }
    }
    return copies.report(orders, epochs);
  }

  private void obey(int cell, CopyOrders.Cell hubs, Optional<Plan> plan) {
    String self = node.transport().self();
    if (hubs.head().equals(self)) {
      copies.send(cell, hubs);
    } else if (hubs.standbys().containsKey(self)) {
      stopWorker(cell);
      ManifestFolder files = filesOf(planDigest, cell);
      copies.standBy(cell, plan.orElseThrow(), hubs.epoch(), CellState.filesIn(files));
    } else {
      stop(cell);
    }
  }

  private void turnTo(Plan plan) {
    if (closed) {
      throw new NearjoinException(ErrorCode.NOT_READY, "The node is stopping.");
    } else if (planDigest != plan.digest()) {
      keepOnly(plan.digest(), _ -> true);
    }
  }

  /** The cell's files stay, and nothing uses them any more. */
  private void stop(int cell) {
    stopWorker(cell);
    copies.stop(cell);
  }

  private void stopWorker(int cell) {
    Optional.ofNullable(workers.remove(cell)).ifPresent(CellWorker::close);
  }

  private byte[] poll(Poll poll) throws InterruptedException {
    CellWorker worker = workers.get(poll.cell());
    if (worker == null) {
      throw new NearjoinException(
          ErrorCode.STATE_LOST, "It has restarted, and awaits its assignment.");
    }
    return worker.answer(poll).encode(poll.version());
  }

  private void keepOnly(long digest, IntPredicate owned) {
    IntStream.range(0, Long.SIZE)
        .filter(cell -> digest != planDigest || !owned.test(cell))
        .forEach(this::stop);
    planDigest = digest;
    Set<String> kept =
        IntStream.range(0, Long.SIZE)
            .filter(owned)
            .mapToObj(cell -> folderOf(digest, cell))
            .collect(Collectors.toSet());
    try {
      Folders.sweep(node.folder(), name -> name.startsWith(PREFIX) && !kept.contains(name));
    } catch (IOException e) {
      throw Parallel.explain(e);
    }
  }

  private static String folderOf(long planDigest, int cell) {
    return PREFIX + cell + "-" + HexFormat.of().toHexDigits(planDigest);
  }
}
