package nearjoin.lab.workload;

import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;

/**
 * Six ways in which offices lay out an {@link Owner}, each with its own columns and placeholders.
 */
final class OwnerLayouts {
  private static final int LAYOUTS = 6;
  private static final DateTimeFormatter SLASHES =
      DateTimeFormatter.ofPattern("dd/MM/yyyy", Locale.ROOT);
  private static final DateTimeFormatter MONTH_FIRST =
      DateTimeFormatter.ofPattern("M/d/yyyy", Locale.ROOT);
  private static final DateTimeFormatter DOTS =
      DateTimeFormatter.ofPattern("dd.MM.yyyy", Locale.ROOT);
  private static final DateTimeFormatter IN_WORDS =
      DateTimeFormatter.ofPattern("d MMMM yyyy", Locale.ENGLISH);

  private final Draft row = new Draft("owner");
  private final Owner owner;
  private final Owner.Home home;
  private final Dice dice;
  private final LocalDate filed;

  private OwnerLayouts(Owner owner, Dice dice) {
    this.owner = owner;
    this.dice = dice;
    home = owner.home();
    filed = LocalDate.of(1990, 1, 1).plusDays(dice.below(13_000));
  }

  /** The record at a place, of the owner who was first filed at another or the same. */
  static Draft row(long seed, RecordPlace place, RecordPlace first) {
    Dice dice = Dice.of(seed, "filing", place.office(), place.index());
    Owner owner = Owner.at(seed, first);
    var layouts =
        new OwnerLayouts((place.equals(first) ? owner : owner.elsewhere(dice)).asFiled(dice), dice);
    switch (place.office() % LAYOUTS) {
      case 0 -> layouts.inParts();
      case 1 -> layouts.asAMailingList();
      case 2 -> layouts.fromAMainframe(place);
      case 3 -> layouts.inGerman();
      case 4 -> layouts.inPortuguese(place);
      default -> layouts.withoutNames();
    }
    return layouts.row;
  }

  private void inParts() {
    if (isFirm()) {
      add("organisation", name());
    } else {
      add("forenames", owner.given());
      add("family_name", owner.surname());
    }
    add("dob", born(DateTimeFormatter.ISO_DATE, "1900-01-01"));
    add("house", Integer.toString(home.number()));
    add("thoroughfare", street());
    add("locality", home.town());
    add("post_code", home.postcode());
    add("tel", owner.phone());
    add("tax_ref", owner.taxNumber());
    add("registered", filed.toString());
  }

  private void asAMailingList() {
    add("Owner of Record", surnameFirst(", "));
    add(
        "Mailing Address",
        home.number() + " " + street() + ", " + home.town() + " " + home.postcode());
    add("Born", born(MONTH_FIRST, ""));
    add(
        "Daytime No",
        owner.phone().isEmpty() ? "(000) 000-0000" : "(" + owner.phone().replaceFirst("-", ") "));
    add("Assessed", Phrases.dollars(500 * dice.zipf(6_000, 200)));
  }

  private void fromAMainframe(RecordPlace place) {
    add("OWNNM1", surnameFirst(" ").toUpperCase(Locale.ROOT));
    add("MADR1", home.number() + " " + street().toUpperCase(Locale.ROOT));
    add("MADR2", home.town().toUpperCase(Locale.ROOT) + " " + home.postcode());
    add("BTHDT", born(DateTimeFormatter.BASIC_ISO_DATE, "00000000"));
    add("TIN", owner.taxNumber().isEmpty() ? "999999999" : owner.taxNumber().replace("-", ""));
    add("PCLNO", Identifiers.parcel(place.office(), place.index()));
  }

  private void inGerman() {
    add("Eigentuemer", isFirm() || dice.chance(0.9) ? name() : "Dr. " + name());
    add("Geburtsdatum", born(DOTS, "unbekannt"));
    add("Anschrift", street() + " " + home.number());
    add("PLZ_Ort", home.postcode() + " " + home.town());
    add("Rufnummer", owner.phone().isEmpty() ? "" : "+1 " + owner.phone().replace('-', ' '));
    add("Eingetragen", DOTS.format(filed));
    add("Anteil", dice.pick(List.of("1/1", "1/1", "1/2", "1/4")));
  }

  private void inPortuguese(RecordPlace place) {
    add("titular", name());
    add("nascimento", born(SLASHES, ""));
    add("morada", street() + ", " + home.number());
    add("concelho", home.town());
    add("contribuinte", owner.taxNumber().replace('-', ' '));
    add("processo", Identifiers.document(place.office(), place.index()));
    add("conservador", Phrases.person(Dice.of(place.office(), "clerk", dice.below(8), 0)));
  }

  private void withoutNames() {
    add("c1", home.town());
    add("c2", IN_WORDS.format(filed));
    add("c3", name());
    add("c4", owner.phone().isEmpty() ? "n/a" : owner.phone().replace("-", ""));
    add("c5", home.number() + " " + street());
    add("c6", born(IN_WORDS, "n/a"));
    add("c7", home.postcode());
    add("c8", owner.taxNumber());
  }

  private boolean isFirm() {
    return !owner.form().isEmpty();
  }

  private String name() {
    return isFirm()
        ? owner.surname() + " " + owner.given() + " " + owner.form()
        : owner.given() + " " + owner.surname();
  }

  private String surnameFirst(String separator) {
    return isFirm() ? name() : owner.surname() + separator + owner.given();
  }

  private String street() {
    return home.street() + " " + home.suffix();
  }

  private String born(DateTimeFormatter format, String placeholder) {
    return owner.born() == null ? placeholder : format.format(owner.born());
  }

  private void add(String column, String value) {
    if (!value.isEmpty()) {
      row.add(column, value.strip());
    }
  }
}
