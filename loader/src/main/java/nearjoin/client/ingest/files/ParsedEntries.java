package nearjoin.client.ingest.files;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import nearjoin.client.ingest.files.EntryReader.Entry;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/** A file's entries in order. They are read ahead in chunks, which other cores parse meanwhile. */
public final class ParsedEntries<T> {
  private static final int CHUNK_CHARS = 128 << 10;
  private static final int CHUNK_ENTRIES = 512;
  private static final int CHUNKS_AHEAD = 6;

  /** Has either a value or a fault. */
  public record Parsed<T>(long line, @Nullable T value, @Nullable NearjoinException fault) {}

  private final EntryReader<T> reader;
  private final Deque<ForkJoinTask<List<Parsed<T>>>> ahead = new ArrayDeque<>();
  private boolean ended;

  public ParsedEntries(EntryReader<T> reader) {
    this.reader = reader;
  }

  /** Empty once nothing more can be read. */
  public List<Parsed<T>> nextChunk() throws IOException {
    while (!ended && ahead.size() < CHUNKS_AHEAD) {
      List<Entry<T>> chunk = readChunk();
      ahead.add(ForkJoinTask.adapt(() -> chunk.stream().map(ParsedEntries::parse).toList()).fork());
    }
    return ahead.isEmpty() ? List.of() : ahead.remove().join();
  }

  private List<Entry<T>> readChunk() throws IOException {
    List<Entry<T>> chunk = new ArrayList<>();
    for (int chars = 0; !ended && chars < CHUNK_CHARS && chunk.size() < CHUNK_ENTRIES; ) {
      Entry<T> entry = readEntry();
      if (entry != null) {
        chunk.add(entry);
        chars += entry.chars();
      }
    }
    return chunk;
  }

  private @Nullable Entry<T> readEntry() throws IOException {
    try {
      Entry<T> entry = reader.next();
      ended = entry == null;
      return entry;
    } catch (NearjoinException unreadable) {
      ended = true;
      return new Entry<>(
          reader.line(),
          0,
          () -> {
            throw unreadable;
          });
    }
  }

  private static <T> Parsed<T> parse(Entry<T> entry) {
    try {
      return new Parsed<>(entry.line(), entry.parser().get(), null);
    } catch (NearjoinException e) {
      return new Parsed<>(entry.line(), null, e);
    }
  }
}
