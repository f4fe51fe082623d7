package nearjoin.client.ingest.json;

import com.fasterxml.jackson.databind.util.RawValue;
import java.util.List;
import java.util.Map;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.Columns;
import nearjoin.records.rows.IdRule;
import nearjoin.records.rows.JsonText;
import nearjoin.records.tokens.ValidRecord;

/** Turns a feature into a row of its id, its geometry and its properties. */
final class GeoJson {
  static final String FEATURE = "Feature";
  static final String COLLECTION = "FeatureCollection";
  static final String FEATURES = "features";

  private static final String PROPERTIES = "properties";
  static final String OWN_ID = "feature.id";
  static final String PROPERTY_ID = "properties.id";

  /** They are alike in all of a file's features, and would make those alike. */
  private static final List<String> ENVELOPE =
      List.of("type", PROPERTIES, "bbox", "crs", "geometry_name");

  private GeoJson() {}

  /** Takes what {@link JsonText#members} gave, and changes it if it is a feature. */
  static boolean flatten(Map<String, Object> members, IdRule id) {
    if (COLLECTION.equals(members.get("type")) && members.get(FEATURES) instanceof RawValue) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "This is a whole GeoJSON collection among records. Give it a .geojson file of its own.");
    }
    if (!isFeature(members)) {
      return false;
    }
    Map<String, Object> properties = Map.of();
    if (members.get(PROPERTIES) instanceof RawValue raw && !raw.rawValue().equals("[]")) {
      properties = JsonText.members(raw.rawValue().toString());
    } else if (members.get(PROPERTIES) instanceof String text && !text.isEmpty()) {
      properties = null;
    }
    if (properties == null) {
      return false;
    }
    ENVELOPE.forEach(members::remove);
    requireOneId(members, properties, id);
    if (id.names(OWN_ID) && members.containsKey(ValidRecord.ID)) {
      members.put(OWN_ID, members.remove(ValidRecord.ID));
    }
    properties.forEach(
        (name, value) -> {
          String wanted = id.names(PROPERTY_ID) && isId(name) ? PROPERTY_ID : name;
          members.put(Columns.freeName(wanted, members.keySet()), value);
        });
    return true;
  }

  private static void requireOneId(
      Map<String, Object> members, Map<String, Object> properties, IdRule id) {
    Object own = members.get(ValidRecord.ID);
    if (own == null || id.keys().getFirst().stream().noneMatch(ValidRecord.ID::equals)) {
      return;
    }
    properties.forEach(
        (name, value) -> {
          if (isId(name) && !JsonText.plain(value).equals(JsonText.plain(own))) {
            throw new NearjoinException(
                ErrorCode.BAD_INPUT,
                """
                The feature has an id of its own, and another as its property '%s'. \
                Choose with --id-column %s, or --id-column %s."""
                    .formatted(name, OWN_ID, PROPERTY_ID));
          }
        });
  }

  private static boolean isId(String name) {
    return name.equalsIgnoreCase(ValidRecord.ID);
  }

  static boolean isFeature(Map<String, Object> members) {
    return FEATURE.equals(members.get("type"))
        && (members.containsKey(PROPERTIES) || members.containsKey("geometry"));
  }
}
