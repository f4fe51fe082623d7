package nearjoin.suggest.columns;

import static nearjoin.records.roles.ColumnRole.ADDRESS;
import static nearjoin.records.roles.ColumnRole.BIRTH_DATE;
import static nearjoin.records.roles.ColumnRole.DATE;
import static nearjoin.records.roles.ColumnRole.DESCRIPTION;
import static nearjoin.records.roles.ColumnRole.EMAIL;
import static nearjoin.records.roles.ColumnRole.IDENTIFIER;
import static nearjoin.records.roles.ColumnRole.NAME;
import static nearjoin.records.roles.ColumnRole.PARCEL;
import static nearjoin.records.roles.ColumnRole.PHONE;
import static nearjoin.records.roles.ColumnRole.POSTCODE;
import static nearjoin.records.roles.ColumnRole.PRICE;
import static nearjoin.records.roles.ColumnRole.REFERENCE;
import static nearjoin.records.roles.ColumnRole.SELLER;
import static nearjoin.records.roles.ColumnRole.TOWN;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.roles.ColumnRole;

/** What rules can be suggested for. */
public enum RecordKind {
  OWNERS,
  DEEDS;

  public static RecordKind parse(String text) {
    return Stream.of(values())
        .filter(it -> it.toString().equals(text))
        .findAny()
        .orElseThrow(
            () ->
                new NearjoinException(
                    ErrorCode.BAD_INPUT, "The kind is 'owners' or 'deeds'; found '" + text + "'."));
  }

  /** The roles that are sought among the columns. */
  Set<ColumnRole> roles() {
    return switch (this) {
      case OWNERS ->
          EnumSet.of(
              NAME, BIRTH_DATE, ADDRESS, TOWN, POSTCODE, PHONE, EMAIL, IDENTIFIER, DESCRIPTION);
      case DEEDS ->
          EnumSet.of(NAME, SELLER, DATE, ADDRESS, TOWN, POSTCODE, PARCEL, REFERENCE, PRICE);
    };
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
