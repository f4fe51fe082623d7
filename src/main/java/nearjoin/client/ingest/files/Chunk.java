package nearjoin.client.ingest.files;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import nearjoin.client.ingest.files.EntryReader.Entry;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * The next entries of a file, parsed on all cores and kept in order.
 *
 * @param last whether nothing can be read after them
 */
public record Chunk<T>(List<Parsed<T>> entries, boolean last) {
  private static final int MAX_CHARS = 512 << 10;
  private static final int MAX_ENTRIES = 2048;

  /** Has either a value or a fault. */
  public record Parsed<T>(long line, @Nullable T value, @Nullable NearjoinException fault) {}

  public static <T> Chunk<T> read(EntryReader<T> reader) throws IOException {
    List<Entry<T>> entries = new ArrayList<>();
    try {
      boolean more = fill(entries, reader);
      return new Chunk<>(parseAll(entries), !more);
    } catch (NearjoinException unreadable) {
      List<Parsed<T>> parsed = new ArrayList<>(parseAll(entries));
      parsed.add(new Parsed<>(reader.line(), null, unreadable));
      return new Chunk<>(parsed, true);
    }
  }

  /** Returns whether more entries may follow. */
  private static <T> boolean fill(List<Entry<T>> entries, EntryReader<T> reader)
      throws IOException {
    int chars = 0;
    while (chars < MAX_CHARS && entries.size() < MAX_ENTRIES) {
      Entry<T> entry = reader.next();
      if (entry == null) {
        return false;
      }
      entries.add(entry);
      chars += entry.chars();
    }
    return true;
  }

  private static <T> List<Parsed<T>> parseAll(List<Entry<T>> entries) {
    return entries.parallelStream().map(Chunk::parse).toList();
  }

  private static <T> Parsed<T> parse(Entry<T> entry) {
    try {
      return new Parsed<>(entry.line(), entry.parser().get(), null);
    } catch (NearjoinException e) {
      return new Parsed<>(entry.line(), null, e);
    }
  }
}
