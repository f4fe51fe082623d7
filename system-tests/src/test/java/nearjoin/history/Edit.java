package nearjoin.history;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.common.codec.Hashes;

/**
 * One change to one record. No two edits have the same content, so a put takes exactly one sequence
 * number at its office however often it is retried. A deletion takes one for each try that is
 * saved.
 *
 * @param serial unique in the script; it names the record's only field, and names give no tokens
 * @param tokens distinct, and in a form that the tokeniser leaves alone
 * @param forRules whether the record also has the fields by which {@link ModelRule}s differ. They
 *     add no token
 * @param inTable whether its fields are the {@link #COLUMNS}, less the empty ones
 */
public record Edit(
    int serial,
    String id,
    boolean deletes,
    List<String> tokens,
    boolean forRules,
    boolean inTable) {
  public static final List<String> COLUMNS = List.of("text", "sort", "part", "key");
  static final List<String> SORTS = List.of("+", "-", "=");

  public Edit(int serial, String id, boolean deletes, List<String> tokens) {
    this(serial, id, deletes, tokens, false);
  }

  public Edit(int serial, String id, boolean deletes, List<String> tokens, boolean forRules) {
    this(serial, id, deletes, tokens, forRules, false);
  }

  Edit withFieldsForRules() {
    return new Edit(serial, id, deletes, tokens, !deletes);
  }

  /** Near-copies are mostly of one sort. Now and then a write changes nothing but the sort. */
  String sort() {
    long least = tokens.stream().mapToLong(it -> Hashes.mix(it.hashCode())).min().orElse(0);
    return SORTS.get(Math.floorMod(least + (serial % 11 == 0 ? 1 : 0), SORTS.size()));
  }

  /**
   * One of the tokens, which near-copies mostly share. Now and then a write changes nothing but
   * this, or leaves it empty.
   */
  String key() {
    return tokens.stream()
        .sorted(Comparator.comparingLong(it -> Hashes.mix(it.hashCode() + 1L)))
        .skip(serial % 7 == 0 ? 1 : 0)
        .findFirst()
        .filter(_ -> serial % 13 != 0)
        .orElse("");
  }

  /** About half of the tokens. */
  List<String> part() {
    return tokens.stream().filter(it -> it.hashCode() % 2 == 0).toList();
  }

  public String text() {
    return String.join(" ", tokens);
  }

  /** The id, and then one for each of the {@link #COLUMNS}. */
  public List<String> cells() {
    return forRules
        ? List.of(id, text(), sort(), String.join(" ", part()), key())
        : List.of(id, text(), "", "", "");
  }

  public String json() {
    if (inTable) {
      List<String> cells = cells();
      return IntStream.range(1, cells.size())
          .filter(at -> !cells.get(at).isEmpty())
          .mapToObj(at -> ",\"%s\":\"%s\"".formatted(COLUMNS.get(at - 1), cells.get(at)))
          .collect(Collectors.joining("", "{\"id\":\"" + id + "\"", "}"));
    }
    String more =
        forRules
            ? ",\"sort\":\"%s\",\"part\":\"%s\",\"key\":\"%s\""
                .formatted(sort(), String.join(" ", part()), key())
            : "";
    return "{\"id\":\"%s\",\"f%d\":\"%s\"%s}".formatted(id, serial, text(), more);
  }
}
