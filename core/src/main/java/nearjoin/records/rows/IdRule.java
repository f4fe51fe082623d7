package nearjoin.records.rows;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  /** Whether a key has this path, or one below it. */
  public boolean namesWithin(String path) {
    return keys.stream()
        .flatMap(List::stream)
        .anyMatch(name -> (name + ".").regionMatches(true, 0, path + ".", 0, path.length() + 1));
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

  /** What a key of so many columns would have to hold to get this id. Empty if none can. */
  public Optional<List<String>> parts(String id, int columns) {
    if (!id.startsWith(prefix)) {
      return Optional.empty();
    }
    String joined = id.substring(prefix.length());
    List<String> parts =
        columns == 1
            ? List.of(joined)
            : Stream.of(joined.split("/", -1))
                .map(part -> part.replace("%2F", "/").replace("%25", "%"))
                .toList();
    return Optional.of(parts).filter(_ -> parts.size() == columns);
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
