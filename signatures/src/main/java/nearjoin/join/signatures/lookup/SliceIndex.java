package nearjoin.join.signatures.lookup;

import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.join.signatures.lookup.index.Found;
import nearjoin.join.signatures.lookup.index.IndexRoom;
import nearjoin.join.signatures.lookup.index.Query;
import nearjoin.join.signatures.lookup.index.SearchIndex;
import nearjoin.join.signatures.slices.SegmentName;
import nearjoin.join.signatures.slices.hub.SliceFiles;

/**
 * A hub's index of the segments that a cell's holder has dealt to it: its <em>share</em>. Safe for
 * many threads.
 */
final class SliceIndex {
  private final SliceFiles files;
  private final SearchIndex index;
  private final ComputePool cores;
  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private OptionalLong share = OptionalLong.empty();

  SliceIndex(SliceFiles files, IndexRoom room, ComputePool cores) {
    this.files = files;
    this.cores = cores;
    index = new SearchIndex(room);
  }

  /** Empty if it must be told the share's segments. */
  Optional<Found> search(long wantedShare, List<SegmentName> segments, Query query)
      throws InterruptedException {
    Lock held = segments.isEmpty() ? lock.readLock() : lock.writeLock();
    held.lockInterruptibly();
    try {
      if (!share.equals(OptionalLong.of(wantedShare))) {
        if (segments.isEmpty()) {
          return Optional.empty();
        }
        share = OptionalLong.empty();
        index.update(segments.stream().map(files::open));
        share = OptionalLong.of(wantedShare);
      }
      return Optional.of(cores.compute(() -> index.search(query)));
    } finally {
      held.unlock();
    }
  }

  boolean hasFiles() {
    return Files.exists(files.folder());
  }

  void clear() {
    lock.writeLock().lock();
    try {
      share = OptionalLong.empty();
      index.clear();
    } finally {
      lock.writeLock().unlock();
    }
  }
}
