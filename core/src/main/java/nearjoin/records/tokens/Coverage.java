package nearjoin.records.tokens;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

  /**
   * Names how {@link CoverageFilter} compares. Change it with anything that covers other records.
   */
  public static final String VERSION = "coverage-2";

  /** Two spellings of one coverage become equal, so that respelling a rule resends nothing. */
  public Coverage {
    where = normalised(where);
    except = normalised(except);
  }

  boolean coversAll() {
    return where.isEmpty() && except.isEmpty();
  }

  public Stream<String> fields() {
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

  private static Map<String, List<String>> normalised(Map<String, List<String>> written) {
    Map<String, List<String>> values = new TreeMap<>();
    written.forEach(
        (field, some) -> {
          List<String> sorted = some.stream().map(LetterCase::lower).sorted().distinct().toList();
          if (values.put(LetterCase.lower(field), sorted) != null) {
            throw MatchSettings.refusal("The field '" + field + "' is named twice.");
          }
        });
    return Collections.unmodifiableMap(values);
  }
}
