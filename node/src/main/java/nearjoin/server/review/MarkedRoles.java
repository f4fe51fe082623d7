package nearjoin.server.review;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import nearjoin.records.roles.ColumnMap;
import nearjoin.records.roles.ColumnRole;
import nearjoin.records.roles.RoleReader;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.MatchSettings;

/**
 * A record as its office's map reads it, so that offices with other columns stand side by side.
 *
 * @param values by field
 */
record MarkedRoles(ColumnMap map, RoleReader reader, Map<String, List<String>> values) {
  private static final Pattern WORD = Pattern.compile("[^\\s,;]+");

  /** Takes a rule by roles, with the maps of all offices. */
  static MarkedRoles of(String office, byte[] fields, MatchSettings rule) {
    ColumnMap map = Objects.requireNonNull(rule.columns()).at(office);
    return new MarkedRoles(map, rule.through(map).roleReader(), Fields.valuesByField(fields));
  }

  /** Each role, the parts that the rule uses, and then the columns that have none. */
  List<MarkedField> beside(MarkedRoles other, MatchSettings rule) {
    List<MarkedField> marked = new ArrayList<>();
    for (ColumnRole role : ColumnRole.values()) {
      boolean counted = rule.fields().contains(role.toString());
      boolean same = rule.mustAgreeIn(role.toString());
      if (map.columnsOf(role.whole()).isEmpty() || !(role.isWhole() || counted || same)) {
        continue;
      }
      String text =
          String.join(
              " ", role.isWhole() ? reader.texts(role, values) : reader.words(role, values));
      BitSet differing = counted || same ? differing(role, text, other) : new BitSet();
      marked.add(
          new MarkedField(
              role.toString(),
              map.columnsOf(role.whole()),
              counted,
              same,
              MarkedField.cut(text, differing, new BitSet())));
    }
    values.forEach(
        (name, texts) -> {
          if (!reader.reads(name)) {
            var whole = new MarkedField.Part(String.join("\n", texts), false, false);
            marked.add(new MarkedField(name, List.of(), false, false, List.of(whole)));
          }
        });
    return marked;
  }

  /** The words that count and that the other lacks in the same role, in their normal form. */
  List<String> wordsLackedBy(MarkedRoles other, MatchSettings rule) {
    return rule.fields().stream()
        .flatMap(role -> lackedBy(other, ColumnRole.parse(role)).stream())
        .toList();
  }

  private List<String> lackedBy(MarkedRoles other, ColumnRole role) {
    Set<String> theirs = Set.copyOf(other.reader.words(role, other.values));
    return reader.words(role, values).stream()
        .filter(it -> !theirs.contains(it))
        .distinct()
        .toList();
  }

  private BitSet differing(ColumnRole role, String text, MarkedRoles other) {
    List<String> lacked = lackedBy(other, role);
    BitSet characters = new BitSet();
    if (reader.words(role, values).size() == 1) {
      // Such as a date or a phone number, which may be written as several words.
      characters.set(0, text.length(), !lacked.isEmpty());
    } else {
      WORD.matcher(text)
          .results()
          .filter(it -> !Collections.disjoint(reader.wordsOf(role, it.group()), lacked))
          .forEach(it -> characters.set(it.start(), it.end()));
    }
    return characters;
  }
}
