package nearjoin.join.signatures.owner;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.join.signatures.coding.BatchCode;
import nearjoin.join.signatures.messages.Assignment;
import nearjoin.join.signatures.messages.Batch;
import nearjoin.join.signatures.messages.BatchPage;
import nearjoin.join.signatures.messages.BatchRequest;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;

/** Fetches offices' batches, and adds them to a cell. Fetching goes on while the cell is joined. */
final class BatchIntake {
  /**
   * Pages that wait for the cell's thread may take an eighth of the heap, under all rules together.
   */
  private static final int MOST_WAITING_BYTES =
      (int) Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 8);

  /**
   * Batches are decoded side by side, one of so many parts of the room at a time. They grow about
   * fourfold.
   */
  private static final int PARTS_OF_THE_ROOM = 8;

  private record Received(String office, long lineage, long from, BatchPage page, int bytes) {}

  private record Due(Source source, Batch batch) {}

  private final SignatureContext node;
  private final Plan plan;
  private final int cell;
  private final int roomBytes;
  private final Semaphore room;
  private final Queue<Received> received = new ConcurrentLinkedQueue<>();

  BatchIntake(SignatureContext node, Plan plan, int cell) {
    this.node = node;
    this.plan = plan;
    this.cell = cell;
    roomBytes = MOST_WAITING_BYTES / node.rules().count();
    room = new Semaphore(roomBytes, true);
  }

  /** On a thread of its own. */
  long fetch(String office, long lineage, long from, long to, Runnable onPage)
      throws InterruptedException {
    for (long head = from; head != to; ) {
      byte[] message =
          node.call(office, SignatureRoutes.BATCHES, new BatchRequest(cell, head, to).encode());
      BatchPage page = BatchPage.decode(message);
      long next = page.headAfter(head);
      if (next == head) {
        throw ByteReader.malformed("a chain that stops short of what its office owes");
      }
      int bytes = Math.min(message.length, roomBytes);
      room.acquire(bytes);
      received.add(new Received(office, lineage, head, page, bytes));
      onPage.run();
      head = next;
    }
    return to;
  }

  /** Adds all that has arrived, and returns whether there was anything. */
  boolean addTo(CellState state, Assignment assignment, ComputePool cores)
      throws InterruptedException {
    List<Source> replaced = new ArrayList<>();
    List<Due> due = new ArrayList<>();
    boolean any = false;
    boolean lateDeaths = false;
    for (int bytes = 0; !received.isEmpty(); any = true) {
      Received next = received.remove();
      accept(next, state, assignment, replaced)
          .ifPresent(
              source ->
                  next.page().batches().forEach(it -> due.add(new Due(source, Batch.decode(it)))));
      bytes += next.bytes();
      if (bytes >= roomBytes / PARTS_OF_THE_ROOM || received.isEmpty()) {
        lateDeaths |= add(due, state, cores);
        room.release(bytes);
        due.clear();
        bytes = 0;
      }
    }
    if (lateDeaths || !replaced.isEmpty()) {
      state.purge(replaced);
    }
    return any;
  }

  /** Empty for a page that an abandoned call has left behind. */
  private static Optional<Source> accept(
      Received next, CellState state, Assignment assignment, List<Source> replaced) {
    Source source = state.sources.of(next.office()).orElse(null);
    Assignment.Owed owed =
        assignment.offices().getOrDefault(next.office(), Assignment.Owed.UNKNOWN);
    if (owed.lineage() != next.lineage() || next.from() != (source == null ? 0 : source.head)) {
      return Optional.empty();
    }
    if (source == null || next.page().restart() != 0) {
      Optional.ofNullable(source).ifPresent(replaced::add);
      source = state.sources.begin(next.office(), next.lineage());
    }
    source.head = next.page().headAfter(next.from());
    return Optional.of(source);
  }

  /** Returns whether a signature had died by the base run, as after a return with an old disk. */
  private boolean add(List<Due> due, CellState state, ComputePool cores)
      throws InterruptedException {
    List<SignatureList> born = cores.compute(() -> due.parallelStream().map(this::decode).toList());
    boolean lateDeaths = false;
    for (int i = 0; i < due.size(); i++) {
      Source source = due.get(i).source();
      Batch batch = due.get(i).batch();
      if (born.get(i).count() > 0) {
        state
            .steps
            .getFirst()
            .add(source.append(born.get(i).count(), batch.run()), born.get(i), batch.run());
      }
      for (long place : batch.died()) {
        state.sources.noteDeath(SignatureId.of(source.number, place), batch.run());
        lateDeaths |= batch.run() <= state.baseRun();
      }
    }
    return lateDeaths;
  }

  private SignatureList decode(Due due) {
    byte[] born = due.batch().born();
    // An office sizes its batches by its own heap, which may be far larger.
    long mostBytes = node.heap().spareBytes() / 2;
    return born.length == 0 ? new SignatureList() : BatchCode.decode(plan, born, mostBytes);
  }
}
