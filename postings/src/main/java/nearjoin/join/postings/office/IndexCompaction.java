package nearjoin.join.postings.office;

import com.carrotsearch.hppc.IntArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.join.postings.messages.Ranks;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.join.scratch.ArrayWriter;

/**
 * Copies an index into one layer without its dead versions. That changes ranks, so each shard's
 * owner must be told which have gone: about 10 bytes a version, where a run from nothing would move
 * 25 for every live record.
 */
final class IndexCompaction {
  private static final int BUFFER_BYTES = 1 << 18;

  private final Path folder;
  private final TokenOrder order;
  private final StoredIndex stored;

  /** The pointers at which dead profiles start and end, in turn. */
  private final IntArrayList deadEdges = new IntArrayList();

  /** How many bytes the first n dead profiles take. */
  private final IntArrayList deadBytes = IntArrayList.from(0);

  IndexCompaction(Path folder, TokenOrder order, StoredIndex stored) {
    this.folder = folder;
    this.order = order;
    this.stored = stored;
  }

  /** Returns, for each shard, the old {@link Ranks} of the postings that were left out. */
  List<byte[]> copyLive() throws IOException {
    Files.createDirectories(folder);
    try (ArrayWriter out = new ArrayWriter(IndexSegment.profilesFile(folder), BUFFER_BYTES)) {
      for (IndexSegment layer : stored.layers()) {
        copyProfiles(layer, out);
      }
    }
    PrefixIndex index = new PrefixIndex(order, stored);
    try {
      return IntStream.range(0, order.shards())
          .parallel()
          .mapToObj(shard -> copyPostings(index.shard(shard), shard))
          .toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private void copyProfiles(IndexSegment layer, ArrayWriter out) throws IOException {
    int copied = 0;
    int size = layer.profileBytes().capacity();
    for (int start = 0, end; start < size; start = end) {
      end = layer.profiles().end(start + Profiles.HEADER_BYTES);
      if (!stored.isLive(layer.profiles().sequence(start + Profiles.HEADER_BYTES))) {
        out.copy(layer.profileBytes().slice(copied, start - copied));
        copied = end;
        deadEdges.add(layer.firstPointer() + start, layer.firstPointer() + end);
        deadBytes.add(deadBytes.get(deadBytes.size() - 1) + end - start);
      }
    }
    out.copy(layer.profileBytes().slice(copied, size - copied));
  }

  /** Pointers fall but keep their order, so the postings stay sorted. */
  private byte[] copyPostings(ShardPostings postings, int shard) {
    Ranks shed = new Ranks();
    try (ArrayWriter out =
        new ArrayWriter(IndexSegment.postingsFile(folder, shard), BUFFER_BYTES)) {
      for (int rank = 0; rank < postings.size(); rank++) {
        long posting = postings.packed(rank);
        // A posting points past its profile's header, and so is never on an edge.
        int edgesBefore =
            ~Arrays.binarySearch(deadEdges.buffer, 0, deadEdges.size(), (int) posting);
        if (edgesBefore % 2 == 0) {
          out.room(Long.BYTES).putLong(posting - deadBytes.get(edgesBefore / 2));
        } else {
          shed.add(rank);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return shed.finish();
  }
}
