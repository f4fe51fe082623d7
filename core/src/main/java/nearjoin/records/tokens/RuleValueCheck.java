package nearjoin.records.tokens;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.roles.ColumnMap;
import nearjoin.records.roles.ColumnMaps;
import nearjoin.records.roles.ColumnRole;
import nearjoin.records.roles.RoleReader;

/**
 * Refuses a value that a rule's roles cannot read, and that would therefore match no record. Only
 * rules that are being submitted are checked, since those in the log must always open.
 */
public final class RuleValueCheck {
  private final MatchSettings rule;
  private final ColumnMaps maps;

  private RuleValueCheck(MatchSettings rule, ColumnMaps maps) {
    this.rule = rule;
    this.maps = maps;
  }

  public static void requireReadable(MatchSettings cluster) {
    for (MatchSettings rule : cluster.byRule()) {
      ColumnMaps maps = rule.columns();
      ByRole byRole = rule.byRole();
      Coverage coverage = rule.coverage();
      if (maps != null && byRole != null && coverage != null) {
        var check = new RuleValueCheck(rule, maps);
        coverage.where().forEach(check::condition);
        coverage.except().forEach(check::condition);
        byRole.none().stream().filter(it -> !it.isBlank()).forEach(check::placeholder);
      }
    }
  }

  private void condition(String name, List<String> values) {
    ColumnRole role = ColumnRole.parse(name);
    for (String value : values) {
      if (!value.isEmpty()
          && !value.equals("*")
          && !isRead(role, value, it -> it.wordsOfRuleValue(role, value))) {
        throw refusal(
            "The role '%s' cannot read '%s'. Write it as 'nearjoin rules --help' shows, or \"\" for records without a value."
                .formatted(role, value));
      }
    }
  }

  private void placeholder(String value) {
    long readers =
        rule.names()
            .map(ColumnRole::parse)
            .flatMap(role -> Stream.of(role, role.whole()))
            .distinct()
            .filter(role -> isRead(role, value, it -> it.wordsOfPlaceholder(role, value)))
            .count();
    if (readers == 0) {
      throw refusal(
          "None of its roles can read '%s' under 'none'. Correct it, or remove it: what a role cannot read is no value anyway."
              .formatted(value));
    }
  }

  /** Throws if offices that have the role would read it differently. */
  private boolean isRead(ColumnRole role, String value, Function<RoleReader, Set<String>> reading) {
    List<ColumnMap> all = maps.all().stream().map(ColumnMaps.Layout::map).toList();
    List<ColumnMap> holding =
        all.stream().filter(it -> !it.columnsOf(role.whole()).isEmpty()).toList();
    // Of a map, only the order of its dates bears on a value.
    Map<String, ColumnMap> byOrder = new HashMap<>();
    (holding.isEmpty() ? all : holding).forEach(it -> byOrder.put(String.valueOf(it.dates()), it));
    Set<Set<String>> readings =
        byOrder.values().stream()
            .map(it -> reading.apply(rule.through(it).roleReader()))
            .collect(Collectors.toSet());
    if (readings.size() > 1) {
      throw refusal(
          "The offices' maps read '%s' as different dates. Write it year first, as in 1977-05-17."
              .formatted(value));
    }
    return !readings.contains(Set.<String>of());
  }

  private NearjoinException refusal(String message) {
    return MatchSettings.refusal("Rule '" + rule.rule() + "': " + message);
  }
}
