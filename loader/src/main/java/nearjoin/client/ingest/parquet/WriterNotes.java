package nearjoin.client.ingest.parquet;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import nearjoin.common.json.Json;

/**
 * What a file's writer says beside the schema, where that changes what a stored number means.
 *
 * @param periods the columns in which pandas counts days, months or the like
 * @param index a column that pandas describes here, and does not store
 * @param julianDates whether Spark counted dates and times in its old calendar
 * @param julianInt96 the same for times of the type INT96, which changed a release later
 */
record WriterNotes(
    Set<String> periods, Optional<RangeIndex> index, boolean julianDates, boolean julianInt96) {
  private static final String SPARK = "org.apache.spark.";
  private static final LocalDate FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15);

  /** Before it, the two calendars also differ in their time zones. */
  private static final Instant FIRST_SURE_MOMENT = Instant.parse("1900-01-01T00:00:00Z");

  static WriterNotes of(Map<String, String> notes) throws IOException {
    // Python writes NaN and Infinity into its JSON.
    JsonNode pandas =
        Json.MAPPER
            .reader()
            .with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .readTree(Objects.toString(notes.get("pandas"), "{}"));
    Set<String> periods =
        pandas
            .path("columns")
            .valueStream()
            .filter(it -> it.path("numpy_type").asText().startsWith("period["))
            .map(it -> it.path("field_name").asText(it.path("name").asText()))
            .collect(Collectors.toSet());
    // The earliest releases wrote no version.
    String version =
        Objects.toString(
            notes.get(SPARK + "version"),
            notes.containsKey(SPARK + "sql.parquet.row.metadata") ? "2.0.0" : "");
    return new WriterNotes(
        periods,
        RangeIndex.of(pandas),
        version.matches("[12]\\..*") || notes.containsKey(SPARK + "legacyDateTime"),
        version.matches("([12]|3\\.0)\\..*") || notes.containsKey(SPARK + "legacyINT96"));
  }

  /** Whether the writer meant another day or time than the format does. */
  boolean shifts(Object value, boolean isInt96) {
    return switch (value) {
      case LocalDate day -> julianDates && day.isBefore(FIRST_GREGORIAN_DAY);
      case Instant moment ->
          (isInt96 ? julianInt96 : julianDates) && moment.isBefore(FIRST_SURE_MOMENT);
      default -> false;
    };
  }
}
