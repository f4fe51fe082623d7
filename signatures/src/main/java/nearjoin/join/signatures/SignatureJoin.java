package nearjoin.join.signatures;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.join.CopyStatus;
import nearjoin.join.HubContext;
import nearjoin.join.Join;
import nearjoin.join.OpenRuns;
import nearjoin.join.RecordChecks;
import nearjoin.join.RunControl;
import nearjoin.join.signatures.leader.Leader;
import nearjoin.join.signatures.lookup.Lookups;
import nearjoin.join.signatures.messages.Holdings;
import nearjoin.join.signatures.owner.OwnerHeap;
import nearjoin.join.signatures.runtime.LeaderFence;
import nearjoin.join.signatures.runtime.ReachProbe;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.runtime.SlotMultiplexer;
import nearjoin.join.signatures.slices.hub.DiskClaims;
import nearjoin.join.signatures.standby.CopyRoom;
import nearjoin.records.tokens.Rule;

/**
 * A node's whole part in the protocol: always as an office, and on request as owner or leader. The
 * protocol runs once for each rule, in a {@link Slot}.
 */
public final class SignatureJoin implements Join, AutoCloseable {
  private final ComputePool cores = new ComputePool();
  private final SlotMultiplexer transports;
  private final CopyRoom room;
  private final List<Slot> slots;
  private final Leader leader;
  private final SignatureContext node;
  private final OwnerHeap heap;
  private volatile Optional<Lookups> lookups = Optional.empty();
  private volatile Optional<CopyWatch> watch = Optional.empty();

  /**
   * Registers the node's routes.
   *
   * @param onPrepare runs whenever a leader tells this node what to keep for a run
   */
  public SignatureJoin(SignatureContext node, OwnerHeap heap, Runnable onPrepare) {
    this.node = node;
    this.heap = heap;
    transports = new SlotMultiplexer(node);
    room = new CopyRoom(node);
    LeaderFence fence = new LeaderFence(node);
    Consumer<Holdings> follow =
        request -> {
          fence.admit(request.newestRun(), 0);
          node.rules().set(request.liveSlots());
          keepOnly(request.liveSlots());
          lookups.ifPresent(Lookups::clearUnused);
          onPrepare.run();
        };
    DiskClaims claims = new DiskClaims();
    slots =
        IntStream.range(0, Rule.MOST)
            .mapToObj(
                number -> new Slot(number, node, transports, cores, heap, room, claims, follow))
            .toList();
    leader = new Leader(slots.stream().map(slot -> slot.leading).toList(), cores);
    slots.forEach(Slot::serve);
  }

  @Override
  public Completed run(OpenRuns runs, RunControl control) throws InterruptedException {
    return leader.run(runs);
  }

  @Override
  public void forget(String erasedAt) throws IOException, InterruptedException {
    for (Slot slot : slots) {
      slot.forget(erasedAt);
    }
    // Only now can no index be built from the files as they were.
    lookups.ifPresent(Lookups::clear);
    leader.forgetAccounts();
  }

  @Override
  public long promotionMark() {
    return room.promotionMark();
  }

  @Override
  public void notePublished(long run) {
    leader.notePublished(run);
  }

  @Override
  public void resign() {
    leader.resign();
  }

  @Override
  public RecordChecks serveChecks(RecordChecks.Context cluster) {
    Lookups served = new Lookups(node, cluster, slots.stream().map(Slot::files).toList(), heap);
    lookups = Optional.of(served);
    return served.checks();
  }

  @Override
  public Set<String> reachingMore(List<String> peers, List<String> offices)
      throws InterruptedException {
    return ReachProbe.reachingMore(node, peers, offices);
  }

  @Override
  public void watchCopies(HubContext cluster) {
    watch =
        Optional.of(new CopyWatch(node, cluster, slots.stream().map(it -> it.cellCopies).toList()));
  }

  @Override
  public CopyStatus copies() {
    Optional<List<String>> between = watch.flatMap(CopyWatch::warnings);
    CopyStatus own = slots.stream().map(Slot::copies).reduce(CopyStatus.NONE, CopyStatus::plus);
    return new CopyStatus(own.held(), own.bytes(), between.orElse(own.lacking()), own.hasSlice());
  }

  @Override
  public void close() {
    watch.ifPresent(CopyWatch::close);
    lookups.ifPresent(Lookups::close);
    transports.close();
    slots.forEach(Slot::close);
    room.close();
    cores.close();
  }

  private void keepOnly(long liveSlots) {
    slots.stream()
        .filter(slot -> (liveSlots >>> slot.leading.number() & 1) == 0)
        .forEach(Slot::clear);
  }
}
