package nearjoin.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.Retry;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.concurrent.Replies;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Takes old entries off a voter's disk before their time. Ratis deletes only whole files that are
 * full, and keeps some entries past a snapshot, so empty entries must push the old ones out.
 */
record LogTrimmer(RunLog log, RatisServer server, LogSetup setup) {
  /** Sent together, so that they share syncs and round trips. */
  private static final List<String> FILLERS =
      IntStream.range(0, 32).mapToObj(String::valueOf).toList();

  void dropUpTo(long index) throws InterruptedException {
    while (segmentStarts().stream()
        .noneMatch(
            start -> start > index && start + setup.sizes().spareEntries() <= log.applied())) {
      fill();
    }
    Retry.within(
        setup.timing(),
        () -> {
          // Ratis takes no snapshot without a new entry, and purges only after one.
          log.submit(new Entry.Barrier());
          server.takeSnapshot();
          deleteForgottenSegments();
          server.deleteUnfinishedSnapshots();
          if (Stream.concat(segmentStarts().stream(), snapshotEnds().stream())
              .anyMatch(it -> it <= index)) {
            throw new NearjoinException(
                ErrorCode.NOT_READY, "Its run log still has entries from before.");
          }
          return Nothing.NOTHING;
        });
  }

  private void fill() throws InterruptedException {
    Replies<Nothing> replies =
        Parallel.askEach(
            FILLERS,
            _ -> {
              log.submit(new Entry.Barrier());
              return Nothing.NOTHING;
            });
    if (replies.answers().isEmpty()) {
      throw replies.failures().values().iterator().next();
    }
  }

  /**
   * A snapshot from the leader empties Ratis's queue of work, and with it any purge that waited
   * there. Ratis purges oldest first and allows no gap, so a file before a gap is not its own.
   */
  private void deleteForgottenSegments() {
    List<Path> files = filesIn("current");
    List<Long> starts =
        files.stream().flatMap(it -> SegmentFile.firstIndexOf(it).stream()).toList();
    long covered = snapshotEnds().stream().max(Long::compare).orElse(-1L);
    long beforeGap =
        files.stream()
            .flatMap(file -> SegmentFile.lastIndexOf(file).stream())
            .filter(last -> last < covered && !starts.contains(last + 1))
            .filter(last -> starts.stream().anyMatch(start -> start > last))
            .max(Long::compare)
            .orElse(-1L);
    for (Path file : files) {
      if (SegmentFile.lastIndexOf(file).filter(last -> last <= beforeGap).isPresent()) {
        try {
          Files.deleteIfExists(file);
        } catch (IOException e) {
          throw DiskErrors.cannotWrite(file, e);
        }
      }
    }
  }

  private List<Long> segmentStarts() {
    return indexesIn("current", SegmentFile::firstIndexOf);
  }

  private List<Long> snapshotEnds() {
    return indexesIn(
        "sm",
        file ->
            Optional.of(file)
                .filter(SnapshotFile::isSnapshot)
                .map(it -> SnapshotFile.lastEntryOf(it).getIndex()));
  }

  private List<Long> indexesIn(String name, Function<Path, Optional<Long>> indexOf) {
    return filesIn(name).stream().flatMap(file -> indexOf.apply(file).stream()).toList();
  }

  private List<Path> filesIn(String name) {
    Path folder = server.folder().resolve(name);
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    } catch (IOException e) {
      throw DiskErrors.cannotRead(folder, e);
    }
  }
}
