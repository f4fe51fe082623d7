package nearjoin.join.signatures.owner;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.error.NearjoinException;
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
  /**
   * Batches are decoded side by side, a group at a time. They grow about fivefold, in lists that
   * grow by halves.
   */
  private static final int ROOM_PER_GROUP = 14;

  private static final long MOST_GROUP_BYTES = 128 << 20;

  /** A batch that follows its source's chain. */
  record Due(Source source, byte[] batch) {}

  private interface Pages {
    byte[] after(long hash) throws InterruptedException;
  }

  private interface Taker {
    void take(List<Due> due) throws InterruptedException;
  }

  private final SignatureContext node;
  private final BatchDecoder decoder;
  private final int cell;
  private final Inbox inbox;
  private final EarlyPages early;
  private final OwnerHeap.Share heap;
  private final ComputePool cores;
  private final AtomicReference<@Nullable NearjoinException> inboxFailure = new AtomicReference<>();

  BatchIntake(
      SignatureContext node,
      Plan plan,
      int cell,
      Inbox inbox,
      EarlyPages early,
      OwnerHeap.Share heap,
      ComputePool cores) {
    this.node = node;
    decoder = new BatchDecoder(plan, heap);
    this.cell = cell;
    this.inbox = inbox;
    this.early = early;
    this.heap = heap;
    this.cores = cores;
  }

  /**
   * On a thread of its own. Returns how far it got.
   *
   * @param oneBatch whether it stops after one batch of signatures
   */
  long fetch(
      String office,
      long lineage,
      long from,
      long to,
      OptionalLong baseRun,
      boolean oneBatch,
      Runnable onPage)
      throws InterruptedException {
    Pages pages =
        after ->
            node.call(
                office,
                SignatureRoutes.BATCHES,
                new BatchRequest(cell, after, to, baseRun, oneBatch).encode());
    long head = from == 0 ? takeEarly(office, lineage, to, pages, onPage) : from;
    while (head != to && (head == from || !oneBatch) && inboxFailure.get() == null) {
      byte[] answer = pages.after(head);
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

  /** Adds one page at least. The state is then fit to be committed. */
  void addSome(CellState state, CellSlices slices, Assignment assignment)
      throws InterruptedException {
    if (state.isSliced()) {
      addSome(state, assignment, heap.partBytes(node.rules().count()), slices::add);
    } else {
      node.rules()
          .joinInTurn(
              () -> {
                long roomBytes = heap.workBytes();
                addSome(state, assignment, roomBytes, due -> decodeInto(state, due, roomBytes));
                return state;
              });
    }
  }

  /**
   * Each hash covers all before it. So early pages are of the stated chain if they end at its hash,
   * or if the office goes on from them towards it. Returns how far that gets, or 0.
   */
  private long takeEarly(String office, long lineage, long to, Pages pages, Runnable onPage)
      throws InterruptedException {
    EarlyPages.Fetch fetch = early.take(office).orElse(null);
    if (fetch == null) {
      return 0;
    }
    long reached;
    byte[] answer;
    try {
      reached = fetch.finish();
      if (reached != 0) {
        onPage.run();
      }
      answer = reached == to ? new BatchPage(0, List.of()).encode() : pages.after(reached);
    } catch (InterruptedException | NearjoinException e) {
      early.giveBack(fetch);
      throw e;
    }
    try {
      BatchPage next = BatchPage.decode(answer);
      boolean goesOn = next.restart() == 0;
      for (Inbox.Held held : goesOn ? fetch.pages() : List.<Inbox.Held>of()) {
        Inbox.Page page = held.page().orElse(null);
        if (page == null) {
          return 0;
        }
        put(new Inbox.Page(office, lineage, page.from(), page.answer()));
      }
      put(new Inbox.Page(office, lineage, goesOn ? reached : 0, answer));
      onPage.run();
      return next.headAfter(reached);
    } finally {
      fetch.drop();
    }
  }

  private void addSome(CellState state, Assignment assignment, long roomBytes, Taker taker)
      throws InterruptedException {
    long mostBytes = Math.min(roomBytes / ROOM_PER_GROUP, MOST_GROUP_BYTES);
    List<Source> replaced = new ArrayList<>();
    List<Due> due = new ArrayList<>();
    long bytes = 0;
    do {
      bytes += inbox.nextBytes();
      inbox.take().ifPresent(page -> due.addAll(accept(page, state, assignment, replaced)));
    } while (!inbox.isEmpty() && bytes + inbox.nextBytes() <= mostBytes);
    state.requireRoomForDeaths(due.stream().mapToLong(it -> Batch.deathsIn(it.batch())).sum());
    taker.take(due);
    // As after a return with an old disk.
    boolean lateDeaths =
        due.stream()
            .anyMatch(
                it -> Batch.deathsIn(it.batch()) > 0 && Batch.runOf(it.batch()) <= state.baseRun());
    if (lateDeaths || !replaced.isEmpty()) {
      state.purge(replaced);
    }
  }

  private void decodeInto(CellState state, List<Due> due, long roomBytes)
      throws InterruptedException {
    List<Optional<SignatureList>> together = decodeTogether(due, roomBytes);
    for (int i = 0; i < due.size(); i++) {
      Batch batch = Batch.decode(due.get(i).batch());
      SignatureList born =
          together.isEmpty()
              ? cores.compute(() -> decoder.decode(batch.born(), roomBytes))
              : together.get(i).orElseThrow();
      state.add(due.get(i).source(), batch, born);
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
    batches.batches().forEach(batch -> source.order = Batch.orderOf(batch));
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
                    .map(
                        it ->
                            decoder.decodeIfFits(
                                Batch.decode(it.batch()).born(),
                                (long) (growth * it.batch().length)))
                    .toList());
    return all.stream().allMatch(Optional::isPresent) ? all : List.of();
  }
}
