package nearjoin.suggest.model;

import static nearjoin.records.roles.ColumnRole.ADDRESS;
import static nearjoin.records.roles.ColumnRole.POSTCODE;
import static nearjoin.records.roles.ColumnRole.TOWN;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import nearjoin.records.roles.ColumnRole;
import nearjoin.suggest.pairs.Likeness;

/**
 * Reduces a pair's likeness to a <b>level</b> in each <b>feature</b>, from 0 for equal down. A
 * feature is a whole role, but address, town and postcode go together and so make one, which the
 * finest of them that both records have stands for.
 *
 * @param roles those of the sketches
 */
record Features(List<ColumnRole> roles) {
  static final int LEVELS = 7;
  static final Set<ColumnRole> PLACE = Set.of(ADDRESS, POSTCODE, TOWN);

  /** The least similarity of levels 1 to 5. */
  private static final double[] FLOORS = {0.8, 0.6, 0.48, 0.35, 0.2};

  /** Leaves out the features that one of the records lacks. */
  Map<ColumnRole, Integer> of(Likeness pair) {
    Map<ColumnRole, Integer> levels = new EnumMap<>(ColumnRole.class);
    for (int at = 0; at < roles.size(); at++) {
      if (roles.get(at).isWhole() && pair.bothHave(at)) {
        levels.put(roles.get(at), level(pair, at));
      }
    }
    Optional<ColumnRole> finest =
        Stream.of(ADDRESS, POSTCODE, TOWN).filter(levels::containsKey).findFirst();
    if (finest.isPresent()) {
      int level = levelOfPlace(levels);
      levels.keySet().removeAll(PLACE);
      levels.put(finest.get(), level);
    }
    return levels;
  }

  private static int level(Likeness pair, int role) {
    if (pair.agreeIn(role)) {
      return 0;
    } else if (pair.overlap(role, false) > 1
        && pair.overlap(role, false) == pair.least(role, false)) {
      // One only has more words, such as a middle name or a second buyer.
      return 1;
    }
    return 1 + (int) Arrays.stream(FLOORS).filter(it -> pair.similarity(role) < it).count();
  }

  private static int levelOfPlace(Map<ColumnRole, Integer> levels) {
    int postcode = levels.getOrDefault(POSTCODE, LEVELS);
    int town = levels.getOrDefault(TOWN, LEVELS);
    int area = Math.min(postcode, town);
    Integer address = levels.get(ADDRESS);
    if (address == null) {
      return postcode == LEVELS
          ? town
          : postcode == 0 ? 0 : town <= 2 ? (postcode <= 4 ? 1 : 3) : postcode <= 3 ? 2 : 6;
    } else if (area == LEVELS) {
      return address;
    } else if (address <= 3) {
      return area > 2 ? 2 : address <= 1 ? 0 : 1;
    }
    return postcode == 0 ? 3 : area <= 2 ? 4 : address == 4 ? 5 : 6;
  }
}
