package nearjoin.lab.workload;

import java.util.Locale;
import java.util.StringJoiner;

/** Writes the records that are nobody's copy: 45% deeds, 30% parcels and 25% owners. */
final class Originals {
  private static final int RECORDS_PER_PARCEL = 3;
  private static final int DENSE_CODES = 21;

  private final WorkloadSpec spec;
  private final History history;
  private final boolean rich;
  private final Boilerplate deedText;
  private final Boilerplate parcelText;
  private final Boilerplate ownerText;
  private final MixedLengths mixed;

  Originals(WorkloadSpec spec, History history) {
    this.spec = spec;
    this.history = history;
    rich = spec.profile() != Profile.SPARSE_IDS;
    boolean dense = spec.profile() == Profile.DENSE;
    deedText = Boilerplate.of("deed", dense);
    parcelText = Boilerplate.of("parcel", dense);
    ownerText = Boilerplate.of("owner", dense);
    mixed = new MixedLengths(spec.seed());
  }

  Draft write(int office, int index) {
    Dice dice = Dice.of(spec.seed(), "original", office, index);
    double draw = dice.unit();
    String kind = draw < 0.45 ? "deed" : draw < 0.75 ? "parcel" : "owner";
    return switch (spec.profile()) {
      case ZIPF -> unstructured(kind, dice);
      case TABULAR -> TableRows.row(office, index, region(office, dice), dice);
      case MIXED -> ofAnyLength(kind, office, index, dice);
      default -> ordinary(kind, office, index, dice);
    };
  }

  /** 20% forms, 20% index entries, 15% long instruments and 45% ordinary records. */
  private Draft ofAnyLength(String kind, int office, int index, Dice dice) {
    double draw = dice.unit();
    if (draw < 0.2) {
      return mixed.form(office, index, dice);
    }
    if (draw < 0.4) {
      return mixed.indexEntry(office, index, region(office, dice), dice);
    }
    return draw < 0.55
        ? mixed.lengthen(deed(office, index, dice), dice)
        : ordinary(kind, office, index, dice);
  }

  private Draft ordinary(String kind, int office, int index, Dice dice) {
    return switch (kind) {
      case "deed" -> deed(office, index, dice);
      case "parcel" -> parcel(office, dice);
      default -> owner(office, dice);
    };
  }

  Draft deed(int office, int index, Dice dice) {
    Draft deed = located("deed", office, drawParcel(office, dice), dice);
    deed.add("document", Identifiers.document(office, index));
    if (rich && dice.chance(0.6)) {
      deed.add("prior_deed", Identifiers.bookAndPage(office, index));
    }
    deed.add("signed", Phrases.recentDate(dice));
    deed.add("price", Phrases.dollars(500 * dice.zipf(6_000, 200)));
    int parties = dice.between(2, 4);
    deed.add("grantor", Phrases.people(parties / 2, dice));
    deed.add("grantee", Phrases.people(parties - parties / 2, dice));
    Dice notary = Dice.of(spec.seed(), "notary", office, dice.zipf(40, 4));
    deed.add("notary", Phrases.person(notary) + ", Notary Public");
    deed.add("legal", legalDescription(dice));
    deed.add("text", deedText.draw(dice));
    return deed;
  }

  private Draft parcel(int office, Dice dice) {
    int number = drawParcel(office, dice);
    Draft parcel = located("parcel", office, number, dice);
    if (rich) {
      Dice place = Dice.of(spec.seed(), "parcel", office, number);
      parcel.add("centroid", Identifiers.coordinates(office, place));
    }
    parcel.add("area", Phrases.hundredths(1 + dice.zipf(50_000, 100)) + " acres");
    parcel.add("land_value", assessment(dice));
    parcel.add("building_value", assessment(dice));
    parcel.add("last_sale", assessment(dice));
    parcel.add("year_built", Integer.toString(dice.between(1900, 2024)));
    parcel.add("owner", Phrases.person(dice));
    parcel.add("legal", legalDescription(dice));
    parcel.add("text", parcelText.draw(dice));
    return parcel;
  }

  private Draft owner(int office, Dice dice) {
    Draft owner = located("owner", office, drawParcel(office, dice), dice);
    String names = Phrases.people(dice.between(1, 2), dice);
    owner.add("name", names);
    owner.add("tax_number", Identifiers.taxNumber(dice));
    owner.add("born", Phrases.birthDate(dice));
    int home = dice.chance(0.15) ? dice.below(spec.offices()) : office;
    owner.add("mailing_address", Phrases.address(region(home, dice), dice));
    if (rich) {
      owner.add("phone", Identifiers.phone(home, dice));
      owner.add("email", email(names, dice));
      for (int other = dice.between(0, 2); other > 0; other--) {
        owner.add("other_parcel_" + other, Identifiers.parcel(office, drawParcel(office, dice)));
      }
    }
    owner.add("occupation", Vocabulary.OCCUPATIONS.word(dice.zipf(400, 5)));
    owner.add("text", ownerText.draw(dice));
    return owner;
  }

  /** What every kind of record starts with. */
  private Draft located(String kind, int office, int parcel, Dice dice) {
    var draft = new Draft(kind);
    draft.add("county", Vocabulary.COUNTIES.word(region(office, dice)) + " County");
    draft.add("address", Phrases.address(region(office, dice), dice));
    draft.add("parcel", Identifiers.parcel(office, parcel));
    draft.add("filed", Phrases.recentDate(dice));
    if (spec.profile() == Profile.DENSE) {
      draft.add("codes", Phrases.codes(DENSE_CODES, dice));
    }
    return draft;
  }

  private static Draft unstructured(String kind, Dice dice) {
    var words = new StringJoiner(" ");
    for (int left = dice.between(55, 105); left > 0; left--) {
      words.add(Vocabulary.PLAIN_WORDS.word(dice.zipf(10_000_000, 1)));
    }
    var draft = new Draft(kind);
    draft.add("text", words.toString());
    return draft;
  }

  private int region(int office, Dice dice) {
    return spec.profile().hasNationalPlaces() ? dice.below(spec.offices()) : office;
  }

  private int drawParcel(int office, Dice dice) {
    return dice.below(1 + history.of(office).end(0) / RECORDS_PER_PARCEL);
  }

  private String legalDescription(Dice dice) {
    return rich && dice.chance(0.4) ? Phrases.bearings(dice) : Phrases.lotAndBlock(dice);
  }

  private static String assessment(Dice dice) {
    return Phrases.dollars(100 * dice.zipf(20_000, 800));
  }

  private static String email(String names, Dice dice) {
    String surname = names.substring(names.lastIndexOf(' ') + 1);
    return (names.charAt(0) + surname).toLowerCase(Locale.ROOT)
        + dice.below(1_000)
        + "@example.org";
  }
}
