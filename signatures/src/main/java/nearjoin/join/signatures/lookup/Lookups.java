package nearjoin.join.signatures.lookup;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.RecordChecks;
import nearjoin.join.signatures.leader.LoggedRule;
import nearjoin.join.signatures.lookup.index.IndexRoom;
import nearjoin.join.signatures.office.SignedRecords;
import nearjoin.join.signatures.owner.OwnerHeap;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.slices.hub.SliceFiles;
import nearjoin.net.transport.Route;
import nearjoin.records.store.Snapshots;
import nearjoin.records.tokens.MatchSettings;

/** A node's whole part in checks. Until the first, it has no thread, file or index. */
public final class Lookups implements AutoCloseable {
  private interface Handler {
    byte[] answer(String caller, ByteReader request) throws InterruptedException;
  }

  private final SignatureContext node;
  private final RecordChecks.Context cluster;
  private final List<SlotFiles> slots;
  private final IndexRoom room;
  private final ProbeRoom probes;
  private final BriefCalls calls;

  /** Its own, since a join fills the other pool for minutes. */
  private final ComputePool cores = new ComputePool();

  private final KnownBasis bases;
  private final OpenDrafts drafts = new OpenDrafts();
  private final Asker asker;

  /** An index that is cleared stays here, so that none that a probe still holds goes unseen. */
  private final Map<CellName, CellIndex> cells = new ConcurrentHashMap<>();

  private final Map<CellName, SliceIndex> slices = new ConcurrentHashMap<>();
  private volatile Frontier lastFrontier = Frontier.of(0);
  private volatile boolean closed;

  /** Registers the node's routes. */
  public Lookups(
      SignatureContext node, RecordChecks.Context cluster, List<SlotFiles> slots, OwnerHeap heap) {
    this.node = node;
    this.cluster = cluster;
    this.slots = slots;
    room =
        new IndexRoom(
            node.disk(),
            node.folder(),
            () -> roomIn(heap),
            new ReentrantLock(true),
            new IndexHeap(heap)::add);
    probes = new ProbeRoom(room.heapBytes());
    calls = new BriefCalls(node);
    bases = new KnownBasis(node, cluster, calls);
    asker = new Asker(node, cluster, slots, calls, cores, bases, drafts);
    serve(LookupRoutes.BASIS, new BasisService(cluster, calls)::answer);
    serve(LookupRoutes.PROBE, (caller, in) -> answer(caller, Probe.read(in)).encode());
    serve(
        LookupRoutes.VERIFY,
        (_, in) -> in.flag() ? score(ScoreRequest.read(in)) : drafts.answer(in));
    serve(LookupRoutes.FRONTIER, (_, in) -> drafts.frontier(in));
    serve(LookupRoutes.SLICE, (_, in) -> searchSlice(CellName.read(in), in));
  }

  public RecordChecks checks() {
    return asker;
  }

  /** Drops every index, once the builds under way have ended. The next check builds them again. */
  public void clear() {
    asker.clear();
    clearIndexes();
  }

  private void clearIndexes() {
    cells.values().forEach(CellIndex::clear);
    slices.values().forEach(SliceIndex::clear);
  }

  /** Drops the indexes of the cells and slices that this node has given up. */
  public void clearUnused() {
    cells.values().stream().filter(it -> !it.hasFiles()).forEach(CellIndex::clear);
    slices.values().stream().filter(it -> !it.hasFiles()).forEach(SliceIndex::clear);
  }

  @Override
  public void close() {
    closed = true;
    clear();
    cores.close();
  }

  /** An empty request asks only whether the node is there. */
  private void serve(Route route, Handler handler) {
    node.transport()
        .serve(
            route,
            (caller, request) -> {
              if (closed) {
                throw new NearjoinException(ErrorCode.NOT_READY, "The node is stopping.");
              }
              try {
                return request.length == 0
                    ? request
                    : handler.answer(caller, LookupRoutes.reader(request));
              } catch (InternalError | NearjoinException e) {
                // A mapped page cannot be read. The next check builds the indexes on other pages.
                if (e instanceof InternalError || e.getCause() instanceof InternalError) {
                  clearIndexes();
                }
                throw e;
              }
            });
  }

  private CellAnswer answer(String caller, Probe probe) throws InterruptedException {
    CellIndex index = cells.computeIfAbsent(probe.cell(), this::indexOf);
    long newestRun = bases.newestRun();
    Frontier frontier = frontierOf(caller, probe);
    try (ProbeRoom.Share share = probes.enter()) {
      CellIndex.Candidates candidates = index.search(probe, frontier);
      share.endSearch(Verification.heapFor(candidates.found().ids().length));
      return new Verification(calls, caller, probe, frontier)
          .answerFrom(index, candidates, newestRun);
    }
  }

  /** It may name hundreds of offices, and all askers have the same one for most of a day. */
  private Frontier frontierOf(String asker, Probe probe) throws InterruptedException {
    if (probe.frontier() == 0) {
      return Frontier.of(probe.run());
    }
    Frontier known = lastFrontier;
    if (known.digest() != probe.frontier()) {
      known = OpenDrafts.fetchFrontier(calls, asker, probe.ticket());
      lastFrontier = known;
    }
    return known;
  }

  private CellIndex indexOf(CellName cell) {
    return new CellIndex(
        slots.get(cell.slot()).owner().filesOf(cell.planDigest(), cell.cell()),
        room,
        cores,
        segments -> new SliceSearch(cell, segments, calls, cluster));
  }

  private byte[] searchSlice(CellName cell, ByteReader request) throws InterruptedException {
    SliceFiles files = slots.get(cell.slot()).slices().filesOf(cell.planDigest(), cell.cell());
    return SliceSearch.answer(
        request,
        files,
        () -> slices.computeIfAbsent(cell, _ -> new SliceIndex(files, room, cores)));
  }

  private byte[] score(ScoreRequest request) throws InterruptedException {
    MatchSettings rule = settingsOf(request);
    SignedRecords records = slots.get(request.cell().slot()).office();
    Snapshots store = new SurvivingHistory(node.snapshots(), cluster);
    List<Scored> partners =
        cores.compute(() -> records.read(request.wanted(), store, request.draft().scorer(rule)));
    ByteWriter out = new ByteWriter();
    return out.list(partners, it -> it.write(out)).toBytes();
  }

  /** An office's files have no map, and a leader's no plan. The voters have both. */
  private MatchSettings settingsOf(ScoreRequest request) throws InterruptedException {
    long digest = request.cell().planDigest();
    Optional<Plan> held =
        slots
            .get(request.cell().slot())
            .plans()
            .held(digest)
            .filter(it -> !it.settings().readsRoles());
    if (held.isPresent()) {
      return held.get().settings();
    }
    Optional<Plan> known = planIn(bases.get().basis(), request);
    return (known.isPresent() ? known : planIn(bases.refresh().basis(), request))
        .orElseThrow(
            () -> new NearjoinException(ErrorCode.NOT_READY, "It has heard of a later run."))
        .settings();
  }

  private static Optional<Plan> planIn(Basis basis, ScoreRequest request) {
    return basis.rules().stream()
        .flatMap(rule -> rule.logged().stream())
        .map(LoggedRule::plan)
        .filter(
            plan -> basis.run() == request.run() && plan.digest() == request.cell().planDigest())
        .findAny();
  }

  private static long roomIn(OwnerHeap heap) {
    try (OwnerHeap.Share share = heap.share()) {
      return share.partBytes();
    }
  }
}
