package nearjoin.join.signatures.owner;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.coding.BatchCode;
import nearjoin.join.signatures.messages.Assignment;
import nearjoin.join.signatures.messages.Batch;
import nearjoin.join.signatures.messages.BatchPage;
import nearjoin.join.signatures.messages.BatchRequest;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.signature.SignatureList;
import org.jspecify.annotations.Nullable;

/**
 * Fetches offices' batches into an {@link Inbox}, and adds them to a cell from there. Fetching goes
 * on while the cell is joined.
 */
final class BatchIntake {
  /** Signatures that are being decoded take up to so many times their final size. */
  private static final double DECODING_GROWTH = 1.7;

  /** Batches are decoded side by side, a group at a time. They grow about fivefold. */
  private static final int ROOM_PER_GROUP = 8;

  private static final long MOST_GROUP_BYTES = 128 << 20;

  private record Due(Source source, byte[] batch) {}

  private final SignatureContext node;
  private final Plan plan;
  private final int cell;
  private final Inbox inbox;
  private final OwnerHeap.Share heap;
  private final ComputePool cores;
  private final AtomicReference<@Nullable NearjoinException> inboxFailure = new AtomicReference<>();

  BatchIntake(
      SignatureContext node,
      Plan plan,
      int cell,
      Inbox inbox,
      OwnerHeap.Share heap,
      ComputePool cores) {
    this.node = node;
    this.plan = plan;
    this.cell = cell;
    this.inbox = inbox;
    this.heap = heap;
    this.cores = cores;
  }

  /** On a thread of its own. Returns how far it got. */
  long fetch(String office, long lineage, long from, long to, Runnable onPage)
      throws InterruptedException {
    long head = from;
    while (head != to && inboxFailure.get() == null) {
      byte[] answer =
          node.call(office, SignatureRoutes.BATCHES, new BatchRequest(cell, head, to).encode());
      long next = BatchPage.decode(answer).headAfter(head);
      if (next == head) {
        throw ByteReader.malformed("a chain that stops short of what its office owes");
      }
      put(new Inbox.Page(office, lineage, head, answer));
      onPage.run();
      head = next;
    }
    return head;
  }

  /** Throws if the inbox could not be written, which is the owner's failure and no office's. */
  boolean hasPages() {
    NearjoinException failure = inboxFailure.get();
    if (failure != null) {
      throw failure;
    }
    return !inbox.isEmpty();
  }

  /** Adds one page at least, in the work room. The state is then fit to be committed. */
  void addSome(CellState state, Assignment assignment) throws InterruptedException {
    long roomBytes = (long) (heap.workBytes() / DECODING_GROWTH);
    long mostBytes = Math.min(roomBytes / ROOM_PER_GROUP, MOST_GROUP_BYTES);
    List<Source> replaced = new ArrayList<>();
    List<Due> due = new ArrayList<>();
    long bytes = 0;
    do {
      bytes += inbox.nextBytes();
      inbox.take().ifPresent(page -> due.addAll(accept(page, state, assignment, replaced)));
    } while (!inbox.isEmpty() && bytes + inbox.nextBytes() <= mostBytes);
    state.requireRoomForDeaths(due.stream().mapToLong(it -> Batch.deathsIn(it.batch())).sum());
    List<Optional<SignatureList>> together = decodeTogether(due, roomBytes);
    boolean lateDeaths = false;
    for (int i = 0; i < due.size(); i++) {
      Batch batch = Batch.decode(due.get(i).batch());
      SignatureList born =
          together.isEmpty() ? decodeAlone(batch, roomBytes) : together.get(i).orElseThrow();
      state.add(due.get(i).source(), batch, born);
      // As after a return with an old disk.
      lateDeaths |= batch.died().length > 0 && batch.run() <= state.baseRun();
    }
    if (lateDeaths || !replaced.isEmpty()) {
      state.purge(replaced);
    }
  }

  private void put(Inbox.Page page) throws InterruptedException {
    try {
      inbox.put(page);
    } catch (NearjoinException e) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      inboxFailure.set(e);
    }
  }

  /** Nothing of a page that does not go on from the office's chain, such as an abandoned call's. */
  private static List<Due> accept(
      Inbox.Page page, CellState state, Assignment assignment, List<Source> replaced) {
    Source known = state.sources.of(page.office()).orElse(null);
    if (!CellState.isWanted(page.office(), page.lineage(), assignment)
        || page.from() != (known == null ? 0 : known.head)) {
      return List.of();
    }
    BatchPage batches = BatchPage.decode(page.answer());
    Source source;
    if (known == null || batches.restart() != 0) {
      Optional.ofNullable(known).ifPresent(replaced::add);
      source = state.sources.begin(page.office(), page.lineage());
    } else {
      source = known;
    }
    source.head = batches.headAfter(page.from());
    return batches.batches().stream().map(batch -> new Due(source, batch)).toList();
  }

  /** Each gets a share of the room by its coded size. Empty unless all of them fit theirs. */
  private List<Optional<SignatureList>> decodeTogether(List<Due> due, long roomBytes)
      throws InterruptedException {
    if (due.size() < 2) {
      return List.of();
    }
    double growth = roomBytes / due.stream().mapToDouble(it -> it.batch().length).sum();
    List<Optional<SignatureList>> all =
        cores.compute(
            () ->
                due.parallelStream()
                    .map(it -> decodeIfFits(it.batch(), (long) (growth * it.batch().length)))
                    .toList());
    return all.stream().allMatch(Optional::isPresent) ? all : List.of();
  }

  private Optional<SignatureList> decodeIfFits(byte[] batch, long roomBytes) {
    try {
      return Optional.of(decode(Batch.decode(batch), roomBytes));
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.OVER_LIMIT) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private SignatureList decodeAlone(Batch batch, long roomBytes) throws InterruptedException {
    return cores.compute(() -> decode(batch, roomBytes));
  }

  /** An office sizes its batches by its own heap, which may be far larger. */
  private SignatureList decode(Batch batch, long roomBytes) {
    BatchCode.Room room =
        (bytes, expectedBytes) -> {
          if (bytes > roomBytes) {
            throw heap.refusalOfWork(
                "a batch of signatures", (long) (DECODING_GROWTH * expectedBytes));
          }
        };
    return batch.born().length == 0
        ? new SignatureList()
        : BatchCode.decode(plan, batch.born(), room);
  }
}
