package nearjoin.records.tokens;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * The records that a rule covers, by the values under their top-level fields. Names and values are
 * compared as text, without regard to letter case or to blanks at their ends.
 *
 * @param where a covered record has one of the values in each of these fields
 * @param except and it has none of the values in any of these
 */
public record Coverage(
    @JsonProperty("where") Map<String, List<String>> where,
    @JsonProperty("except") Map<String, List<String>> except) {

  /** Stands for every value that is not blank. */
  private static final String ANY = "*";

  /** Stands for a field that is missing, null or blank. */
  private static final String NONE = "";

  /** Two spellings of one coverage become equal, so that respelling a rule resends nothing. */
  public Coverage {
    where = normalised(where);
    except = normalised(except);
  }

  /** Takes the fields of a {@link ValidRecord}. */
  public boolean covers(byte[] fields) {
    if (where.isEmpty() && except.isEmpty()) {
      return true;
    }
    Map<String, List<String>> found = new HashMap<>();
    Fields.valuesByField(fields, name -> isNamed(normalised(name)))
        .forEach(
            (name, values) ->
                found.computeIfAbsent(normalised(name), _ -> new ArrayList<>()).addAll(values));
    Predicate<Map.Entry<String, List<String>>> met =
        it -> hasAny(found.getOrDefault(it.getKey(), List.of()), it.getValue());
    return where.entrySet().stream().allMatch(met) && except.entrySet().stream().noneMatch(met);
  }

  Stream<String> fields() {
    return Stream.concat(where.keySet().stream(), except.keySet().stream());
  }

  void write(ByteWriter out) {
    for (Map<String, List<String>> values : List.of(where, except)) {
      out.list(values.entrySet(), it -> out.text(it.getKey()).list(it.getValue(), out::text));
    }
  }

  static Coverage read(ByteReader in) {
    return new Coverage(readValues(in), readValues(in));
  }

  private static Map<String, List<String>> readValues(ByteReader in) {
    Map<String, List<String>> values = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      values.put(in.text(), in.list(in::text));
    }
    return values;
  }

  private boolean isNamed(String field) {
    return where.containsKey(field) || except.containsKey(field);
  }

  private static boolean hasAny(List<String> values, List<String> wanted) {
    List<String> found =
        values.stream().map(Coverage::normalised).filter(value -> !value.isEmpty()).toList();
    return Stream.concat(found.stream(), Stream.of(found.isEmpty() ? NONE : ANY))
        .anyMatch(value -> Collections.binarySearch(wanted, value) >= 0);
  }

  private static Map<String, List<String>> normalised(Map<String, List<String>> written) {
    Map<String, List<String>> values = new TreeMap<>();
    written.forEach(
        (field, some) -> {
          List<String> sorted =
              some.stream().map(Coverage::normalised).sorted().distinct().toList();
          if (values.put(normalised(field), sorted) != null) {
            throw MatchSettings.refusal("The field '" + field + "' is named twice.");
          }
        });
    return Collections.unmodifiableMap(values);
  }

  private static String normalised(String text) {
    return Normalizer.normalize(text.strip(), Normalizer.Form.NFC).toLowerCase(Locale.ROOT);
  }
}
