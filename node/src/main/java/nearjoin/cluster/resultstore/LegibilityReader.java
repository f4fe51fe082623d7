package nearjoin.cluster.resultstore;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import nearjoin.records.roles.ColumnRole;
import nearjoin.records.roles.RoleReader;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Tokeniser;
import org.jspecify.annotations.Nullable;

/** Makes the {@link Legibility.Columns} of one office's records. For one thread. */
final class LegibilityReader {
  private final List<OneRule> rules;
  private final Supplier<Set<String>> officesColumns;

  private record OneRule(MatchSettings settings, Tokeniser tokeniser, @Nullable RoleReader roles) {}

  /** Takes a run's settings at the office. */
  LegibilityReader(MatchSettings settings, Supplier<Set<String>> officesColumns) {
    this.officesColumns = officesColumns;
    rules =
        settings.byRule().stream()
            .map(
                it ->
                    new OneRule(
                        it, new Tokeniser(it), it.byRole() == null ? null : it.roleReader()))
            .toList();
  }

  Legibility.Columns read(byte[] record) {
    Map<String, List<String>> values = Fields.valuesByField(record);
    Set<String> filled =
        values.entrySet().stream()
            .filter(it -> !it.getValue().stream().allMatch(String::isBlank))
            .map(it -> Legibility.nameOf(it.getKey()))
            .collect(Collectors.toSet());
    Set<String> comparedUnder = new HashSet<>();
    Set<String> named = new HashSet<>();
    Set<String> spoilt = new HashSet<>();
    for (OneRule rule : rules) {
      if (rule.tokeniser().hasTokens(record)) {
        comparedUnder.add(rule.settings().rule());
      }
      rule.settings().namedFields().forEach(it -> named.add(Legibility.nameOf(it)));
      RoleReader reader = rule.roles();
      for (ColumnRole role : rule.settings().namedRoles()) {
        List<String> columns =
            Objects.requireNonNull(rule.settings().columns()).sole().columnsOf(role).stream()
                .map(Legibility::nameOf)
                .toList();
        named.addAll(columns);
        if (reader != null && cannotRead(reader, role, values)) {
          columns.stream().filter(filled::contains).forEach(spoilt::add);
        }
      }
    }
    Set<String> read = those(named, it -> filled.contains(it) && !spoilt.contains(it));
    Set<String> emptied =
        values.keySet().stream()
            .map(Legibility::nameOf)
            .filter(it -> named.contains(it) && !filled.contains(it))
            .filter(it -> officesColumns.get().contains(it))
            .collect(Collectors.toSet());
    Set<String> lacking = those(named, it -> !read.contains(it) && !emptied.contains(it));
    return new Legibility.Columns(
        comparedUnder,
        read,
        lacking,
        those(lacking, it -> spoilt.contains(it) || !officesColumns.get().contains(it)),
        those(filled, it -> !named.isEmpty() && !named.contains(it)));
  }

  /** A placeholder can be read, though it gives no words. */
  private static boolean cannotRead(
      RoleReader reader, ColumnRole role, Map<String, List<String>> values) {
    return reader.words(role, values).isEmpty()
        && reader.wordsOf(role, String.join(" ", reader.texts(role, values))).isEmpty();
  }

  private static Set<String> those(Set<String> names, Predicate<String> wanted) {
    return names.stream().filter(wanted).collect(Collectors.toSet());
  }
}
