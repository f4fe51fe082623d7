package nearjoin.client.ingest.guards;

import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import nearjoin.records.rows.CellRules;
import nearjoin.records.rows.CellRules.DateOrder;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.records.tokens.ValidRecord;

/** Looks through a sample of one office's records for spellings that can be read in two ways. */
public final class ValueSurvey {
  private static final int FIRST_RECORDS = 2_000;
  private static final int THEN_ONE_IN = 64;
  private static final int MAX_FIELDS = 500;

  private static final Pattern ISO_DATE = Pattern.compile("[0-9]{4}-[0-9]{2}-[0-9]{2}.*");
  private static final Pattern DIGITS = Pattern.compile("[0-9]+");
  private static final Pattern GROUP_OR_FRACTION = Pattern.compile("-?[1-9][0-9]{0,2}[.,][0-9]{3}");
  private static final Pattern DECIMAL_COMMA =
      Pattern.compile("-?([0-9.]+,[0-9]{1,2}|[0-9]{1,3}(\\.[0-9]{3}){2,}|[0-9]{4,},[0-9]+)");

  private static final Pattern DAY_OR_MONTH =
      Pattern.compile(
          "(?<![-/.0-9])(0?[1-9]|1[0-2])([-/.] ?)(0?[1-9]|1[0-2])\\2(1[5-9]|2[01])[0-9]{2}(?![-/0-9])");
  private static final Pattern GROUP_IN_TEXT =
      Pattern.compile("(?<![.,0-9])[1-9][0-9]{0,2}[.,][0-9]{3}(?![.,]?[0-9])");
  private static final Pattern FRACTION =
      Pattern.compile("(?<![0-9.])[0-9]++\\.[0-9]++(?!\\.[0-9])");
  private static final int MANY = 12;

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
    UNPADDED,
    SHORT_YEAR,
    /** With other text in its cell, or in a form that {@code --dates} does not read. */
    DATE_IN_TEXT,
    ISO_IN_TEXT,
    AMOUNT_IN_TEXT,
    /** Some value is {@code t} or {@code f}. */
    TRUTH_LETTER,
    NO_TRUTH_LETTER,
    /** A shape in a form that tokens do not leave out. */
    MANY_DECIMALS
  }

  /** By the field's name in lower case, an example of each spelling. */
  final Map<String, Map<Spelling, String>> fields = new TreeMap<>();

  final Set<String> nullWords = new TreeSet<>();
  private long records;

  /** Those of the sample, in lower case. */
  public Set<String> fieldNames() {
    return fields.keySet();
  }

  public void add(ValidRecord record) {
    if (++records <= FIRST_RECORDS || records % THEN_ONE_IN == 0) {
      Fields.valuesByField(record.fields()).forEach((field, values) -> add(record, field, values));
    }
  }

  private void add(ValidRecord record, String field, List<String> values) {
    String name = field.toLowerCase(Locale.ROOT);
    Map<Spelling, String> seen = fields.getOrDefault(name, new EnumMap<>(Spelling.class));
    if (fields.size() < MAX_FIELDS) {
      fields.put(name, seen);
    }
    values.forEach(value -> add(seen, value));
    if (hasManyDecimals(values) && !seen.containsKey(Spelling.MANY_DECIMALS) && !field.isBlank()) {
      var alone = new MatchSettings(Threshold.DEFAULT, "words", List.of(field));
      if (hasManyDecimals(new Tokeniser(alone).tokenise(record.fields()).tokens())) {
        seen.put(Spelling.MANY_DECIMALS, "");
      }
    }
  }

  private static boolean hasManyDecimals(List<String> texts) {
    return texts.stream().flatMap(text -> FRACTION.matcher(text).results()).limit(MANY).count()
        == MANY;
  }

  private void add(Map<Spelling, String> seen, String value) {
    if (CellRules.NULL_WORDS.contains(value)) {
      nullWords.add(value);
    }
    if (value.isEmpty()) {
      return;
    }
    boolean truth = value.equals("t") || value.equals("f");
    seen.putIfAbsent(truth ? Spelling.TRUTH_LETTER : Spelling.NO_TRUTH_LETTER, truth ? value : "");
    if (value.charAt(0) > '9' || value.length() > 32) {
      addText(seen, value);
      return;
    }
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
    } else if (CellRules.lacksCentury(value)) {
      seen.putIfAbsent(Spelling.SHORT_YEAR, value);
    } else {
      addText(seen, value);
    }
  }

  private static void addText(Map<Spelling, String> seen, String value) {
    Matcher found = DAY_OR_MONTH.matcher(value);
    if (found.find()) {
      seen.putIfAbsent(Spelling.DATE_IN_TEXT, found.group());
    }
    if (found.reset().usePattern(ISO_DATE).find()) {
      seen.putIfAbsent(Spelling.ISO_IN_TEXT, "");
    }
    if (value.chars().anyMatch(Character::isLetter)
        && found.reset().usePattern(GROUP_IN_TEXT).find()) {
      seen.putIfAbsent(Spelling.AMOUNT_IN_TEXT, found.group());
    }
  }
}
