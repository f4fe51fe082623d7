package nearjoin.client.ingest.rows;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import nearjoin.records.tokens.ValidRecord;

/**
 * Where a row's id comes from.
 *
 * @param keys alternatives, of which a table takes the first that it has. Each is one column or
 *     several, in any letter case; one without columns stands for the row's number
 * @param prefix goes before each id
 */
public record IdRule(List<List<String>> keys, String prefix) {
  public static final IdRule DEFAULT = new IdRule(List.of(List.of(ValidRecord.ID)), "");

  public Optional<List<String>> keyAmong(List<String> columns) {
    return keys.stream()
        .filter(
            key -> key.stream().allMatch(name -> columns.stream().anyMatch(name::equalsIgnoreCase)))
        .findFirst();
  }

  public boolean names(String column) {
    return keys.stream().anyMatch(key -> Columns.isAmong(column, key));
  }

  public boolean numbersRows() {
    return keys.contains(List.<String>of());
  }

  /** For messages. */
  public String wanted() {
    return keys.stream()
        .map(key -> "'" + String.join("' and '", key) + "'")
        .collect(Collectors.joining(" or "));
  }

  /** Slashes within parts are escaped, so that two keys never give one id. */
  String id(List<String> parts) {
    String joined =
        parts.size() == 1 || parts.stream().allMatch(String::isEmpty)
            ? parts.getFirst()
            : parts.stream()
                .map(part -> part.replace("%", "%25").replace("/", "%2F"))
                .collect(Collectors.joining("/"));
    return ValidRecord.checkId(prefix + ValidRecord.checkId(joined));
  }
}
