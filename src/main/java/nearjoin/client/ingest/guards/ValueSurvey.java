package nearjoin.client.ingest.guards;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import nearjoin.client.ingest.rows.CellRules.DateOrder;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.ValidRecord;

/** Looks through a sample of one office's records for spellings that can be read in two ways. */
public final class ValueSurvey {
  private static final int FIRST_RECORDS = 2_000;
  private static final int THEN_ONE_IN = 64;
  private static final int MAX_FIELDS = 500;

  private static final Set<String> NULL_WORDS =
      Set.of(
          "NULL", "null", "(null)", "\\N", "NaN", "nan", "#N/A", "N/A", "n/a", "NA", "None",
          "#DIV/0!", "#VALUE!", "#REF!");
  private static final Pattern ISO_DATE = Pattern.compile("[0-9]{4}-[0-9]{2}-[0-9]{2}.*");
  private static final Pattern DIGITS = Pattern.compile("[0-9]+");
  private static final Pattern GROUP_OR_FRACTION = Pattern.compile("-?[1-9][0-9]{0,2}[.,][0-9]{3}");
  private static final Pattern DECIMAL_COMMA =
      Pattern.compile("-?([0-9.]+,[0-9]{1,2}|[0-9]{1,3}(\\.[0-9]{3}){2,}|[0-9]{4,},[0-9]+)");

  /** What a field's values were seen to be. */
  enum Spelling {
    ISO_DATE,
    YEAR_LAST,
    DAY_OR_MONTH,
    /** Could be a spreadsheet's number for a day from 1927 to 2064. */
    DAY_NUMBER,
    DECIMAL_COMMA,
    GROUP_OR_FRACTION,
    ZERO_PADDED,
    /** The example is the shortest. */
    UNPADDED
  }

  /** By the field's name in lower case, an example of each spelling. */
  final Map<String, Map<Spelling, String>> fields = new TreeMap<>();

  final Set<String> nullWords = new TreeSet<>();
  private long records;

  public void add(ValidRecord record) {
    if (++records <= FIRST_RECORDS || records % THEN_ONE_IN == 0) {
      Fields.valuesByField(record.fields())
          .forEach((field, values) -> values.forEach(value -> add(field, value)));
    }
  }

  private void add(String field, String value) {
    if (NULL_WORDS.contains(value)) {
      nullWords.add(value);
    }
    if (value.isEmpty()
        || value.charAt(0) > '9'
        || value.length() > 32
        || fields.size() > MAX_FIELDS) {
      return;
    }
    Map<Spelling, String> seen =
        fields.computeIfAbsent(field.toLowerCase(Locale.ROOT), _ -> new EnumMap<>(Spelling.class));
    long readings =
        Stream.of(DateOrder.values()).flatMap(it -> it.toIso(value).stream()).distinct().count();
    if (DIGITS.matcher(value).matches()) {
      if (value.length() == 5 && value.charAt(0) >= '1' && value.charAt(0) <= '5') {
        seen.putIfAbsent(Spelling.DAY_NUMBER, value);
      }
      if (value.charAt(0) == '0' && value.length() > 1) {
        seen.putIfAbsent(Spelling.ZERO_PADDED, value);
      } else if (!value.equals("0")) {
        seen.merge(Spelling.UNPADDED, value, (a, b) -> b.length() < a.length() ? b : a);
      }
    } else if (readings > 0) {
      seen.putIfAbsent(readings > 1 ? Spelling.DAY_OR_MONTH : Spelling.YEAR_LAST, value);
    } else if (ISO_DATE.matcher(value).matches()) {
      seen.putIfAbsent(Spelling.ISO_DATE, value);
    } else if (GROUP_OR_FRACTION.matcher(value).matches()) {
      seen.putIfAbsent(Spelling.GROUP_OR_FRACTION, value);
    } else if (DECIMAL_COMMA.matcher(value).matches()) {
      seen.putIfAbsent(Spelling.DECIMAL_COMMA, value);
    }
  }
}
