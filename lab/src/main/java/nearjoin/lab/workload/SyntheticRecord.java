package nearjoin.lab.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.StringJoiner;

/**
 * A generated record. Its first field is {@code kind}: parcel, owner or deed. No generated text has
 * a character that JSON would escape.
 */
public record SyntheticRecord(String id, List<Field> fields) {
  private static final int USUAL_JSON_BYTES = 1024;

  public record Field(String name, String value) {}

  /** The values alone, as a line of tab-separated text without its line break. */
  public String valuesLine() {
    var line = new StringJoiner("\t");
    fields.forEach(field -> line.add(field.value()));
    return line.toString();
  }

  /** A JSON object of all fields but the id, as the tokeniser takes it. */
  public byte[] fieldsJson() {
    return json("{", "}");
  }

  public static byte[] jsonLines(List<SyntheticRecord> records) {
    var lines = new ByteArrayOutputStream(USUAL_JSON_BYTES * records.size());
    for (SyntheticRecord record : records) {
      lines.writeBytes(record.json("{\"id\":\"" + record.id + "\",", "}\n"));
    }
    return lines.toByteArray();
  }

  private byte[] json(String opening, String closing) {
    var json = new StringBuilder(USUAL_JSON_BYTES).append(opening);
    String separator = "\"";
    for (Field field : fields) {
      json.append(separator).append(field.name()).append("\":\"").append(field.value()).append('"');
      separator = ",\"";
    }
    return json.append(closing).toString().getBytes(UTF_8);
  }
}
