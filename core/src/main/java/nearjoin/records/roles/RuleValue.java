package nearjoin.records.roles;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a value that a rule names. Under a part, it may be that part, or a value of the whole. */
final class RuleValue {
  private static final Pattern YEAR = Pattern.compile("[12][0-9]{3}");
  private static final Pattern MONTH = Pattern.compile(YEAR + "-(0[1-9]|1[0-2])");

  private RuleValue() {}

  /** Empty if it cannot be read. */
  static List<String> of(
      ColumnRole role, String value, @Nullable DateOrder dates, RoleRevision revision) {
    List<String> part = yearOrMonth(role, value);
    if (!part.isEmpty()) {
      return part;
    }
    List<String> whole = revision.wordsOf(role.whole(), value, dates);
    if (role == ColumnRole.INITIALS && whole.stream().allMatch(it -> it.length() == 1)) {
      return whole;
    }
    // A postcode loses its leading zeros first, so the area 037 is too short for any record's.
    boolean cutShort =
        role == ColumnRole.POSTAL_AREA
            && value.strip().startsWith("0")
            && whole.stream().allMatch(it -> it.length() < 3);
    return cutShort ? List.of() : role.from(whole);
  }

  static List<String> yearOrMonth(ColumnRole role, String value) {
    String plain = value.strip();
    boolean fits =
        (role == ColumnRole.BIRTH_YEAR && YEAR.matcher(plain).matches())
            || (role == ColumnRole.MONTH && MONTH.matcher(plain).matches());
    return fits ? List.of(plain) : List.of();
  }
}
