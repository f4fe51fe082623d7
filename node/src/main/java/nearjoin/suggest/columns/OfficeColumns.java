package nearjoin.suggest.columns;

import static nearjoin.records.roles.ColumnRole.ADDRESS;
import static nearjoin.records.roles.ColumnRole.BIRTH_DATE;
import static nearjoin.records.roles.ColumnRole.DATE;
import static nearjoin.records.roles.ColumnRole.IDENTIFIER;
import static nearjoin.records.roles.ColumnRole.NAME;
import static nearjoin.records.roles.ColumnRole.PARCEL;
import static nearjoin.records.roles.ColumnRole.SELLER;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.Stream;
import nearjoin.records.roles.ColumnMap;
import nearjoin.records.roles.ColumnRole;
import nearjoin.records.roles.DateOrder;

/** Chooses the roles of one office's columns, the best-founded first. */
final class OfficeColumns {
  /** More would be a second person, such as a spouse. */
  private static final double MOST_WORDS_IN_A_NAME = 2.9;

  private record Choice(ColumnProfile column, ColumnRole role, double evidence) {}

  private final Evidence own;
  private final List<String> birthDateInParts;
  private final List<Choice> possible = new ArrayList<>();

  OfficeColumns(Evidence own) {
    this.own = own;
    for (ColumnProfile column : own.columns()) {
      for (ColumnRole role : own.kind().roles()) {
        possible.add(new Choice(column, role, own.of(column, role)));
      }
    }
    birthDateInParts = partsOfABirthDate(own);
    possible.removeIf(
        it ->
            it.evidence() == Evidence.IMPOSSIBLE || birthDateInParts.contains(it.column().name()));
  }

  List<ColumnProfile> columns() {
    return own.columns();
  }

  ColumnMap place(ToDoubleBiFunction<ColumnProfile, ColumnRole> peers) {
    List<Choice> choices =
        possible.stream()
            .map(
                it ->
                    new Choice(
                        it.column(),
                        it.role(),
                        it.evidence()
                            + peers.applyAsDouble(
                                it.column(), it.role() == SELLER ? NAME : it.role())))
            .filter(it -> it.evidence() >= Evidence.ENOUGH)
            .sorted(Comparator.comparingDouble(Choice::evidence).reversed())
            .toList();
    Map<ColumnRole, List<ColumnProfile>> placed = new EnumMap<>(ColumnRole.class);
    Map<ColumnProfile, ColumnRole> mainRoles = new LinkedHashMap<>();
    for (Choice choice : choices) {
      List<ColumnProfile> before = placed.getOrDefault(choice.role(), List.of());
      if (!mainRoles.containsKey(choice.column())
          && (before.isEmpty() || completes(choice, before))) {
        mainRoles.put(choice.column(), choice.role());
        placed.computeIfAbsent(choice.role(), _ -> new ArrayList<>()).add(choice.column());
      }
    }
    mainRoles.forEach(
        (column, main) ->
            own.heldBeside(main, column).forEach(it -> placed.putIfAbsent(it, List.of(column))));
    orderParties(placed);
    Map<ColumnRole, List<String>> roles = new EnumMap<>(ColumnRole.class);
    placed.forEach(
        (role, some) ->
            roles.put(
                role, columns().stream().filter(some::contains).map(ColumnProfile::name).toList()));
    if (!birthDateInParts.isEmpty()) {
      roles.putIfAbsent(BIRTH_DATE, birthDateInParts);
    }
    return new ColumnMap(
        roles,
        dateOrder(placed.getOrDefault(BIRTH_DATE, placed.getOrDefault(DATE, List.of())))
            .or(() -> dateOrder(columns()))
            .orElse(null));
  }

  /** The year, month and day, an order that needs no option. Empty unless all three are named. */
  private static List<String> partsOfABirthDate(Evidence own) {
    List<String> parts =
        Stream.of("year", "month_of_year", "day")
            .flatMap(
                part ->
                    own.columns().stream()
                        .filter(it -> it.values() > 0 && !it.isMostly(Shape.DATE))
                        .map(ColumnProfile::name)
                        .filter(it -> Words.nameSuggests(it, BIRTH_DATE))
                        .filter(it -> Words.nameSuggestsPartOfADate(it, part))
                        .limit(1))
            .distinct()
            .toList();
    return parts.size() == 3 && own.kind() == RecordKind.OWNERS ? parts : List.of();
  }

  /** Whether a further column is another part of the role, and not a second value of it. */
  private boolean completes(Choice choice, List<ColumnProfile> before) {
    List<ColumnProfile> all = Stream.concat(before.stream(), Stream.of(choice.column())).toList();
    boolean alternatives = all.stream().mapToDouble(ColumnProfile::filled).sum() <= 1.02;
    boolean oneLong =
        all.stream()
                .filter(it -> it.isMostly(Shape.SEVERAL_WORDS))
                .mapToDouble(ColumnProfile::filled)
                .sum()
            <= 1.02;
    int at = columns().indexOf(choice.column());
    boolean belongs =
        Words.nameSuggests(choice.column().name(), choice.role())
            || before.stream().anyMatch(it -> Math.abs(columns().indexOf(it) - at) <= 2);
    return switch (choice.role()) {
      case NAME, SELLER ->
          oneLong
              && belongs
              && all.stream()
                      .mapToDouble(it -> it.filled() * (1 + it.share(Shape.SEVERAL_WORDS)))
                      .sum()
                  <= MOST_WORDS_IN_A_NAME;
      case ADDRESS ->
          belongs
              && all.stream()
                      .filter(it -> it.isMostly(Shape.NUMBERED_TEXT))
                      .mapToDouble(ColumnProfile::filled)
                      .sum()
                  <= 1.5;
      case IDENTIFIER, DATE, BIRTH_DATE, PARCEL -> alternatives;
      default -> false;
    };
  }

  /** Their values are alike. Unless a name tells them apart, registers list the seller first. */
  private void orderParties(Map<ColumnRole, List<ColumnProfile>> placed) {
    List<ColumnProfile> buyer = placed.get(NAME);
    List<ColumnProfile> seller = placed.get(SELLER);
    if (buyer != null
        && seller != null
        && !Words.nameSuggests(seller.getFirst().name(), SELLER)
        && !Words.nameSuggests(buyer.getFirst().name(), NAME)
        && columns().indexOf(buyer.getFirst()) < columns().indexOf(seller.getFirst())) {
      placed.put(NAME, seller);
      placed.put(SELLER, buyer);
    }
  }

  private static Optional<DateOrder> dateOrder(List<ColumnProfile> columns) {
    double lead =
        columns.stream()
            .mapToDouble(it -> it.share(Shape.DAY_FIRST) - it.share(Shape.MONTH_FIRST))
            .sum();
    return lead == 0 ? Optional.empty() : Optional.of(lead > 0 ? DateOrder.DMY : DateOrder.MDY);
  }
}
