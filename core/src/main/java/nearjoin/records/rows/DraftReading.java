package nearjoin.records.rows;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.ValidRecord;

/**
 * An unsaved record, as its office's loads and sources would save it.
 *
 * @param fields its own, as written
 * @param readings the fields to compare. There are several if tables like it were read differently
 * @param respelt the fields that some reading changes or leaves out
 * @param lacked the columns that it lacks, and that would have been respelt
 * @param faults why some table would refuse it
 */
public record DraftReading(
    List<String> fields,
    List<byte[]> readings,
    List<String> respelt,
    List<String> lacked,
    List<String> faults) {

  public static DraftReading of(ValidRecord draft, TableLayouts office) {
    List<String> fields = Fields.names(draft.fields());
    List<TableLayout> layouts = office.nearest(fields);
    if (layouts.stream().allMatch(TableLayout.PLAIN::readsLike)) {
      return new DraftReading(fields, List.of(draft.fields()), List.of(), List.of(), List.of());
    }
    Map<String, List<String>> written = valuesOf(draft);
    Map<Map<String, List<String>>, byte[]> readings = new LinkedHashMap<>();
    Set<String> faults = new LinkedHashSet<>();
    for (TableLayout layout : layouts.stream().flatMap(TableLayout::readings).toList()) {
      try {
        ValidRecord read = layout.read(draft);
        readings.putIfAbsent(valuesOf(read), read.fields());
      } catch (NearjoinException refused) {
        faults.add(String.valueOf(refused.getMessage()));
      }
    }
    if (readings.isEmpty()) {
      readings.put(written, draft.fields());
    }
    return new DraftReading(
        fields,
        List.copyOf(readings.values()),
        written.keySet().stream()
            .filter(
                name ->
                    readings.keySet().stream()
                        .anyMatch(it -> !Objects.equals(it.get(name), written.get(name))))
            .toList(),
        layouts.stream()
            .flatMap(it -> it.respeltColumns().stream())
            .filter(name -> !Columns.isAmong(name, fields))
            .distinct()
            .toList(),
        List.copyOf(faults));
  }

  /** Empty values count for nothing, and any reading drops them. */
  private static Map<String, List<String>> valuesOf(ValidRecord record) {
    Map<String, List<String>> values = Fields.valuesByField(record.fields());
    values.values().forEach(it -> it.removeIf(String::isEmpty));
    values.values().removeIf(List::isEmpty);
    return values;
  }
}
