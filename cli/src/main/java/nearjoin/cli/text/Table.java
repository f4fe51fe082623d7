package nearjoin.cli.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Rows of text in aligned columns. */
public final class Table {
  private final List<List<String>> rows = new ArrayList<>();

  public Table(String... header) {
    row((Object[]) header);
  }

  public void row(Object... cells) {
    rows.add(Arrays.stream(cells).map(cell -> Terminal.inert(cell.toString())).toList());
  }

  /** Adds a last column, unless all its cells are empty. */
  public Table withColumn(String header, List<String> cells) {
    if (!cells.stream().allMatch(String::isEmpty)) {
      for (int at = 0; at < rows.size(); at++) {
        String cell = Terminal.inert(at == 0 ? header : cells.get(at - 1));
        rows.set(at, Stream.concat(rows.get(at).stream(), Stream.of(cell)).toList());
      }
    }
    return this;
  }

  public void print(Terminal terminal) {
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
    }
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        line.append(row.get(column)).repeat(' ', widths[column] - row.get(column).length() + 2);
      }
      terminal.line(line.toString().stripTrailing());
    }
  }
}
