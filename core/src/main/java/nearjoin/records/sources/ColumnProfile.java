package nearjoin.records.sources;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import nearjoin.records.tokens.NamedColumn;
import org.jspecify.annotations.Nullable;

/**
 * What an office's records have in the columns that the rules name.
 *
 * @param sinceRun the last run after which it has been written to, or else the one before its
 *     latest; 0 if there is none
 */
public record ColumnProfile(
    @JsonProperty("sinceRun") long sinceRun,
    @JsonProperty("rows") List<Row> rows,
    @JsonProperty("unread") List<UnreadColumn> unread) {

  /**
   * One column.
   *
   * @param written how many records with a value there are new or changed since that run
   * @param change how many more values are read than then. Null if it was not counted then
   */
  public record Row(
      @JsonProperty("name") NamedColumn name,
      @JsonProperty("count") ColumnCount count,
      @JsonProperty("written") long written,
      @JsonProperty("change") @Nullable Long change) {}
}
