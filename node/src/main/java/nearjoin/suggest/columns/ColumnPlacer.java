package nearjoin.suggest.columns;

import static nearjoin.records.roles.ColumnRole.BIRTH_DATE;
import static nearjoin.records.roles.ColumnRole.EMAIL;
import static nearjoin.records.roles.ColumnRole.IDENTIFIER;
import static nearjoin.records.roles.ColumnRole.PHONE;
import static nearjoin.records.roles.ColumnRole.REFERENCE;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.records.roles.ColumnMap;
import nearjoin.records.roles.ColumnMaps;
import nearjoin.records.roles.ColumnRole;
import nearjoin.records.roles.RoleReader;

/** Gives every office a map: first by its own profile, and then in the light of the others'. */
public final class ColumnPlacer {
  private static final int ROUNDS = 3;

  /** Rules must fit their limit in bytes. */
  private static final int MOST_PLACEHOLDERS_OF_A_ROLE = 8;

  private static final int LONGEST_PLACEHOLDER = 24;

  private ColumnPlacer() {}

  /** By office. */
  public static SortedMap<String, ColumnMap> place(
      RecordKind kind, Map<String, OfficeProfile> profiles, int thisYear) {
    SortedMap<String, OfficeColumns> offices = new TreeMap<>();
    SortedMap<String, ColumnMap> maps = new TreeMap<>();
    var peers = new PeerEvidence();
    profiles.forEach(
        (office, profile) ->
            offices.put(
                office, new OfficeColumns(new Evidence(kind, profile.columns(), thisYear))));
    offices.forEach(
        (office, own) -> {
          ColumnMap alone = own.place((_, _) -> 0);
          maps.put(office, alone);
          peers.add(own.columns(), alone);
        });
    double usuallyShared = 0;
    for (int round = 0; round < ROUNDS; round++) {
      double usual = usuallyShared;
      usuallyShared = 0;
      for (Map.Entry<String, ColumnMap> map : maps.entrySet()) {
        OfficeColumns own = Objects.requireNonNull(offices.get(map.getKey()));
        peers.remove(own.columns(), map.getValue());
        usuallyShared +=
            own.columns().stream().mapToDouble(peers::sharedCodes).max().orElse(0) / maps.size();
        map.setValue(own.place((column, role) -> peers.of(column, role, usual)));
        peers.add(own.columns(), map.getValue());
      }
    }
    return maps;
  }

  /**
   * Those of a role's columns, first those that far too many records have, and then those that most
   * offices have.
   */
  public static List<String> placeholders(
      ColumnRole role, Map<String, OfficeProfile> profiles, ColumnMaps maps) {
    Map<Set<String>, List<String>> spellings = new LinkedHashMap<>();
    profiles.forEach(
        (office, profile) ->
            profile.columns().stream()
                .filter(it -> maps.at(office).columnsOf(role).contains(it.name()))
                .flatMap(it -> it.placeholders().stream())
                .filter(
                    it ->
                        it.length() <= LONGEST_PLACEHOLDER
                            && (isPersonal(role)
                                ? Placeholders.isWellKnown(it)
                                : Placeholders.isStock(it)))
                .forEach(
                    it ->
                        spellings
                            .computeIfAbsent(
                                RoleReader.wordsInARule(role, it), _ -> new ArrayList<>())
                            .add(it)));
    spellings.remove(Set.<String>of());
    return spellings.values().stream()
        .sorted(
            Comparator.<List<String>, Boolean>comparing(it -> Placeholders.isStock(it.getFirst()))
                .thenComparingInt(it -> -it.size()))
        .limit(MOST_PLACEHOLDERS_OF_A_ROLE)
        .map(List::getFirst)
        .toList();
  }

  /** Many may rightly share a postcode, a price or the day of a sale. */
  private static boolean isPersonal(ColumnRole role) {
    return EnumSet.of(BIRTH_DATE, PHONE, EMAIL, IDENTIFIER, REFERENCE).contains(role);
  }
}
