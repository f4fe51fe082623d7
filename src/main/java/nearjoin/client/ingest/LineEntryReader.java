package nearjoin.client.ingest;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A file with one entry a line: JSON Lines, or ids to delete. */
final class LineEntryReader<T> implements EntryReader<T> {
  private final TextFile file;
  private final BufferedReader lines;
  private final Function<String, T> parser;
  private long line;

  LineEntryReader(TextFile file, Function<String, T> parser) {
    this.file = file;
    this.lines = new BufferedReader(file);
    this.parser = parser;
  }

  @Override
  public @Nullable Entry<T> next() throws IOException {
    while (true) {
      line++;
      file.beginEntry();
      String text = lines.readLine();
      if (text == null) {
        return null;
      }
      if (!text.isBlank()) {
        return new Entry<>(line, text.length(), () -> parser.apply(file.requireValid(text)));
      }
    }
  }

  @Override
  public long line() {
    return line;
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }
}
