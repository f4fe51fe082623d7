package nearjoin.server.api.http;

import static nearjoin.server.api.http.Request.badInput;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import java.lang.reflect.RecordComponent;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import org.jspecify.annotations.Nullable;

/** Turns a request's JSON into a record, or says which field is wrong. */
public final class JsonBinding {
  private JsonBinding() {}

  /** Refuses unknown fields, and lacking ones unless the record marks them {@code @Nullable}. */
  public static <T> T bind(JsonNode object, Class<T> type) {
    if (type.isRecord()) {
      requireFields(object, type);
    }
    object.properties().forEach(it -> requireNoNullInLists(it.getKey(), it.getValue()));
    try {
      return Json.MAPPER.treeToValue(object, type);
    } catch (UnrecognizedPropertyException e) {
      throw badInput(
          "Unknown field '" + e.getPropertyName() + "'; expected " + e.getKnownPropertyIds() + ".");
    } catch (JsonProcessingException e) {
      if (e.getCause() instanceof NearjoinException refusal) {
        throw refusal;
      }
      throw badInput(
          e instanceof JsonMappingException mapping && !mapping.getPath().isEmpty()
              ? "The field '"
                  + mapping.getPath().getFirst().getFieldName()
                  + "' has the wrong form."
              : "A field of the body has the wrong form.");
    }
  }

  private static void requireNoNullInLists(String field, JsonNode value) {
    for (JsonNode part : value) {
      if (value.isArray() && part.isNull()) {
        throw badInput("A list in the field '" + field + "' has a null.");
      }
      requireNoNullInLists(field, part);
    }
  }

  private static void requireFields(JsonNode object, Class<?> type) {
    for (RecordComponent field : type.getRecordComponents()) {
      String name = PropertyNamingStrategies.SnakeCaseStrategy.INSTANCE.translate(field.getName());
      if (!object.hasNonNull(name)
          && !field.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
        throw badInput("The body needs the field '" + name + "'.");
      }
    }
  }
}
