package nearjoin.client.ingest.files;

import java.io.IOException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A file with one entry a line: JSON Lines, or ids to delete. */
public final class LineEntryReader<T> implements EntryReader<T> {
  private final TextFile file;
  private final LineFeed lines;
  private final Function<String, Supplier<T>> parserOf;
  private long line;

  public LineEntryReader(TextFile file, Function<String, Supplier<T>> parserOf) {
    this.file = file;
    this.lines = new LineFeed(file);
    this.parserOf = parserOf;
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
      if (!TextFile.withoutPadding(text).isEmpty()) {
        return new Entry<>(line, text.length(), parserOf.apply(text));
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
