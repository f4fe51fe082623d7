package nearjoin.records.roles;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import java.util.stream.Stream;

/** How an office writes a date that does not begin with its year. */
public enum DateOrder {
  DMY,
  MDY;

  @JsonCreator
  public static DateOrder parse(String text) {
    return Stream.of(values())
        .filter(it -> it.toString().equals(text))
        .findAny()
        .orElseThrow(() -> ColumnMap.refusal("'dates' is 'dmy' or 'mdy'; found '" + text + "'."));
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
