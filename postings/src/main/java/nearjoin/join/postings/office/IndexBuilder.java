package nearjoin.join.postings.office;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.join.scratch.ArrayWriter;
import nearjoin.join.scratch.MappedArray;
import nearjoin.join.scratch.MappedFiles;
import nearjoin.records.store.Snapshot;

/**
 * Writes an {@link IndexSegment}: some earlier layers, merged with the versions written since. Only
 * those are read and tokenised, and only as many shards' new postings are sorted at once as the
 * heap can spare.
 */
final class IndexBuilder {
  private static final int BUFFER_BYTES = 1 << 18;
  private static final long SORTING_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private final Path folder;
  private final TokenOrder order;
  private final List<IndexSegment> earlier;
  private final List<ArrayWriter> unsorted = new ArrayList<>();
  private int nextPointer;

  IndexBuilder(Path folder, TokenOrder order, List<IndexSegment> earlier, int firstNewPointer) {
    this.folder = folder;
    this.order = order;
    this.earlier = earlier;
    this.nextPointer = firstNewPointer;
  }

  void build(Snapshot snapshot, long baseSequence) throws IOException {
    Files.createDirectories(folder);
    try {
      appendNewVersions(snapshot, baseSequence);
      sortAndMergeAll();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private void appendNewVersions(Snapshot snapshot, long baseSequence) throws IOException {
    try (ArrayWriter profiles = new ArrayWriter(IndexSegment.profilesFile(folder), BUFFER_BYTES)) {
      for (IndexSegment layer : earlier) {
        profiles.copy(layer.profileBytes());
      }
      for (int shard = 0; shard < order.shards(); shard++) {
        unsorted.add(new ArrayWriter(unsortedFile(shard), BUFFER_BYTES / 16));
      }
      Prefix.forEach(snapshot, baseSequence, order, prefix -> append(prefix, profiles));
    } finally {
      for (ArrayWriter writer : unsorted) {
        writer.close();
      }
    }
  }

  private void append(Prefix prefix, ArrayWriter profiles) {
    if (prefix.profile().length > Integer.MAX_VALUE - Long.BYTES - nextPointer) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT, "Its records' profiles exceed 2 GB. Split it into two offices.");
    }
    try {
      profiles.copy(ByteBuffer.wrap(prefix.profile()));
      for (int position = 0; position < prefix.keys().length; position++) {
        int pointer = nextPointer + Profiles.HEADER_BYTES + position;
        long posting = ShardPostings.pack(prefix.keys()[position], pointer);
        unsorted.get(prefix.shards()[position]).room(Long.BYTES).putLong(posting);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    nextPointer += prefix.profile().length;
  }

  private void sortAndMergeAll() throws IOException {
    long largest = 1;
    for (int shard = 0; shard < order.shards(); shard++) {
      largest = Math.max(largest, Files.size(unsortedFile(shard)));
    }
    // Sorting may take as much room again.
    int lanes = Math.clamp(SORTING_BYTES / (2 * largest), 1, order.shards());
    IntStream.range(0, lanes)
        .parallel()
        .forEach(
            lane ->
                IntStream.iterate(lane, shard -> shard < order.shards(), shard -> shard + lanes)
                    .forEach(this::sortAndMerge));
  }

  private void sortAndMerge(int shard) {
    try (ArrayWriter out =
        new ArrayWriter(IndexSegment.postingsFile(folder, shard), BUFFER_BYTES)) {
      List<LongBuffer> runs = new ArrayList<>();
      earlier.forEach(layer -> runs.add(layer.postings(shard)));
      runs.add(LongBuffer.wrap(sortedNewPostings(shard)));
      merge(runs, out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Goes by stretches, since the later runs are far shorter than the first. */
  private static void merge(List<LongBuffer> runs, ArrayWriter out) throws IOException {
    runs.removeIf(run -> !run.hasRemaining());
    while (!runs.isEmpty()) {
      runs.sort(Comparator.comparingLong(IndexBuilder::head));
      LongBuffer lowest = runs.getFirst();
      long next = runs.size() == 1 ? Long.MAX_VALUE : head(runs.get(1));
      do {
        out.room(Long.BYTES).putLong(lowest.get());
      } while (lowest.hasRemaining() && head(lowest) < next);
      if (!lowest.hasRemaining()) {
        runs.removeFirst();
      }
    }
  }

  private static long head(LongBuffer run) {
    return run.get(run.position());
  }

  private long[] sortedNewPostings(int shard) throws IOException {
    long[] postings;
    try (MappedFiles mapped = new MappedFiles()) {
      postings =
          MappedArray.open(unsortedFile(shard), mapped).content().toArray(ValueLayout.JAVA_LONG);
    }
    Files.delete(unsortedFile(shard));
    Arrays.sort(postings);
    return postings;
  }

  private Path unsortedFile(int shard) {
    return folder.resolve("unsorted-" + shard);
  }
}
