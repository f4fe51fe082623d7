package nearjoin.records.rows;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** How the rows of a table become records: some columns are the id, and the others are fields. */
public final class Columns {
  /**
   * A database's text for a typed number, or a list of those. Its decimal mark is known, so {@code
   * --decimal-comma} leaves it alone.
   */
  public record Numbers(Object value) {}

  private record Field(int column, SerializedString name, CellRules rules) {}

  private final List<String> names;
  private final RowOptions options;
  private final List<Integer> key;
  private final List<Field> fields = new ArrayList<>();
  private final List<String> renamed = new ArrayList<>();

  /** Those that options may use: the table's, and those under which its fields are saved. */
  private final List<String> knownNames;

  /** Key columns with a cell that the options would have changed in a field. */
  private final Set<String> keptAsWritten = new ConcurrentSkipListSet<>();

  /** Names that are missing or taken are made up, since a field's name counts for nothing. */
  public Columns(List<String> names, RowOptions options) {
    this(names, names, options);
  }

  /**
   * For a database that has itself renamed repeats. Options also reach those as {@code written}.
   */
  public Columns(List<String> names, List<String> written, RowOptions options) {
    this.names = names;
    this.options = options;
    List<String> keyNames = options.id().keyAmong(names).orElse(options.id().keys().getFirst());
    key = keyNames.stream().map(this::onlyColumn).toList();
    knownNames = new ArrayList<>(names);
    Set<String> taken = new HashSet<>(Set.of(ValidRecord.ID));
    Set<String> takenAsWritten = new HashSet<>(taken);
    for (int column = 0; column < names.size(); column++) {
      String wanted = nameAt(written, column);
      String numbered = freeName(wanted, takenAsWritten);
      takenAsWritten.add(numbered);
      String free = freeName(nameAt(names, column), taken);
      taken.add(free);
      String alias =
          !numbered.equals(wanted) && isAmong(numbered, options.namedColumns()) ? numbered : free;
      if (!key.contains(column)) {
        knownNames.addAll(List.of(free, alias));
      }
      if (!key.contains(column)
          && !isAmong(wanted, options.excluded())
          && !isAmong(alias, options.excluded())
          && !isAmong(free, options.excluded())) {
        fields.add(
            new Field(
                column,
                new SerializedString(free),
                options.cells().in(wanted, alias, holdsDates(alias))));
        if (!free.equals(wanted)) {
          renamed.add(free);
        }
      }
    }
  }

  private static String nameAt(List<String> names, int column) {
    return names.get(column).isEmpty() ? "column " + (column + 1) : names.get(column);
  }

  /** A name stands for one column only, since its namesake may hold codes. */
  private boolean holdsDates(String field) {
    return options.cells().dateColumns().stream().anyMatch(it -> meantBy(it).test(field));
  }

  /** Whether the column, counted from 0, goes into the id or a field. */
  public boolean uses(int column) {
    return key.contains(column) || fields.stream().anyMatch(field -> field.column == column);
  }

  /** As they are saved. */
  public List<String> fieldNames() {
    return fields.stream().map(field -> field.name.getValue()).toList();
  }

  /** The columns that make the id; none for numbered rows. */
  public List<Integer> key() {
    return key;
  }

  /** The id's column, or the first of them; for numbered rows, the first of all. */
  public int firstOfKey() {
    return key.isEmpty() ? 0 : key.getFirst();
  }

  /** The columns that the options name, but that the table lacks. */
  public List<String> lacking() {
    return options.namedColumns().stream().filter(name -> !isAmong(name, knownNames)).toList();
  }

  public List<String> notes() {
    return renamed.isEmpty()
        ? List.of()
        : List.of(
            "Columns whose names are taken are saved as '" + String.join("', '", renamed) + "'.");
  }

  /** Those, and one for each column that was asked for and is {@link #lacking}. */
  public List<String> notesOnHeader() {
    List<String> all = new ArrayList<>(notes());
    lacking().forEach(name -> all.add("There is no column '" + name + "'."));
    return all;
  }

  /** About the rows that have been read. */
  public List<String> notesOnKey() {
    return keptAsWritten.stream()
        .map(
            """
            '%s' is part of the id, so --null, --dates and --decimal-comma left it as written. \
            Only --strip-zeros changes an id."""
                ::formatted)
        .toList();
  }

  /** The row's id, without spaces around its parts. Rows are numbered from 1. */
  public String id(List<? extends @Nullable Object> row, long number) {
    List<String> parts = new ArrayList<>(1);
    key.forEach(column -> parts.add(keyPart(column, row.get(column))));
    return options.id().id(key.isEmpty() ? List.of(Long.toString(number)) : parts);
  }

  /** Each value is text, or something with a JSON form. Nulls and empty text give no field. */
  public ValidRecord toRecord(String id, List<? extends @Nullable Object> row) {
    ByteArrayOutputStream json = new ByteArrayOutputStream(0);
    try (JsonGenerator out = Json.MAPPER.createGenerator(json)) {
      out.writeStartObject();
      writeFields(row, out);
      out.writeEndObject();
    } catch (IOException e) {
      throw new IllegalArgumentException("A row has no JSON form", e);
    }
    return ValidRecord.parse(id, json.toByteArray());
  }

  private void writeFields(List<? extends @Nullable Object> row, JsonGenerator out)
      throws IOException {
    for (Field field : fields) {
      Object value = row.get(field.column);
      CellRules rules = value instanceof Numbers ? field.rules.withoutDecimalComma() : field.rules;
      if (value instanceof Numbers(Object plain)) {
        value = plain;
      }
      if (value instanceof String cell) {
        value = respell(cell, field, rules);
      } else if (value instanceof RawValue && rules.nulls().contains(JsonText.plain(value))) {
        value = null;
      } else if (value != null && !rules.equals(CellRules.NONE)) {
        value = JsonText.withStrings(value, text -> respell(text, field, rules));
      }
      if (value != null && !value.equals("")) {
        out.writeFieldName(field.name);
        if (value instanceof String text) {
          out.writeString(text);
        } else {
          out.writePOJO(value);
        }
      }
    }
  }

  private static String respell(String cell, Field field, CellRules rules) {
    if (rules.maySpoil(cell)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "'%s' has %s, which may be an amount or an address. %s"
              .formatted(field.name.getValue(), cell, CellRules.DECIMAL_ADVICE));
    }
    return rules.apply(cell);
  }

  /** Shows the row's texts that {@code --dates} applies to, as written, each with its field. */
  public void forEachDateCell(
      List<? extends @Nullable Object> row, BiConsumer<String, String> viewer) {
    for (Field field : fields) {
      Object value = row.get(field.column);
      if (field.rules.dates() == null || value == null || value instanceof Numbers) {
        continue;
      }
      JsonText.withStrings(
          value,
          cell -> {
            if (!field.rules.nulls().contains(cell)) {
              viewer.accept(field.name.getValue(), cell);
            }
            return cell;
          });
    }
  }

  /** The name itself, or if that is taken, {@code name (2)} and so on. */
  public static String freeName(String wanted, Set<String> taken) {
    String free = wanted;
    for (int copy = 2; taken.contains(free); copy++) {
      free = wanted + " (" + copy + ")";
    }
    return free;
  }

  private String keyPart(int column, @Nullable Object value) {
    String cell = keyText(column, value).strip();
    CellRules rules = options.cells().in(names.get(column));
    String part = rules.ofId().apply(cell);
    if (!part.equals(rules.apply(cell))) {
      keptAsWritten.add(names.get(column));
    }
    return part;
  }

  private String keyText(int column, @Nullable Object value) {
    return switch (value) {
      case null -> "";
      case Numbers(Object plain) -> keyText(column, plain);
      case String _, Boolean _ -> value.toString();
      default ->
          JsonText.textOrWholeNumber(value)
              .orElseThrow(
                  () ->
                      new NearjoinException(
                          ErrorCode.BAD_INPUT,
                          "Its '%s' is part of the id, so it must be text or a whole number."
                              .formatted(names.get(column))));
    };
  }

  /** Letter case counts only between columns that differ in nothing else. */
  private Predicate<String> meantBy(String name) {
    return names.contains(name) ? name::equals : name::equalsIgnoreCase;
  }

  private int onlyColumn(String name) {
    Predicate<String> wanted = meantBy(name);
    int[] matches =
        IntStream.range(0, names.size()).filter(at -> wanted.test(names.get(at))).toArray();
    if (matches.length != 1) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "Exactly one column must be named '%s', or what --id-column says. The columns are %s."
              .formatted(name, names));
    }
    return matches[0];
  }

  public static boolean isAmong(String name, Collection<String> names) {
    return names.stream().anyMatch(name::equalsIgnoreCase);
  }
}
