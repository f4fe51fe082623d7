package nearjoin.join.signatures.lookup;

import java.io.IOException;
import java.nio.file.Files;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import java.util.stream.Stream;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.cell.storage.Segment;
import nearjoin.join.signatures.lookup.index.Found;
import nearjoin.join.signatures.lookup.index.IdIndex;
import nearjoin.join.signatures.lookup.index.IndexRoom;
import nearjoin.join.signatures.lookup.index.Query;
import nearjoin.join.signatures.lookup.index.SearchIndex;
import nearjoin.join.signatures.owner.CommittedRows;
import nearjoin.join.signatures.plan.LengthRule;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.slices.SegmentName;
import org.jspecify.annotations.Nullable;

/**
 * A holder's index of one commit of a cell. It moves on to a later commit only when a probe needs
 * what that adds, so a run that is under way costs it nothing. Safe for many threads.
 */
final class CellIndex {
  /** A commit may delete segments while they are being copied. */
  private static final int MOST_TRIES = 5;

  /**
   * The rows in doubt that are alive at a frontier.
   *
   * @param chains the offices that were searched whole, each with its chain's hash there
   */
  record Candidates(CommittedRows rows, Found found, Map<String, Long> chains, long newestRun) {}

  /** The manifest on disk, with what tells its file from the next one's. */
  private record Latest(List<Object> file, CommittedRows rows) {}

  private record Indexed(CommittedRows rows, Optional<SliceSearch> slices) {}

  private final ManifestFolder files;
  private final ComputePool cores;
  private final Function<List<SegmentName>, SliceSearch> onSlices;
  private final Lock reading = new ReentrantLock();
  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private final SearchIndex signatures;
  private final IdIndex tombstones;
  private final List<IdIndex> longer;
  private @Nullable Latest latest;
  private @Nullable Indexed indexed;

  CellIndex(
      ManifestFolder files,
      IndexRoom room,
      ComputePool cores,
      Function<List<SegmentName>, SliceSearch> onSlices) {
    this.files = files;
    this.cores = cores;
    this.onSlices = onSlices;
    signatures = new SearchIndex(room);
    tombstones = new IdIndex(room);
    longer = Stream.generate(() -> new IdIndex(room)).limit(LengthRule.STEPS - 1).toList();
  }

  Candidates search(Probe probe, Frontier frontier) throws InterruptedException {
    for (int tries = 1; ; tries++) {
      CommittedRows newest = latest();
      Indexed used;
      lock.readLock().lockInterruptibly();
      try {
        used = indexed;
        Optional<Candidates> found =
            used == null
                ? Optional.empty()
                : search(used, newest, probe, frontier, tries >= MOST_TRIES);
        if (found.isPresent()) {
          return found.get();
        }
      } finally {
        lock.readLock().unlock();
      }
      if (newest.wholeIn(frontier::runOf, probe.order()).isEmpty() || tries > MOST_TRIES) {
        throw new NearjoinException(
            ErrorCode.STATE_LOST, "It lacks the signatures of run %d.".formatted(probe.run()));
      }
      try {
        replace(used);
      } catch (NearjoinException e) {
        if (e.code() != ErrorCode.DAMAGED || newest.equals(latest())) {
          throw e;
        }
      }
    }
  }

  /** Empty if the newest commit would do better, unless anything is better than nothing. */
  private Optional<Candidates> search(
      Indexed used, CommittedRows newest, Probe probe, Frontier frontier, boolean lastTry)
      throws InterruptedException {
    CommittedRows rows = used.rows();
    Map<String, Long> chains = rows.wholeIn(frontier::runOf, probe.order());
    Set<Map.Entry<String, Long>> possible =
        lastTry || rows.equals(newest)
            ? Set.of()
            : newest.wholeIn(frontier::runOf, probe.order()).entrySet();
    if (chains.isEmpty() || !chains.entrySet().containsAll(possible)) {
      return Optional.empty();
    }
    Found found;
    if (used.slices().isPresent()) {
      SliceSearch.Outcome outcome = used.slices().get().search(probe.query());
      chains.keySet().removeAll(outcome.unsearched());
      found = tombstones.lacking(outcome.found());
    } else {
      found = cores.compute(() -> signatures.search(probe.query()));
    }
    Found alive =
        found.only(
            id -> rows.isAliveIn(frontier::runOf, id) && chains.containsKey(rows.officeOf(id)));
    // Segments that no hub has may have been merged into others since.
    return Optional.of(new Candidates(rows, alive, chains, newest.newestRun()))
        .filter(_ -> chains.entrySet().containsAll(possible));
  }

  /** Drops the crowded candidates that their longer signatures rule out. */
  Found narrow(Candidates candidates, List<Query> queries) throws InterruptedException {
    lock.readLock().lockInterruptibly();
    try {
      Found left = candidates.found();
      // In another commit the same ids may stand for other records.
      if (indexed != null && indexed.rows().equals(candidates.rows())) {
        for (int step = 0; step < Math.min(queries.size(), longer.size()); step++) {
          IdIndex index = longer.get(step);
          Query query = queries.get(step);
          Found before = left;
          left = cores.compute(() -> index.notRuledOut(before, query));
        }
      }
      return left;
    } finally {
      lock.readLock().unlock();
    }
  }

  boolean hasFiles() {
    return Files.exists(files.path());
  }

  void clear() {
    lock.writeLock().lock();
    reading.lock();
    try {
      indexed = null;
      latest = null;
      signatures.clear();
      tombstones.clear();
      longer.forEach(IdIndex::clear);
    } finally {
      reading.unlock();
      lock.writeLock().unlock();
    }
  }

  private void replace(@Nullable Indexed outdated) throws InterruptedException {
    lock.writeLock().lockInterruptibly();
    try {
      if (Objects.equals(indexed, outdated)) {
        CommittedRows rows = latest();
        indexed = null;
        boolean sliced = rows.slices().isPresent();
        List<Segment> first = rows.segments(0);
        signatures.update(sliced ? Stream.empty() : first.stream());
        tombstones.update(sliced ? first : List.of(), CellIndex::uncrowdedRows);
        for (int step = 1; step < LengthRule.STEPS; step++) {
          longer.get(step - 1).update(rows.segments(step), Segment::liveRows);
        }
        indexed = new Indexed(rows, rows.slices().map(onSlices));
      }
    } finally {
      lock.writeLock().unlock();
    }
  }

  private static BitSet uncrowdedRows(Segment segment) {
    BitSet rows = segment.liveRows();
    rows.andNot(segment.crowdedRows());
    return rows;
  }

  private CommittedRows latest() throws InterruptedException {
    reading.lockInterruptibly();
    try {
      List<Object> file = files.manifestIdentity();
      if (latest == null || !latest.file().equals(file)) {
        latest = new Latest(file, CommittedRows.in(files).orElseThrow(CellIndex::noCell));
      }
      return latest.rows();
    } catch (IOException _) {
      throw noCell();
    } finally {
      reading.unlock();
    }
  }

  private static NearjoinException noCell() {
    return new NearjoinException(
        ErrorCode.STATE_LOST, "It lacks the cell's signatures. The next run sends them.");
  }
}
