package nearjoin.records.rows;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import nearjoin.common.json.Json;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** Takes JSON apart without respelling its numbers, as a tree would. */
public final class JsonText {
  public static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNumberLength(ValidRecord.MAX_BYTES).build())
          .build();

  private static final Pattern LONE_SURROGATE = Pattern.compile("\\p{Cs}");

  private JsonText() {}

  /** The value at which the parser stands. The parser ends on its last token. */
  public static String ofValue(JsonParser parser) throws IOException {
    return copy(parser, UnaryOperator.identity());
  }

  /** An object's members: text as a string, null as empty text, and all else as a RawValue. */
  public static @Nullable Map<String, Object> members(String json) {
    Map<String, Object> members = new LinkedHashMap<>();
    try (JsonParser parser = FACTORY.createParser(json)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        return null;
      }
      while (parser.nextToken() == JsonToken.FIELD_NAME) {
        String name = parser.currentName();
        switch (parser.nextToken()) {
          case VALUE_NULL -> members.put(name, "");
          case VALUE_STRING -> members.put(name, parser.getText());
          default -> members.put(name, new RawValue(encodable(ofValue(parser))));
        }
      }
      return parser.nextToken() == null ? members : null;
    } catch (IOException malformed) {
      return null;
    }
  }

  /** A list's items, each as a RawValue. Empty for any other value. */
  public static List<Object> items(Object member) {
    List<Object> items = new ArrayList<>();
    try (JsonParser parser = FACTORY.createParser(plain(member))) {
      if (member instanceof RawValue && parser.nextToken() == JsonToken.START_ARRAY) {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          items.add(new RawValue(encodable(ofValue(parser))));
        }
      }
      return items;
    } catch (IOException malformed) {
      return List.of();
    }
  }

  /**
   * Escapes lone surrogates again, which UTF-8 would turn into {@code ?} before they are refused.
   */
  public static String encodable(String json) {
    for (int at = 0; at < json.length(); at++) {
      if (Character.isSurrogate(json.charAt(at))) {
        return withLoneSurrogatesEscaped(json);
      }
    }
    return json;
  }

  private static String withLoneSurrogatesEscaped(String json) {
    return LONE_SURROGATE
        .matcher(json)
        .replaceAll(found -> "\\\\u%04x".formatted((int) found.group().charAt(0)));
  }

  /** The text of one of {@link #members}. */
  public static String plain(Object member) {
    return (member instanceof RawValue raw ? raw.rawValue() : member).toString();
  }

  /** Empty if the value's JSON form is anything else. */
  static Optional<String> textOrWholeNumber(Object value) {
    try (JsonParser parser = FACTORY.createParser(Json.MAPPER.writeValueAsString(value))) {
      JsonToken token = parser.nextToken();
      return token == JsonToken.VALUE_STRING || token == JsonToken.VALUE_NUMBER_INT
          ? Optional.of(parser.getText())
          : Optional.empty();
    } catch (IOException malformed) {
      return Optional.empty();
    }
  }

  /** Respells the strings in a value, at any depth. One that is emptied becomes null. */
  public static Object withStrings(Object value, UnaryOperator<String> respell) {
    try (JsonParser parser = FACTORY.createParser(Json.MAPPER.writeValueAsString(value))) {
      parser.nextToken();
      return new RawValue(encodable(copy(parser, respell)));
    } catch (IOException refusedWithItsRecord) {
      return value;
    }
  }

  private static String copy(JsonParser parser, UnaryOperator<String> respell) throws IOException {
    StringWriter text = new StringWriter();
    try (JsonGenerator out = FACTORY.createGenerator(text)) {
      int depth = 0;
      do {
        JsonToken token = parser.currentToken();
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
        if (token.isNumeric()) {
          out.writeNumber(parser.getText());
        } else if (token == JsonToken.VALUE_STRING && parser.getTextLength() > 0) {
          String respelt = respell.apply(parser.getText());
          out.writeString(respelt.isEmpty() ? null : respelt);
        } else {
          out.copyCurrentEvent(parser);
        }
      } while (depth > 0 && parser.nextToken() != null);
    }
    return text.toString();
  }
}
