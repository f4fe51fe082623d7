package nearjoin.join.postings.owner;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import nearjoin.common.codec.ByteReader;
import nearjoin.join.postings.filters.WideSketch;
import nearjoin.join.scratch.ArrayWriter;
import nearjoin.join.scratch.ChunkReader;
import nearjoin.join.scratch.ChunkWriter;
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
            out.room(Long.BYTES).putLong(in.item().fixed(Long.BYTES));
          }
        }
      }
      for (int word = baseWords; word < words; word++) {
        out.room(Long.BYTES).putLong(0);
      }
    }
    memory = files.map(file);
  }

  void fill(int place, int width, ByteReader in) {
    for (int word = place; word < place + width; word++) {
      memory.setAtIndex(JAVA_LONG, word, in.fixed(Long.BYTES));
    }
  }

  WideSketch sketch(int place, int width, int size) {
    return new WideSketch(
        size,
        memory.asSlice((long) place * Long.BYTES, (long) width * Long.BYTES).toArray(JAVA_LONG));
  }

  void save(Path path) throws IOException {
    try (ChunkWriter out = new ChunkWriter(path)) {
      out.item().number(words);
      for (int word = 0; word < words; word++) {
        out.item().fixed(memory.getAtIndex(JAVA_LONG, word), Long.BYTES);
      }
      out.finish();
    }
  }
}
