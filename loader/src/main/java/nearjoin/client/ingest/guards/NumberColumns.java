package nearjoin.client.ingest.guards;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import nearjoin.records.rows.CellRules;
import nearjoin.records.rows.Columns;
import nearjoin.records.rows.NestedMembers;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** Refuses the columns of numbers whose meaning only the user can tell, and names the option. */
public final class NumberColumns {
  /** Four corners. */
  private static final int NUMBERS_OF_AN_OUTLINE = 8;

  private static final int MOST_FIELDS = 500;
  private static final Pattern DECIMAL = Pattern.compile("[0-9]+\\.[0-9]+");
  private static final Pattern LIST =
      Pattern.compile(
          "(?:[.,][0-9]++(?![.][0-9])[^0-9]{1,4}+[0-9]++){%d}[.,][0-9]"
              .formatted(NUMBERS_OF_AN_OUTLINE - 1));
  private static final Pattern DOTTED_CODE =
      Pattern.compile(
          "[0-9]{1,3}(\\.[0-9]{1,3}){1,8}\\.[0-9]{3}|[0-9]{1,3}\\.[0-9]{3}(\\.[0-9]{1,3}){1,8}");
  private static final Pattern MILLIONS = Pattern.compile("[1-9][0-9]{6,}");

  private final CellRules rules;
  private final Map<String, String> codes = new TreeMap<>();
  private final Set<String> withMillions = new HashSet<>();
  private final Map<String, Tokeniser> tokenisers = new TreeMap<>();
  private @Nullable String outline;

  public NumberColumns(CellRules rules) {
    this.rules = rules;
  }

  public void add(ValidRecord record) {
    if (outline == null && marksInNumbers(record.fields()) >= NUMBERS_OF_AN_OUTLINE) {
      ValidRecord apart = NestedMembers.lifted(record, rules.numberLists());
      Fields.valuesByField(apart.fields())
          .forEach((field, values) -> seekOutline(apart, field, values));
    }
    if (rules.decimalComma() && rules.decimalColumns().isEmpty()) {
      Fields.valuesByField(record.fields()).forEach(this::seekCodes);
    }
  }

  public Optional<String> doubt() {
    if (outline != null) {
      return Optional.of(
          """
          '%s' has a list of decimal numbers that outweighs the rest of its record. If it is an outline, \
          which neighbours share, add --exclude '%1$s'. If the numbers should count, add --number-lists '%1$s'."""
              .formatted(outline));
    }
    return codes.keySet().stream()
        .filter(withMillions::contains)
        .findFirst()
        .map(
            field ->
                "'%s' has %s, so its other values may be codes too. %s"
                    .formatted(field, codes.get(field), CellRules.DECIMAL_ADVICE));
  }

  /** The tokeniser has the last word, since it leaves out the shapes that it can tell. */
  private void seekOutline(ValidRecord record, String field, List<String> values) {
    if (!field.isBlank()
        && tokenisers.size() < MOST_FIELDS
        && !Columns.isAmong(field, rules.numberLists())
        && LIST.matcher(String.join(" ", values)).find()) {
      long numbers = tokensOf(record, field).stream().filter(DECIMAL.asMatchPredicate()).count();
      if (numbers > 0 && 2 * numbers > tokensOf(record, "").size()) {
        outline = field;
      }
    }
  }

  /** Of one field, or of all for no name. */
  private List<String> tokensOf(ValidRecord record, String field) {
    return tokenisers
        .computeIfAbsent(
            field,
            _ ->
                new Tokeniser(
                    MatchSettings.DEFAULT.wordsOf(field.isEmpty() ? List.of() : List.of(field))))
        .tokenise(record.fields())
        .tokens();
  }

  /** The option has joined the groups of 12.345.678 by now, and left 12.34.567 alone. */
  private void seekCodes(String field, List<String> values) {
    for (String value : values) {
      if (codes.size() < MOST_FIELDS && DOTTED_CODE.matcher(value).matches()) {
        codes.putIfAbsent(field, value);
      } else if (withMillions.size() < MOST_FIELDS && MILLIONS.matcher(value).matches()) {
        withMillions.add(field);
      }
    }
  }

  private static int marksInNumbers(byte[] json) {
    int marks = 0;
    for (int at = 1; at < json.length; at++) {
      boolean mark = json[at - 1] == '.' || json[at - 1] == ',';
      marks += mark && json[at] >= '0' && json[at] <= '9' ? 1 : 0;
    }
    return marks;
  }
}
