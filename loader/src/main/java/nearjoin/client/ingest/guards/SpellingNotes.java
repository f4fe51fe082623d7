package nearjoin.client.ingest.guards;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import nearjoin.client.ingest.guards.ValueSurvey.Spelling;
import nearjoin.records.rows.CellRules;
import nearjoin.records.rows.Columns;
import nearjoin.records.rows.NestedMembers;

/** Says where offices' spellings may keep their records apart, and which option settles it. */
public final class SpellingNotes {
  private record Example(String office, String value) {}

  private final CellRules rules;
  private final Set<String> nullWords = new TreeSet<>();
  private final Set<String> officesWithNullWords = new TreeSet<>();

  /** By field, the shortest example of each spelling. */
  private final Map<String, Map<Spelling, Example>> fields = new LinkedHashMap<>();

  public SpellingNotes(CellRules rules) {
    this.rules = rules;
  }

  public synchronized void add(String office, ValueSurvey survey) {
    if (!survey.nullWords.isEmpty()) {
      nullWords.addAll(survey.nullWords);
      officesWithNullWords.add(office);
    }
    survey.fields.forEach(
        (field, own) -> {
          Map<Spelling, Example> all = fields.computeIfAbsent(field, _ -> new HashMap<>());
          own.forEach(
              (spelling, value) -> {
                if (spelling != Spelling.UNPADDED || !own.containsKey(Spelling.ZERO_PADDED)) {
                  all.merge(spelling, new Example(office, value), SpellingNotes::shorter);
                }
              });
        });
  }

  public synchronized List<String> lines() {
    Findings notes = new Findings();
    if (!nullWords.isEmpty()) {
      int more = officesWithNullWords.size() - 1;
      notes.add(
          "%s%s: some values are %s, which count as words. If they mean \"no value\", load again with %s."
              .formatted(
                  officesWithNullWords.iterator().next(),
                  more > 0 ? " and " + more + " more" : "",
                  String.join(" or ", nullWords),
                  nullWords.stream()
                      .map("--null '%s'"::formatted)
                      .collect(Collectors.joining(" "))));
    }
    fields.forEach((field, seen) -> about(field, seen).forEach(notes::add));
    fields.forEach((field, seen) -> aboutCounting(field, seen).forEach(notes::add));
    if (rules.dates() != null
        && !fields.isEmpty()
        && fields.values().stream()
            .noneMatch(
                seen ->
                    seen.containsKey(Spelling.ISO_DATE)
                        || seen.containsKey(Spelling.ISO_IN_TEXT))) {
      notes.add("--dates changed no cell of the sample. It reads dates such as 03/04/2019.");
    }
    return notes.lines();
  }

  private List<String> about(String field, Map<Spelling, Example> seen) {
    List<String> notes = new ArrayList<>();
    Example date = seen.get(Spelling.DAY_OR_MONTH);
    if (date == null && seen.containsKey(Spelling.ISO_DATE)) {
      date = seen.get(Spelling.YEAR_LAST);
    }
    if (date != null && rules.dates() == null) {
      notes.add(
          """
          %s: '%s' has dates such as %s. Where day and month could be swapped, they match only \
          dates that are written alike. Say which comes first: --dates dmy, or --dates mdy. \
          You are then shown the columns to choose from."""
              .formatted(date.office, field, date.value));
    }
    Example shortYear = seen.get(Spelling.SHORT_YEAR);
    if (shortYear != null && rules.dates() == null) {
      notes.add(
          """
          %s: '%s' has %s. If that is a date, it matches only those that are written alike. \
          Give the order and the century, as in --dates dmy --years-from 1950. \
          You are then shown the columns to choose from."""
              .formatted(shortYear.office, field, shortYear.value));
    }
    Example day = seen.get(Spelling.DAY_NUMBER);
    Example iso = seen.get(Spelling.ISO_DATE);
    if (day != null && iso != null) {
      notes.add(
          """
          %s: '%s' has %s, where %s has dates such as %s. If that is a spreadsheet's number for a day, \
          format the column as dates and export it again."""
              .formatted(day.office, field, day.value, iso.office, iso.value));
    }
    Example comma = seen.get(Spelling.DECIMAL_COMMA);
    Example either = seen.get(Spelling.GROUP_OR_FRACTION);
    if (comma != null && either != null && !rules.decimalComma()) {
      notes.add(
          """
          %s: '%s' has %s, but %s in %s is read with a decimal point. \
          Load the files that have decimal commas with --decimal-comma."""
              .formatted(comma.office, field, comma.value, either.value, either.office));
    }
    Example padded = seen.get(Spelling.ZERO_PADDED);
    Example bare = seen.get(Spelling.UNPADDED);
    if (padded != null && bare != null && bare.value.length() < padded.value.length()) {
      notes.add(
          """
          %s writes '%s' with leading zeros (%s), and %s without (%s), so these values do not match. \
          If the zeros mean nothing, load again with --strip-zeros '%2$s'."""
              .formatted(padded.office, field, padded.value, bare.office, bare.value));
    }
    return notes;
  }

  /** On values that count in another way than their column's options or form suggest. */
  private List<String> aboutCounting(String field, Map<Spelling, Example> seen) {
    Map<Spelling, String> advice = new EnumMap<>(Spelling.class);
    if (rules.dates() != null && isNamed(field, rules.dateColumns())) {
      advice.put(Spelling.DATE_IN_TEXT, "has %s in a form that --dates left as written.");
    }
    if (rules.decimalComma()) {
      advice.put(
          Spelling.AMOUNT_IN_TEXT,
          "has %s among other text, where --decimal-comma left it as written.");
    }
    if (!seen.containsKey(Spelling.NO_TRUTH_LETTER)) {
      advice.put(
          Spelling.TRUTH_LETTER,
          "has only letters such as %s. If they mean true and false, load again with --booleans '%s'.");
    }
    if (!isNamed(field, rules.numberLists())) {
      advice.put(
          Spelling.MANY_DECIMALS,
          "has many decimal numbers, which count as words. If they are coordinates, load again with --exclude '%2$s'.");
    }
    List<String> notes = new ArrayList<>();
    advice.forEach(
        (spelling, text) -> {
          Example example = seen.get(spelling);
          if (example != null) {
            notes.add(example.office + ": '" + field + "' " + text.formatted(example.value, field));
          }
        });
    return notes;
  }

  /** A feature's property is saved without its path. */
  private static boolean isNamed(String field, List<String> names) {
    return Columns.isAmong(field, names)
        || names.stream().map(NestedMembers::withinFeature).anyMatch(field::equalsIgnoreCase);
  }

  private static Example shorter(Example first, Example second) {
    return second.value.length() < first.value.length() ? second : first;
  }
}
