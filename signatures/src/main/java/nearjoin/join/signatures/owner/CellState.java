package nearjoin.join.signatures.owner;

import com.carrotsearch.hppc.LongArrayList;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.FileFormat;
import nearjoin.join.signatures.cell.JoinOutput;
import nearjoin.join.signatures.cell.storage.CommittedFile;
import nearjoin.join.signatures.cell.storage.IndexCache;
import nearjoin.join.signatures.messages.Assignment;
import nearjoin.join.signatures.messages.Batch;
import nearjoin.join.signatures.messages.CellProgress;
import nearjoin.join.signatures.messages.Resent;
import nearjoin.join.signatures.messages.SliceReport;
import nearjoin.join.signatures.owner.legacy.UnsegmentedCell;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.runtime.Blob;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.join.signatures.slices.head.Catalog;
import nearjoin.join.signatures.standby.Committed;
import nearjoin.join.signatures.verify.PairVerifier;

/**
 * All that an owner knows of its cell. One manifest covers it, so signatures can never outlive the
 * candidates that they gave. For one thread.
 */
final class CellState {
  /** Version 3 has segments and slices. */
  private static final FileFormat MANIFEST = new FileFormat("join manifest", 3);

  /**
   * A smaller cell is sent again after a power cut, for less than syncing it would cost. Of a
   * larger one all steps are synced, since the loss of any costs the whole cell.
   */
  private static final int SYNCED_FROM_BYTES = 1 << 20;

  /** An inline blob is also in the manifest while that is written, and in its copy. */
  private static final int INLINE_COPIES = 3;

  /** A rank of a candidate's end, as it is read and as it is put in order, in growing lists. */
  private static final int ADMITTED_RANK_BYTES = 10;

  final Sources sources = new Sources();
  final List<Step> steps = new ArrayList<>();
  final CrowdGroups clusters = new CrowdGroups();
  final FindingsLog findings;
  final PairVerifier verifier;

  /** Empty unless the cell {@link #isSliced is sliced}. */
  final Catalog catalog;

  private final Plan plan;
  private final ManifestFolder files;
  private final OwnerHeap.Share heap;
  private final IndexCache indexes;
  private final Backlog backlog;
  private final DeferredPairs deferred;
  private long baseRun;
  private long firstOpenRun;
  private long candidates;
  private long crowded;
  private Resent resent = Resent.NONE;
  private long reportBytes;
  private boolean hasManifest;
  private boolean sliced;

  /** Goes on from the manifest, unless that is of a later base than the leader's. */
  CellState(
      Plan plan, ManifestFolder folder, long leadersBaseRun, OwnerHeap.Share heap, int rules) {
    this.plan = plan;
    this.heap = heap;
    files = filesIn(folder);
    indexes = new IndexCache(() -> heap.indexBytes(rules));
    backlog = new Backlog(files);
    deferred = new DeferredPairs(files, plan.settings().threshold());
    findings = new FindingsLog(files);
    verifier = new PairVerifier(plan.settings().threshold(), findings::add);
    // The heap may be smaller than the one that wrote it.
    heap.hold(INLINE_COPIES * files.manifestBytes());
    Optional<ByteReader> present = files.read();
    ByteReader saved = present.or(() -> folder.read().map(this::upgrade)).orElse(null);
    baseRun = saved == null ? 0 : saved.number();
    if (saved == null || baseRun > leadersBaseRun) {
      files.clear();
      saved = null;
      baseRun = 0;
    }
    hasManifest = saved != null && present.isPresent();
    heap.hold(saved == null ? 0 : saved.number());
    for (int step = 0; step < plan.steps(); step++) {
      steps.add(new Step(files.path(), plan, step, heap, indexes, saved));
    }
    sliced = saved != null && saved.flag();
    catalog = saved != null && sliced ? Catalog.read(saved) : new Catalog();
    if (saved != null) {
      read(saved);
    }
  }

  static ManifestFolder filesIn(ManifestFolder folder) {
    return folder.withManifest(MANIFEST);
  }

  /** Whether the assignment has a use for the batches of this lineage, or may come to have one. */
  static boolean isWanted(String office, long lineage, Assignment assignment) {
    Assignment.Owed owed = assignment.offices().get(office);
    return owed != null && (owed.lineage() == 0 || owed.lineage() == lineage);
  }

  /** False until the first commit, if it began from nothing or from an earlier release's files. */
  boolean hasManifest() {
    return hasManifest;
  }

  long baseRun() {
    return baseRun;
  }

  /** Whether its step-0 signatures lie on slices: see {@link CellSlices}. */
  boolean isSliced() {
    return sliced;
  }

  /** The catalog now has every row. */
  void markSliced() {
    sliced = true;
  }

  long signatures() {
    return sliced ? catalog.liveRows() : steps.getFirst().table.count();
  }

  /** Those of step 0 that no join has seen. */
  long newSignatures() {
    return sliced ? catalog.newRows() : steps.getFirst().table.newCount();
  }

  /** False for a signature that the base run had. */
  boolean isOpen(long id) {
    return sources.bornIn(id) > baseRun;
  }

  /** Takes note of a newly published run, and of offices that have retired or begun again. */
  void follow(Assignment assignment) {
    firstOpenRun = assignment.firstOpenRun();
    boolean rebases = assignment.baseRun() > baseRun;
    if (rebases) {
      baseRun = assignment.baseRun();
      Optional<List<long[]>> published = findings.groupsUpTo(assignment.publishedFindings());
      resent = Resent.since(published.isEmpty());
      published.ifPresentOrElse(
          groups -> clusters.publish(groups, id -> sources.bornIn(id) <= baseRun),
          clusters::forgetPublished);
      candidates = 0;
      crowded = 0;
    }
    List<Source> outdated =
        sources.all().stream().filter(it -> !isWanted(it.office, it.lineage, assignment)).toList();
    outdated.forEach(sources::remove);
    if (rebases || !outdated.isEmpty()) {
      purge(outdated);
    }
  }

  /** Takes a batch that follows the source's chain, with the signatures that were born in it. */
  void add(Source source, Batch batch, SignatureList born) {
    if (born.count() > 0) {
      long first = source.nextId();
      steps.getFirst().table.add(LongStream.range(first, first + born.count()).toArray(), born);
      noteBirths(source, batch, born.count());
    }
    noteDeaths(source, batch);
  }

  /** The batch's signatures have been stored under the source's next ids. */
  void noteBirths(Source source, Batch batch, int count) {
    source.append(count, batch.run());
    steps.getFirst().noteNew(batch.run());
    resent = batch.run() <= baseRun ? resent.and(source.office, count) : resent;
  }

  void noteCrowded(long[] ids) {
    steps.getFirst().noteCrowded(ids);
    crowded += ids.length;
  }

  void noteDeaths(Source source, Batch batch) {
    source.wholeRuns.forgetFrom(batch.run());
    for (long place : batch.died()) {
      sources.noteDeath(SignatureId.of(source.number, place), batch.run());
    }
  }

  /** Tells the node's heap what the cell holds now, and throws if that is too much. */
  void requireRoom() {
    requireRoomFor(0);
  }

  void requireRoomForDeaths(long more) {
    requireRoomFor(more * Sources.DEATH_BYTES);
  }

  /** The findings, as they are encoded for the leader, take so much heap. */
  void requireRoomForReport(long bytes) {
    reportBytes = bytes;
    requireRoom();
  }

  /** Drops all that rests on sources that were removed, or on signatures dead by the base run. */
  void purge(List<Source> removed) {
    long[] dead = sources.takeDeadBy(baseRun);
    LongPredicate gone = id -> sources.isOfRemovedSource(id) || Arrays.binarySearch(dead, id) >= 0;
    for (Step step : steps) {
      removed.forEach(source -> step.table.removeOffice(source.number));
      step.table.remove(dead);
      step.crowded.review();
    }
    if (sliced) {
      removed.forEach(source -> catalog.removeSource(source.number));
      catalog.noteDead(dead);
      steps.getFirst().table.addTombstones(dead);
    }
    verifier.drop(gone, baseRun);
    deferred.drop(gone, baseRun);
    clusters.restart(gone);
    findings.restart(it -> it.run() > baseRun && !gone.test(it.idA()) && !gone.test(it.idB()));
  }

  /** Their offices' chains are then fetched from the start. */
  void drop(List<Source> removed) {
    removed.forEach(sources::remove);
    purge(removed);
  }

  /** Drops all that an office has sent, and leaves none of it in the files. */
  void erase(String office) {
    drop(sources.of(office).stream().toList());
    steps.forEach(step -> step.table.compact());
    commit();
  }

  boolean hasNew() {
    return steps.stream().anyMatch(Step::hasNew);
  }

  /**
   * Two signatures that the base run had are not joined with each other, as when a cell is rebuilt:
   * see {@link #firstRunOf}. Later steps join all that they have, since a crowd's size decides its
   * way. In a sliced cell, step 0 must have been joined.
   *
   * @param pairsPerPart how many candidates verification takes in at once
   */
  void join(int pairsPerPart, DoubleConsumer progress) throws InterruptedException {
    LongArrayList members = new LongArrayList();
    for (Step step : steps) {
      boolean isFirst = step.equals(steps.getFirst());
      Consumer<JoinOutput> output =
          some -> {
            candidates += backlog.add(some.pairs(), pairsPerPart, this::firstRunOf);
            crowded += isFirst ? some.newlyCrowded().length : 0;
            if (step.equals(steps.getLast())) {
              members.add(some.newlyCrowded());
              requireRoomFor(members.size() * CrowdGroups.MEMBER_BYTES);
            }
          };
      if (step.hasNew()) {
        requireRoom();
        step.join(id -> !isFirst || isOpen(id), output, progress);
      }
    }
    if (!members.isEmpty()) {
      clusters.connect(steps.getLast().table, members.toArray(), heap.searchBytes());
    }
  }

  /**
   * Moves candidates into verification while it has room, and makes room by deferring those that
   * wait for offices that are away. Returns whether any have moved.
   */
  boolean admitCandidates(IntPredicate isAway) {
    boolean any = verifier.isFullOfTokens() && verifier.setAside(isAway, deferred::add);
    for (; waitingForRoom(isAway) > 0 && makeRoom(isAway); any = true) {
      deferred.take(isAway).ifPresentOrElse(verifier::read, this::admitFromBacklog);
    }
    return any;
  }

  private long waitingForRoom(IntPredicate isAway) {
    return backlog.size() + deferred.size(isAway.negate());
  }

  private boolean makeRoom(IntPredicate isAway) {
    return verifier.hasRoom()
        || (!verifier.canMove(isAway) && verifier.setAside(isAway, deferred::add));
  }

  private void admitFromBacklog() {
    long[] pairs = backlog.take();
    for (int step = steps.size() - 1; step >= 0; step--) {
      pairs = admit(pairs, step);
    }
  }

  /** Admits the pairs whose ends both have a signature of this step, and returns the others. */
  private long[] admit(long[] pairs, int step) {
    int[] lengths = steps.get(step).table.roughLengths(pairs);
    long mostRanks = heap.partBytes() / ADMITTED_RANK_BYTES;
    LongArrayList ids = new LongArrayList();
    LongArrayList others = new LongArrayList();
    long ranks = 0;
    for (int i = 0; i < pairs.length; i += 2) {
      if (lengths[i] == 0 || lengths[i + 1] == 0) {
        others.add(pairs[i], pairs[i + 1]);
      } else if (firstRunOf(pairs[i], pairs[i + 1]) != 0) {
        ids.add(pairs[i], pairs[i + 1]);
        ranks += lengths[i] + lengths[i + 1];
      }
      if (ranks > mostRanks || i + 2 == pairs.length) {
        verify(ids.toArray(), step);
        ids.clear();
        ranks = 0;
      }
    }
    return others.toArray();
  }

  private void verify(long[] pairs, int step) {
    SignatureList signatures = steps.get(step).table.get(pairs);
    SignatureList two = new SignatureList();
    for (int i = 0; i < pairs.length; i += 2) {
      two.clear();
      two.add(signatures, i);
      two.add(signatures, i + 1);
      long run = firstRunOf(pairs[i], pairs[i + 1]);
      if (sources.areUnderOneOrder(pairs[i], pairs[i + 1])) {
        verifier.add(pairs[i], pairs[i + 1], two, step, run);
      } else {
        verifier.addBySizes(pairs[i], pairs[i + 1], two.size(0), two.size(1), run);
      }
    }
  }

  boolean hasQuestionsFor(Source source) {
    return steps.stream().anyMatch(step -> step.crowded.awaits(source.number))
        || verifier.awaits(source.number)
        || hasDeferredFor(source);
  }

  boolean hasDeferredFor(Source source) {
    return deferred.size(office -> office == source.number) > 0;
  }

  /**
   * The first run in which a pair of the batches received so far may be alive and not yet found.
   */
  long firstUndecidedRun() {
    long first =
        Math.min(Math.min(backlog.firstRun(), deferred.firstRun()), verifier.firstUndecidedRun());
    return steps.stream().mapToLong(Step::firstUndecidedRun).reduce(first, Math::min);
  }

  long undecided() {
    return verifier.undecided() + backlog.size() + deferred.size(_ -> true);
  }

  CellProgress.Counts counts(IntPredicate isAway, SliceReport slices) {
    long unasked = verifier.isFullOfTokens() ? verifier.undecided() : 0;
    return new CellProgress.Counts(
        signatures(), candidates, crowded, waitingForRoom(isAway) + unasked, resent, slices);
  }

  Committed commit() {
    ManifestFolder.Written manifest = files.commit(this::write, blobs());
    hasManifest = true;
    steps.forEach(step -> step.table.prune());
    return new Committed(manifest, baseRun, signatures(), committedFiles());
  }

  /** A standby gets these and no others, so all that the manifest needs must be among them. */
  private List<CommittedFile> committedFiles() {
    return Stream.of(
            steps.getFirst().table.files().map(file -> sliced ? file.asPlainBytes() : file),
            steps.stream()
                .skip(1)
                .flatMap(step -> step.table.files())
                .map(CommittedFile::asPlainBytes),
            blobs()
                .flatMap(blob -> files.pathOf(blob).stream())
                .distinct()
                .map(file -> new CommittedFile(file, file.toFile().length(), false)))
        .flatMap(some -> some)
        .toList();
  }

  private Stream<Blob> blobs() {
    return Stream.of(backlog.blobs(), deferred.blobs(), findings.blobs()).flatMap(blobs -> blobs);
  }

  private void requireRoomFor(long moreBytes) {
    heap.noteAdapting(indexes.heapBytes() + verifier.heapBytes());
    heap.hold(fixedBytes() + reportBytes + moreBytes);
  }

  /** The heap of all that neither lies on disk nor shrinks with its room. */
  private long fixedBytes() {
    return sources.heapBytes()
        + catalog.heapBytes()
        + clusters.heapBytes()
        + findings.heapBytes()
        + steps.stream().mapToLong(step -> step.table.heapBytes()).sum()
        + INLINE_COPIES * blobs().mapToLong(Blob::heapBytes).sum();
  }

  private ByteReader upgrade(ByteReader old) {
    List<Path> folders =
        IntStream.range(0, plan.steps()).mapToObj(it -> Step.folderOf(files.path(), it)).toList();
    return UnsegmentedCell.upgrade(old, folders, heap.segmentRows());
  }

  /**
   * The first run in which both are alive, or 0 if that is no open run. Two that were born by the
   * base run and are still alive were alive in it, so its result has their pair.
   */
  long firstRunOf(long a, long b) {
    long born = Math.max(sources.bornIn(a), sources.bornIn(b));
    long died = Math.min(sources.diedIn(a), sources.diedIn(b));
    return born > baseRun && died > Math.max(born, firstOpenRun) ? born : 0;
  }

  private void write(ByteWriter out) {
    out.number(baseRun).number(fixedBytes() + verifier.heapBytes());
    steps.forEach(step -> step.write(out));
    if (sliced || steps.getFirst().table.diskBytes() >= SYNCED_FROM_BYTES) {
      steps.forEach(step -> step.table.sync());
    }
    out.flag(sliced);
    if (sliced) {
      catalog.write(out);
    }
    ByteWriter orders = new ByteWriter();
    sources.writeOrders(orders);
    resent.write(out.bytes(orders.toBytes()));
    out.number(candidates).number(crowded);
    sources.write(out);
    backlog.write(out);
    verifier.write(out);
    clusters.write(out);
    findings.write(out);
    deferred.write(out);
  }

  /** Reads as much of what {@link #write} wrote as a check needs, and touches no other file. */
  static CommittedRows rowsIn(Path folder, ByteReader in) {
    ManifestStart start = ManifestStart.read(in);
    start.sources().readDeaths(in);
    start.sources().readOrders(start.orders());
    return new CommittedRows(
        folder, start.checkpoints(), start.catalog().map(Catalog::names), start.sources());
  }

  private void read(ByteReader in) {
    ByteReader orders = new ByteReader(in.bytes());
    resent = Resent.read(in);
    candidates = in.number();
    crowded = in.number();
    sources.read(in);
    sources.readOrders(orders);
    backlog.read(in);
    verifier.read(in);
    clusters.read(in);
    findings.read(in);
    deferred.read(in);
  }
}
