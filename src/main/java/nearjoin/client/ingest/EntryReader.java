package nearjoin.client.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Cuts a file into entries: its records, or its ids. Empty lines are no entries. */
interface EntryReader<T> extends Closeable {
  /**
   * An entry that is not yet parsed, which is the costly part.
   *
   * @param parser runs on any thread. Its refusal concerns this entry alone
   */
  record Entry<T>(long line, int chars, Supplier<T> parser) {}

  /** Null at the end. After a refusal here, the rest of the file is unreadable. */
  @Nullable Entry<T> next() throws IOException;

  /** Where the entry last asked for starts, counted from 1. */
  long line();

  /** What the user may not have meant, once all is read. */
  default List<String> notes() {
    return List.of();
  }
}
