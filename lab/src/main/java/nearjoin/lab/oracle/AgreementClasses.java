package nearjoin.lab.oracle;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToIntFunction;
import nearjoin.common.json.Json;
import nearjoin.records.roles.ColumnRole;
import nearjoin.records.roles.RoleReader;
import nearjoin.records.tokens.Agreement;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Tokeniser;

/**
 * Numbers the classes of records that agree in a rule's {@code same} fields. It compares the words
 * themselves, so it would show up a collision of the nodes' tags.
 */
final class AgreementClasses {
  /** Of a record that lacks one of the fields. */
  static final int NONE = -1;

  private final MatchSettings rule;
  private final Map<List<Set<String>>, Integer> numbers = new ConcurrentHashMap<>();
  private final AtomicInteger next = new AtomicInteger();

  AgreementClasses(MatchSettings rule) {
    this.rule = rule;
  }

  /** From a record's fields to its class, for one thread. Without such fields, all are in 0. */
  ToIntFunction<byte[]> reader(String office) {
    Agreement same = rule.same();
    if (same == null) {
      return _ -> 0;
    } else if (rule.readsRoles()) {
      RoleReader roles = rule.at(office).roleReader();
      return record -> {
        Map<String, List<String>> values = Fields.valuesByField(record);
        return numberOf(
            same.fields().stream()
                .map(it -> Set.copyOf(roles.words(ColumnRole.parse(it.getFirst()), values)))
                .toList());
      };
    }
    List<Tokeniser> fields =
        same.fields().stream().map(names -> new Tokeniser(rule.wordsOf(names))).toList();
    var anyField = new Tokeniser(rule.wordsOf(List.of()));
    List<Set<String>> placeholders =
        same.none().stream().map(it -> words(anyField, Json.bytes(Map.of("value", it)))).toList();
    return record -> {
      List<Set<String>> key = new ArrayList<>();
      for (Tokeniser field : fields) {
        Set<String> words = words(field, record);
        Set<String> real = new HashSet<>(words);
        placeholders.stream().filter(words::containsAll).forEach(real::removeAll);

        if (rule.revision() >= MatchSettings.ROLES_REVISION
            && !real.equals(words)
            && !placeholders.contains(words)) {
          Fields.valuesByField(record).entrySet().stream()
              .filter(it -> field.counts(it.getKey()))
              .flatMap(it -> it.getValue().stream())
              .map(it -> words(anyField, Json.bytes(Map.of("value", it))))
              .filter(it -> !placeholders.contains(it))
              .forEach(real::addAll);
          real.retainAll(words);
        }
        key.add(real);
      }
      return numberOf(key);
    };
  }

  private int numberOf(List<Set<String>> key) {
    return key.contains(Set.<String>of())
        ? NONE
        : numbers.computeIfAbsent(key, _ -> next.getAndIncrement());
  }

  private static Set<String> words(Tokeniser tokeniser, byte[] record) {
    return Set.copyOf(tokeniser.tokenise(record).tokens());
  }
}
