package nearjoin.records.roles;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The normal forms before revision 2, which misread some values. Runs and verdicts of that time
 * rest on them, as does a cluster that is half upgraded, so they must never change.
 */
final class EarlierForms {
  private static final Pattern ZIP_PLUS_FOUR = Pattern.compile("^([0-9]{5})-[0-9]{4}$");
  private static final Pattern CENTS = Pattern.compile("(?<=[0-9])[.,][0-9]{1,2}[^0-9]*$");

  private EarlierForms() {}

  static List<String> of(ColumnRole role, String text, @Nullable DateOrder dates) {
    String plain = NormalForms.POINT_ZERO.matcher(Latin.capitals(text).strip()).replaceFirst("$1");
    ColumnRole whole = role.whole();
    return role.from(
        switch (whole) {
          case POSTCODE ->
              NormalForms.word(NormalForms.code(ZIP_PLUS_FOUR.matcher(plain).replaceFirst("$1")));
          case PHONE -> NormalForms.word(NormalForms.phone(plain));
          case EMAIL -> NormalForms.emails(plain);
          case PRICE -> NormalForms.word(NormalForms.digits(CENTS.matcher(plain).replaceFirst("")));
          case PARCEL, REFERENCE ->
              NormalForms.ofPlain(whole, plain, dates).stream()
                  .map(EarlierForms::withoutZeros)
                  .toList();
          default -> NormalForms.ofPlain(whole, plain, dates);
        });
  }

  private static String withoutZeros(String parts) {
    return Stream.of(parts.split("/")).filter(it -> !it.equals("0")).collect(joining("/"));
  }
}
