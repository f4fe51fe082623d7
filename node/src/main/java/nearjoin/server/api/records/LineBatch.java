package nearjoin.server.api.records;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Change;
import org.jspecify.annotations.Nullable;

/**
 * Some lines of a bulk write, parsed.
 *
 * @param linesBefore for each change, how many lines of the batch come before it
 * @param lines how many lines the changes stand for, blank ones included
 * @param badLine what is wrong with the line after them
 * @param last whether the request ends here, at its end or at a bad line
 */
record LineBatch(
    List<Change> changes,
    List<Integer> linesBefore,
    int lines,
    @Nullable NearjoinException badLine,
    boolean last) {
  static final int SMALL_BYTES = 256 << 10;

  /** Each batch costs two syncs, and a single write may wait for all of one. */
  static final int MAX_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 256, SMALL_BYTES, 5 << 20);

  /** A change takes heap and time, however short its line. */
  private static final int LEAST_LINE_BYTES = 128;

  private static final int MAX_LINES = 8192;

  /** A blank line has neither a change nor a fault. */
  private record Parsed(@Nullable Change change, @Nullable NearjoinException fault) {}

  /** The lines are parsed on all cores. */
  static LineBatch read(LineReader reader, Function<byte[], Change> parse, int maxBytes)
      throws IOException {
    List<byte[]> lines = new ArrayList<>();
    NearjoinException tooLong = null;
    boolean last = true;
    try {
      last = !fill(lines, reader, maxBytes);
    } catch (NearjoinException e) {
      tooLong = e;
    }
    List<Parsed> results = lines.parallelStream().map(line -> parseLine(line, parse)).toList();
    List<Change> changes = new ArrayList<>();
    List<Integer> linesBefore = new ArrayList<>();
    for (int i = 0; i < results.size(); i++) {
      Parsed line = results.get(i);
      if (line.fault != null) {
        return new LineBatch(changes, linesBefore, i, line.fault, true);
      } else if (line.change != null) {
        changes.add(line.change);
        linesBefore.add(i);
      }
    }
    return new LineBatch(changes, linesBefore, lines.size(), tooLong, last);
  }

  /** Returns whether more lines may follow. */
  private static boolean fill(List<byte[]> lines, LineReader reader, int maxBytes)
      throws IOException {
    int maxLines = Math.min(MAX_LINES, maxBytes / LEAST_LINE_BYTES);
    for (int bytes = 0; bytes < maxBytes && lines.size() < maxLines; ) {
      byte[] line = reader.next();
      if (line == null) {
        return false;
      }
      lines.add(line);
      bytes += line.length;
    }
    return true;
  }

  private static Parsed parseLine(byte[] line, Function<byte[], Change> parse) {
    try {
      return new Parsed(isBlank(line) ? null : parse.apply(line), null);
    } catch (NearjoinException e) {
      return new Parsed(null, e);
    }
  }

  private static boolean isBlank(byte[] line) {
    for (byte character : line) {
      if (character != ' ' && character != '\t' && character != '\r') {
        return false;
      }
    }
    return true;
  }
}
