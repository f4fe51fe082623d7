package nearjoin.join.postings.owner;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.concurrent.atomic.LongAdder;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.Hashes;
import nearjoin.join.postings.filters.WideSketch;
import nearjoin.join.scratch.ArrayWriter;
import nearjoin.join.scratch.ChunkReader;
import nearjoin.join.scratch.ChunkWriter;
import nearjoin.join.scratch.LostFile;
import nearjoin.join.scratch.MappedArray;
import nearjoin.join.scratch.MappedFiles;
import org.jspecify.annotations.Nullable;

/** A shard's {@link WideSketch}es, end to end. It only grows, so a place in it holds for good. */
final class WideTable {
  /** No sketch starts at the first word, so that rows can be made with this place. */
  static final int NOT_ASKED = 0;

  /** The place of a version that had died when it was asked. */
  static final int DEAD = 1;

  private final @Nullable Path base;
  private final Path file;
  private final int baseWords;
  private final LongAdder checksum = new LongAdder();
  private int words;
  private MemorySegment memory = MemorySegment.NULL;

  /**
   * @param base what the base run saved; null if it saved nothing
   * @param file where the table is mapped from
   */
  WideTable(@Nullable Path base, Path file) throws IOException {
    this.base = base;
    this.file = file;
    if (base == null) {
      baseWords = 0;
    } else {
      try (ChunkReader in = new ChunkReader(base)) {
        baseWords = in.item().smallNumber();
      }
    }
    words = Math.max(DEAD + 1, baseWords);
  }

  /** The place for one more sketch. All places are reserved before the table is mapped. */
  int reserve(int width) {
    words = Math.addExact(words, width);
    return words - width;
  }

  void map(MappedFiles files) throws IOException {
    try (ArrayWriter out = new ArrayWriter(file, 1 << 16)) {
      if (base != null) {
        try (ChunkReader in = new ChunkReader(base)) {
          in.item().smallNumber();
          for (int word = 0; word < baseWords; word++) {
            long value = in.item().fixed(Long.BYTES);
            checksum.add(share(word, value));
            out.room(Long.BYTES).putLong(value);
          }
        }
      }
      for (int word = baseWords; word < words; word++) {
        out.room(Long.BYTES).putLong(0);
      }
    }
    memory = MappedArray.open(file, files).content();
  }

  void fill(int place, int width, ByteReader in) {
    for (int word = place; word < place + width; word++) {
      long value = in.fixed(Long.BYTES);
      checksum.add(share(word, value) - share(word, memory.getAtIndex(JAVA_LONG, word)));
      memory.setAtIndex(JAVA_LONG, word, value);
    }
  }

  WideSketch sketch(int place, int width, int size) {
    return new WideSketch(
        size,
        memory.asSlice((long) place * Long.BYTES, (long) width * Long.BYTES).toArray(JAVA_LONG));
  }

  /** Throws if the mapped file no longer holds what was put there. */
  void save(Path path) throws IOException {
    long found = 0;
    try (ChunkWriter out = new ChunkWriter(path)) {
      out.item().number(words);
      for (int word = 0; word < words; word++) {
        long value = memory.getAtIndex(JAVA_LONG, word);
        found += share(word, value);
        out.item().fixed(value, Long.BYTES);
      }
      if (found != checksum.sum()) {
        throw new LostFile(file, "is damaged", null);
      }
      out.finish();
    }
  }

  /** A word's part of a checksum that can be summed in any order. */
  private static long share(int word, long value) {
    return value == 0 ? 0 : Hashes.mix(value + Hashes.mix(word));
  }
}
