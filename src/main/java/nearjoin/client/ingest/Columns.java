package nearjoin.client.ingest;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** How the rows of a table become records: one column is the id, and the others are fields. */
public final class Columns {
  private final int idIndex;
  private final List<String> fieldNames = new ArrayList<>();

  /**
   * Names that are missing or taken are made up, since a field's name counts for nothing.
   *
   * @param idColumn in any letter case
   */
  public Columns(List<String> names, String idColumn) {
    int[] matches =
        IntStream.range(0, names.size())
            .filter(column -> names.get(column).equalsIgnoreCase(idColumn))
            .toArray();
    if (matches.length != 1) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "Exactly one column must be named '%s', or what --id-column says. The columns are %s."
              .formatted(idColumn, names));
    }
    idIndex = matches[0];
    Set<String> taken = new HashSet<>(Set.of(ValidRecord.ID));
    for (String name : names) {
      String wanted = name.isEmpty() ? "column " + (fieldNames.size() + 1) : name;
      String free = wanted;
      for (int copy = 2; !taken.add(free); copy++) {
        free = wanted + " (" + copy + ")";
      }
      fieldNames.add(free);
    }
  }

  /** The row's id, without spaces around it. */
  public String id(List<? extends @Nullable Object> row) {
    Object id = row.get(idIndex);
    return ValidRecord.checkId(id == null ? "" : id.toString().strip());
  }

  /** Each value is text, or something with a JSON form. Nulls and empty text give no field. */
  public ValidRecord toRecord(String id, List<? extends @Nullable Object> row) {
    var fields = Json.object();
    for (int column = 0; column < fieldNames.size(); column++) {
      Object value = row.get(column);
      if (column != idIndex && value != null && !value.equals("")) {
        fields.putPOJO(fieldNames.get(column), value);
      }
    }
    return ValidRecord.parse(id, Json.bytes(fields));
  }
}
