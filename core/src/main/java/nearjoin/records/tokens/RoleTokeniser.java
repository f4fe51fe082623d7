package nearjoin.records.tokens;

import com.dynatrace.hash4j.hashing.Hasher64;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import nearjoin.records.roles.ColumnRole;
import nearjoin.records.roles.RoleReader;

/** Reads one office's records under a rule by roles. Each thread needs its own. */
final class RoleTokeniser {
  private final RoleReader reader;
  private final int gramLength;
  private final List<ColumnRole> counted;
  private final List<ColumnRole> agreed;
  private final boolean needsAgreed;
  private final List<Condition> conditions = new ArrayList<>();

  /**
   * One role under {@code where} or {@code except}.
   *
   * @param values the empty set stands for no value
   * @param wanted whether a covered record has one of them
   */
  private record Condition(
      ColumnRole role, boolean anyValue, Set<Set<String>> values, boolean wanted) {
    static Condition of(RoleReader reader, String name, List<String> values, boolean wanted) {
      ColumnRole role = ColumnRole.parse(name);
      // Only a rule from before RuleValueCheck has values that give no word.
      Set<Set<String>> read =
          values.stream()
              .map(it -> reader.wordsOfRuleValue(role, it))
              .filter(it -> !it.isEmpty() || values.contains(""))
              .collect(Collectors.toSet());
      return new Condition(role, values.contains("*"), read, wanted);
    }

    boolean isMetBy(List<String> words) {
      return wanted == ((anyValue && !words.isEmpty()) || values.contains(Set.copyOf(words)));
    }
  }

  RoleTokeniser(MatchSettings rule) {
    reader = rule.roleReader();
    gramLength = rule.gramLength();
    counted = rule.fields().stream().map(ColumnRole::parse).distinct().toList();
    Agreement same = rule.same();
    agreed = same == null ? List.of() : same.names().map(ColumnRole::parse).toList();
    Coverage coverage = rule.coverage();
    needsAgreed = coverage != null;
    if (coverage != null) {
      coverage
          .where()
          .forEach((role, values) -> conditions.add(Condition.of(reader, role, values, true)));
      coverage
          .except()
          .forEach((role, values) -> conditions.add(Condition.of(reader, role, values, false)));
    }
  }

  TokenSet tokenise(byte[] fields, Hasher64 hasher) {
    Map<String, List<String>> record = valuesOf(fields);
    List<NavigableSet<String>> toAgree = agreedWords(record);
    List<String> tokens = new ArrayList<>();
    if (isCovered(record, toAgree)) {
      counted.forEach(role -> tokens.addAll(role.tokens(reader.words(role, record), gramLength)));
    }
    boolean tagged = !toAgree.isEmpty() && !tokens.isEmpty();
    return TokenSet.of(tokens, tagged ? AgreedWords.tag(toAgree) : new byte[0], hasher);
  }

  boolean hasTokens(byte[] fields) {
    Map<String, List<String>> record = valuesOf(fields);
    return isCovered(record, agreedWords(record))
        && counted.stream().anyMatch(role -> !reader.words(role, record).isEmpty());
  }

  /** Under {@code where} and {@code except} alone. */
  boolean meetsConditions(byte[] fields) {
    return meetsConditions(valuesOf(fields));
  }

  /** Of each role that must agree. */
  List<NavigableSet<String>> agreedWords(byte[] fields) {
    return agreedWords(valuesOf(fields));
  }

  private boolean isCovered(Map<String, List<String>> record, List<NavigableSet<String>> toAgree) {
    return !(needsAgreed && toAgree.stream().anyMatch(Set::isEmpty)) && meetsConditions(record);
  }

  private boolean meetsConditions(Map<String, List<String>> record) {
    return conditions.stream().allMatch(it -> it.isMetBy(reader.words(it.role(), record)));
  }

  private List<NavigableSet<String>> agreedWords(Map<String, List<String>> record) {
    return agreed.stream()
        .<NavigableSet<String>>map(role -> new TreeSet<>(reader.words(role, record)))
        .toList();
  }

  private Map<String, List<String>> valuesOf(byte[] fields) {
    return Fields.valuesByField(fields, reader::reads);
  }
}
