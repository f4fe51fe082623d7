package nearjoin.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** Makes records of one file's JSON objects, whose members are treated as a table's columns. */
final class JsonRecords {
  private static final String FEATURE = "Feature";

  private RowOptions options;
  private long count;

  JsonRecords(RowOptions options) {
    this.options = options;
  }

  /** Call it in the file's order. What it returns may run on any thread. */
  Supplier<ValidRecord> parserOf(String json, TextFile file) {
    if (++count == 1) {
      settleId(members(json));
    }
    long number = count;
    RowOptions settled = options;
    return () -> parse(file.requireValid(json), settled, number);
  }

  /** A folder's CSV files may need --id-column while its JSON has an id. The first record tells. */
  private void settleId(@Nullable Map<String, Object> first) {
    if (first != null
        && first.containsKey(ValidRecord.ID)
        && options.id().keyAmong(List.copyOf(first.keySet())).isEmpty()) {
      IdRule plain = new IdRule(IdRule.DEFAULT.keys(), options.id().prefix());
      options = new RowOptions(plain, options.excluded(), options.cells());
    }
  }

  private static ValidRecord parse(String json, RowOptions options, long number) {
    boolean asItIs =
        options.equals(RowOptions.DEFAULT) && json.contains("\"id\"") && !json.contains(FEATURE);
    Map<String, Object> members = asItIs ? null : members(json);
    if (members == null
        || (options.equals(RowOptions.DEFAULT)
            && members.containsKey(ValidRecord.ID)
            && !isFeature(json))) {
      return ValidRecord.parse(json.getBytes(UTF_8));
    }
    List<String> names = List.copyOf(members.keySet());
    List<String> key = options.id().keyAmong(names).orElseThrow(() -> noId(options));
    List<Object> row = new ArrayList<>(members.values());
    for (int at = 0; at < row.size(); at++) {
      if (key.stream().anyMatch(names.get(at)::equalsIgnoreCase)) {
        row.set(at, idPart(row.get(at)));
      }
    }
    Columns columns = new Columns(names, options);
    return columns.toRecord(columns.id(row, number), row);
  }

  /** Those of a GeoJSON feature are its id, its properties and its geometry. Null if malformed. */
  private static @Nullable Map<String, Object> members(String json) {
    Map<String, Object> members = ownMembers(json);
    if (members != null
        && isFeature(members)
        && members.remove("properties") instanceof RawValue properties) {
      members.remove("type");
      members.remove("bbox");
      Map<String, Object> inner = ownMembers(properties.rawValue().toString());
      if (inner != null) {
        inner.forEach(
            (name, value) -> members.put(members.containsKey(name) ? name + " (2)" : name, value));
      }
    }
    return members;
  }

  private static boolean isFeature(String json) {
    Map<String, Object> members = ownMembers(json);
    return members != null && isFeature(members);
  }

  private static boolean isFeature(Map<String, Object> members) {
    return FEATURE.equals(members.get("type")) && members.get("properties") instanceof RawValue;
  }

  /** Text as a string, and any other value but null as JSON. */
  private static @Nullable Map<String, Object> ownMembers(String json) {
    Map<String, Object> members = new LinkedHashMap<>();
    try (JsonParser parser = JsonText.FACTORY.createParser(json)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        return null;
      }
      while (parser.nextToken() == JsonToken.FIELD_NAME) {
        String name = parser.currentName();
        switch (parser.nextToken()) {
          case VALUE_NULL -> members.put(name, "");
          case VALUE_STRING -> members.put(name, parser.getText());
          default -> members.put(name, new RawValue(JsonText.ofValue(parser)));
        }
      }
      return parser.nextToken() == null ? members : null;
    } catch (IOException e) {
      return null;
    }
  }

  private static String idPart(Object value) {
    String text = (value instanceof RawValue raw ? raw.rawValue() : value).toString();
    if (value instanceof RawValue && !text.matches("-?[0-9]+")) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "An id is text or a whole number.");
    }
    return text;
  }

  private static NearjoinException noId(RowOptions options) {
    return new NearjoinException(
        ErrorCode.BAD_INPUT,
        "The record has no field %s. Name the one that holds its id with --id-column."
            .formatted(options.id().wanted()));
  }
}
