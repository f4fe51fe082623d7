package nearjoin.suggest.model;

import static nearjoin.records.roles.ColumnRole.BIRTH_DATE;
import static nearjoin.records.roles.ColumnRole.DATE;
import static nearjoin.records.roles.ColumnRole.EMAIL;
import static nearjoin.records.roles.ColumnRole.NAME;
import static nearjoin.records.roles.ColumnRole.PARCEL;
import static nearjoin.records.roles.ColumnRole.PHONE;
import static nearjoin.records.roles.ColumnRole.REFERENCE;
import static nearjoin.records.roles.ColumnRole.SELLER;

import java.util.List;
import nearjoin.records.roles.ColumnRole;
import nearjoin.suggest.columns.RecordKind;

/**
 * Why two records may look alike, with what is believed of each feature before any pair is seen.
 * Without the relations between duplicates and strangers, a family would pass for one owner.
 */
enum Relation {
  DUPLICATES,
  /** A family: one surname and one home. */
  RELATIVES,
  /** Others at one address, such as tenants or an agent's firms. For deeds, a parcel's sales. */
  ONE_PLACE,
  /** Two deeds of one buyer. */
  ONE_BUYER,
  /** The sales of one building's flats. */
  NEIGHBOURS,
  /** Deeds that were filed one after the other. */
  ONE_DAY,
  STRANGERS;

  /**
   * The chance of each level.
   *
   * @param byChance the share of pairs that are as alike as strangers, and so not among those
   * @param firm if so, the sample does not change it
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Belief(double[] levels, double byChance, boolean firm) {}

  private static final Belief CHANCE = new Belief(new double[Features.LEVELS], 1, true);
  private static final Belief ALIKE =
      new Belief(new double[] {0.6, 0.12, 0.13, 0.06, 0.02, 0, 0}, 0.07, false);
  private static final Belief EITHER =
      new Belief(new double[] {0.5, 0.04, 0.04, 0.02, 0, 0, 0}, 0.4, false);
  private static final Belief NEAR =
      new Belief(new double[] {0, 0.3, 0.4, 0.15, 0.05, 0, 0}, 0.1, true);

  /** A few sons have their father's name. */
  private static final Belief SURNAME =
      new Belief(new double[] {0.015, 0.015, 0.05, 0.17, 0.4, 0.32, 0.03}, 0, true);

  private static final Belief TWINS =
      new Belief(new double[] {0.005, 0, 0, 0, 0, 0, 0}, 0.995, true);

  static List<Relation> among(RecordKind kind) {
    return switch (kind) {
      case OWNERS -> List.of(DUPLICATES, RELATIVES, ONE_PLACE, STRANGERS);
      case DEEDS -> List.of(DUPLICATES, ONE_PLACE, ONE_BUYER, NEIGHBOURS, ONE_DAY, STRANGERS);
    };
  }

  Belief beliefOf(ColumnRole feature) {
    boolean place = Features.PLACE.contains(feature) || feature == PARCEL;
    return switch (this) {
      case DUPLICATES -> ALIKE;
      case RELATIVES ->
          feature == NAME ? SURNAME : feature == BIRTH_DATE ? TWINS : ONE_PLACE.beliefOf(feature);
      case ONE_PLACE -> place ? ALIKE : feature == PHONE || feature == EMAIL ? EITHER : CHANCE;
      case ONE_BUYER -> feature == NAME ? ALIKE : place || feature == SELLER ? EITHER : CHANCE;
      case NEIGHBOURS ->
          feature == NAME
              ? CHANCE
              : feature == PARCEL || feature == REFERENCE
                  ? NEAR
                  : place || feature == SELLER ? ALIKE : EITHER;
      case ONE_DAY -> feature == DATE || feature == REFERENCE ? EITHER : CHANCE;
      case STRANGERS -> CHANCE;
    };
  }
}
