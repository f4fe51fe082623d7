package nearjoin.client.ingest.guards;

import static java.util.stream.Collectors.joining;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import nearjoin.client.ingest.rows.CellRules;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.ValidRecord;

/**
 * Refuses {@code --dates} without {@code --date-columns}, and names the columns to choose from. No
 * value shows whether {@code 10-12-2001} is a day or a parcel, so only the user can say.
 */
public final class DateColumns {
  private static final int MOST_SHOWN = 50;

  private final CellRules rules;
  private final Map<String, String> examples = new LinkedHashMap<>();

  public DateColumns(CellRules rules) {
    this.rules = rules;
  }

  public void add(ValidRecord record) {
    if (rules.dates() != null && rules.dateColumns().isEmpty() && examples.size() < MOST_SHOWN) {
      Fields.valuesByField(record.fields())
          .forEach(
              (field, values) ->
                  values.stream()
                      .filter(it -> CellRules.isDateInEitherOrder(it) || CellRules.lacksCentury(it))
                      .findFirst()
                      .ifPresent(it -> examples.putIfAbsent(field, it)));
    }
  }

  /** Present if {@code --dates} could be meant for any value so far. */
  public Optional<String> doubt() {
    if (examples.isEmpty()) {
      return Optional.empty();
    }
    String found =
        examples.entrySet().stream()
            .map(it -> "'%s' has %.40s".formatted(it.getKey(), it.getValue()))
            .collect(joining(", "));
    String names =
        examples.keySet().stream()
            .map(it -> it.replace(",", "\\,").replace("'", "'\\''"))
            .collect(joining(","));
    return Optional.of(
        """
        --dates needs to know its columns, since codes can look like dates: %s. \
        Add --date-columns '%s', without any that hold codes."""
            .formatted(found, names));
  }
}
