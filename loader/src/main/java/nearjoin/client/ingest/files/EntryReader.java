package nearjoin.client.ingest.files;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/** Cuts a file into entries: its records, or its ids. Empty lines are no entries. */
public interface EntryReader<T> extends Closeable {
  /**
   * An entry that is not yet parsed, which is the costly part.
   *
   * @param parser runs on any thread. Its refusal concerns this entry alone
   */
  record Entry<T>(long line, int chars, Supplier<T> parser) {}

  /** Where a file's records get their ids. */
  enum IdSource {
    UNKNOWN,
    NAMED_COLUMN,
    /** JSON records that have an {@code id}, but not the field that the options name. */
    OWN_ID
  }

  /** Null at the end. After a refusal here, the rest of the file is unreadable. */
  @Nullable Entry<T> next() throws IOException;

  /** Where the entry last asked for starts, counted from 1. */
  long line();

  /** Known once the first entry is read. */
  default IdSource idSource() {
    return IdSource.UNKNOWN;
  }

  /** Those that the options name, and that neither the header nor any parsed entry has. */
  default List<String> lackingColumns() {
    return List.of();
  }

  /** Whether an office would make the same record of each line as it stands, once all is parsed. */
  default boolean linesAreRecords() {
    return false;
  }

  default boolean hasHeader() {
    return false;
  }

  /** What is wrong though no entry shows it, once all is read. */
  default Optional<NearjoinException> faultOfTheWhole() {
    return Optional.empty();
  }

  /** What the user may not have meant, once all is read. */
  default List<String> notes() {
    return List.of();
  }

  /** Those of the lacking columns whose names are close to one that the file has. */
  default List<String> mistypedColumns() {
    return List.of();
  }
}
