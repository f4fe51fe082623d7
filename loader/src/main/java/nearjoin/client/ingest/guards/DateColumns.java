package nearjoin.client.ingest.guards;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import nearjoin.records.rows.CellRules;
import nearjoin.records.rows.JsonText;
import nearjoin.records.tokens.ValidRecord;

/**
 * Refuses {@code --dates} without {@code --date-columns}, and names the columns to choose from. No
 * value shows whether {@code 10-12-2001} is a day or a parcel, so only the user can say.
 */
public final class DateColumns {
  private static final int MOST_SHOWN = 50;

  /** A field, and the path to a value from the record's top, as in deed.filed. */
  private record Place(String field, String path) {}

  private final CellRules rules;
  private final Map<Place, String> examples = new LinkedHashMap<>();

  public DateColumns(CellRules rules) {
    this.rules = rules;
  }

  public void add(ValidRecord record) {
    if (rules.dates() == null || !rules.dateColumns().isEmpty()) {
      return;
    }
    try (JsonParser json = JsonText.FACTORY.createParser(record.fields())) {
      while (examples.size() < MOST_SHOWN && json.nextToken() != null) {
        String text = json.getText();
        if (json.hasToken(JsonToken.VALUE_STRING)
            && (CellRules.isDateInEitherOrder(text) || CellRules.lacksCentury(text))) {
          examples.putIfAbsent(placeOf(json), text);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Present if {@code --dates} could be meant for any value so far. */
  public Optional<String> doubt() {
    return advice(Place::field);
  }

  /** Likewise for JSON, in which an option can name a nested field. */
  public Optional<String> doubtByPath() {
    return advice(Place::path);
  }

  private Optional<String> advice(Function<Place, String> column) {
    if (examples.isEmpty()) {
      return Optional.empty();
    }
    String found =
        examples.entrySet().stream()
            .map(it -> "'%s' has %.40s".formatted(column.apply(it.getKey()), it.getValue()))
            .collect(joining(", "));
    String names =
        examples.keySet().stream()
            .map(column)
            .distinct()
            .map(it -> it.replace(",", "\\,").replace("'", "'\\''"))
            .collect(joining(","));
    return Optional.of(
        """
        --dates needs to know its columns, since codes can look like dates: %s. \
        Add --date-columns '%s', without any that hold codes."""
            .formatted(found, names));
  }

  private static Place placeOf(JsonParser json) {
    var names = new ArrayDeque<String>();
    for (JsonStreamContext at = json.getParsingContext(); at != null; at = at.getParent()) {
      if (at.inObject()) {
        names.addFirst(at.getCurrentName());
      }
    }
    return new Place(names.getFirst(), String.join(".", names));
  }
}
