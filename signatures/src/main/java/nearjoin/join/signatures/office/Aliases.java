package nearjoin.join.signatures.office;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.procedures.LongIntProcedure;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.runtime.Blob;
import nearjoin.join.signatures.runtime.ManifestFolder;

/**
 * The versions that were written with their record's tokens unchanged. Each goes by the name of the
 * version that first had those tokens; any other version's name is its own sequence number. Every
 * record may come to have one, so they stay on disk.
 *
 * @param chunks by ascending sequence numbers
 */
record Aliases(List<AliasChunk> chunks) {
  static final Aliases NONE = new Aliases(List.of());

  /** Holds the chunk that it read last, so ask in ascending order. For one thread. */
  static final class Cursor {
    private final List<AliasChunk> chunks;
    private final long[] lastSequences;
    private final ManifestFolder files;
    private final LongArrayList sequences = new LongArrayList();
    private final LongArrayList names = new LongArrayList();
    private int loaded = -1;

    private Cursor(List<AliasChunk> chunks, ManifestFolder files) {
      this.chunks = chunks;
      this.files = files;
      lastSequences = chunks.stream().mapToLong(AliasChunk::lastSequence).toArray();
    }

    long nameOf(long sequence) {
      int chunk = firstFrom(lastSequences, sequence);
      if (chunk == chunks.size()) {
        return sequence;
      } else if (chunk != loaded) {
        load(chunk);
      }
      int at = Arrays.binarySearch(sequences.buffer, 0, sequences.size(), sequence);
      return at < 0 ? sequence : names.get(at);
    }

    boolean hasOwnName(long sequence) {
      return nameOf(sequence) == sequence;
    }

    private void load(int chunk) {
      sequences.clear();
      names.clear();
      chunks
          .get(chunk)
          .forEach(
              files,
              (sequence, name, _) -> {
                sequences.add(sequence);
                names.add(name);
              });
      loaded = chunk;
    }
  }

  Cursor cursor(ManifestFolder files) {
    return new Cursor(chunks, files);
  }

  /** The sequence numbers, ascending, of all versions that go by the ascending names. */
  long[] versionsOf(long[] wanted, ManifestFolder files) {
    LongArrayList versions = LongArrayList.from(wanted);
    find(wanted, files, (sequence, _) -> versions.add(sequence));
    long[] all = versions.toArray();
    Arrays.sort(all);
    return all;
  }

  /** The newest version under each of the ascending names. */
  long[] newestOf(long[] wanted, ManifestFolder files) {
    long[] newest = wanted.clone();
    find(wanted, files, (sequence, at) -> newest[at] = sequence);
    return newest;
  }

  /** After the ascending {@code died} ended in a run, and later versions took names over. */
  Aliases after(
      long run, long[] died, long[] moreSequences, long[] moreNames, ManifestFolder files) {
    AliasWriter out = new AliasWriter(files, moreSequences, moreNames);
    long first = 0;
    for (AliasChunk chunk : chunks) {
      if (hasAnyBetween(died, first, chunk.lastSequence())) {
        chunk.forEach(
            files,
            (sequence, name, end) ->
                out.add(sequence, name, Arrays.binarySearch(died, sequence) >= 0 ? run : end));
      } else {
        out.addAll(chunk);
      }
      first = chunk.lastSequence() + 1;
    }
    return out.finish();
  }

  Aliases withoutDeadBy(long run, ManifestFolder files) {
    AliasWriter out = new AliasWriter(files);
    for (AliasChunk chunk : chunks) {
      if (chunk.firstDeath() <= run) {
        chunk.forEach(
            files,
            (sequence, name, end) -> {
              if (end == 0 || end > run) {
                out.add(sequence, name, end);
              }
            });
      } else {
        out.addAll(chunk);
      }
    }
    return out.finish();
  }

  Stream<Blob> blobs() {
    return chunks.stream().map(AliasChunk::blob);
  }

  void write(ByteWriter out) {
    out.list(chunks, chunk -> chunk.write(out));
  }

  static Aliases read(ByteReader in) {
    return new Aliases(in.list(() -> AliasChunk.read(in)));
  }

  /**
   * Up to version 3, a manifest has one file of any size. It is taken for a small chunk that may
   * hold anything, so no reader passes over it and the next writer divides it.
   */
  static Aliases readUndivided(ByteReader in) {
    return new Aliases(
        List.of(new AliasChunk(0, Long.MAX_VALUE, 0, Long.MAX_VALUE, 0, Blob.read(in))));
  }

  /** Gives each alias of one of the ascending names, with the index of that name. */
  private void find(long[] wanted, ManifestFolder files, LongIntProcedure found) {
    for (AliasChunk chunk : chunks) {
      if (hasAnyBetween(wanted, chunk.leastName(), chunk.greatestName())) {
        chunk.forEach(
            files,
            (sequence, name, _) -> {
              int at = Arrays.binarySearch(wanted, name);
              if (at >= 0) {
                found.apply(sequence, at);
              }
            });
      }
    }
  }

  private static boolean hasAnyBetween(long[] ascending, long least, long greatest) {
    int at = firstFrom(ascending, least);
    return at < ascending.length && ascending[at] <= greatest;
  }

  private static int firstFrom(long[] ascending, long least) {
    int at = Arrays.binarySearch(ascending, least);
    return at < 0 ? ~at : at;
  }
}
