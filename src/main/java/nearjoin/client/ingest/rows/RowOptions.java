package nearjoin.client.ingest.rows;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a user can say about the rows of a file or a database.
 *
 * @param excluded the columns to leave out, in any letter case
 */
public record RowOptions(IdRule id, List<String> excluded, CellRules cells) {
  public static final RowOptions DEFAULT =
      new RowOptions(IdRule.DEFAULT, List.of(), CellRules.NONE);

  /** Whether ids may lose their zeros. A JSON record without the key falls back on its own id. */
  public boolean stripsIds() {
    return cells.zerosStripped().stream().anyMatch(it -> id.names(it) || IdRule.DEFAULT.names(it));
  }

  /** The columns that the options name, apart from the key. */
  public List<String> namedColumns() {
    return Stream.of(excluded, cells.zerosStripped(), cells.dateColumns())
        .flatMap(List::stream)
        .toList();
  }
}
