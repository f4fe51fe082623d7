package nearjoin.records.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.CellRules.Dotted;
import nearjoin.records.tokens.ValidRecord;

/**
 * How the rows of one table became an office's records. See {@link LayoutReport}.
 *
 * @param origin empty if it stands for several that were read alike
 * @param fields hashes of their names, since a name may be part of a record that is erased
 */
public record TableLayout(
    @JsonProperty("origin") String origin,
    @JsonProperty("fields") List<Integer> fields,
    @JsonProperty("left_out") List<String> leftOut,
    @JsonProperty("cells") CellRules cells) {
  static final TableLayout PLAIN = new TableLayout("", List.of(), List.of(), CellRules.NONE);

  private static final int MOST_FIELDS = 1000;
  private static final IdRule NO_KEY = new IdRule(List.of(List.of()), "");

  public TableLayout {
    fields = fields.stream().distinct().limit(MOST_FIELDS).sorted().toList();
  }

  static TableLayout of(LayoutReport report) {
    List<Integer> fields = report.fields().stream().map(TableLayout::hashOf).toList();
    return new TableLayout(report.origin(), fields, report.leftOut(), report.cells());
  }

  boolean has(String column) {
    return fields.contains(hashOf(column))
        || leftOut.stream().map(NestedMembers::withinFeature).anyMatch(column::equalsIgnoreCase);
  }

  boolean readsLike(TableLayout other) {
    return leftOut.equals(other.leftOut) && cells.equals(other.cells);
  }

  TableLayout plus(TableLayout alike) {
    return new TableLayout(
        origin.equals(alike.origin) ? origin : "",
        Stream.concat(fields.stream(), alike.fields.stream()).toList(),
        leftOut,
        cells);
  }

  /** Itself, or both readings if only whole columns showed what a dotted find is. */
  Stream<TableLayout> readings() {
    return cells.yearsFrom() == null || cells.dotted() != null
        ? Stream.of(this)
        : Stream.of(Dotted.values())
            .map(it -> new TableLayout(origin, fields, leftOut, cells.with(it)));
  }

  /** The top-level columns that options name for respelling. */
  List<String> respeltColumns() {
    return new RowOptions(NO_KEY, List.of(), cells)
        .namedColumns().stream()
            .filter(name -> !cells.numberLists().contains(name))
            .map(NestedMembers::withinFeature)
            .filter(this::has)
            .toList();
  }

  /** The record as this table's row would be saved. Throws if that row would be refused. */
  ValidRecord read(ValidRecord draft) {
    Map<String, Object> members =
        Objects.requireNonNull(JsonText.members(new String(draft.fields(), UTF_8)));
    // A feature is saved without its wrapper, and a draft may come so.
    UnaryOperator<String> place =
        name ->
            Columns.isAmong(name.split("\\.", 2)[0], members.keySet())
                    || Columns.isAmong(name, members.keySet())
                ? name
                : NestedMembers.withinFeature(name);
    RowOptions options =
        new RowOptions(NO_KEY, leftOut.stream().map(place).toList(), cells.renamed(place));
    NestedMembers.takeOut(members, options.pathsTakenOut(), options);
    for (String path : options.pathsRespelt()) {
      if (!Columns.isAmong(path, members.keySet())) {
        CellRules rules = options.cells().at(path, UnaryOperator.identity());
        NestedMembers.textsAt(draft, path).forEach(cell -> requireCentury(path, cell, rules));
        var _ = NestedMembers.respell(members, path, rules);
      }
    }
    Columns columns = new Columns(List.copyOf(members.keySet()), options);
    List<Object> row = new ArrayList<>(members.values());
    columns.forEachDateCell(row, (field, cell) -> requireCentury(field, cell, cells));
    return columns.toRecord(draft.id(), row);
  }

  private static void requireCentury(String field, String cell, CellRules rules) {
    if (rules.dates() != null && rules.datesIn(cell).stream().anyMatch(CellRules::lacksCentury)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "In '%s', write the year with four digits.".formatted(field));
    }
  }

  private static int hashOf(String column) {
    return Hashing.xxh3_64().hashCharsToInt(column.toLowerCase(Locale.ROOT));
  }
}
