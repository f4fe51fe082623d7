package nearjoin.records.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.io.JsonEOFException;
import java.io.CharArrayWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/** Splits a JSON object into its id and the canonical form of its other fields. */
final class RecordParser {
  private static final JsonFactory JSON =
      new JsonFactoryBuilder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(ValidRecord.MAX_DEPTH)
                  // The parser counts UTF-16 units, of which a character may take two.
                  .maxNameLength(2 * ValidRecord.MAX_NAME_CHARS)
                  .maxNumberLength(ValidRecord.MAX_INPUT_BYTES)
                  .build())
          .build();

  private RecordParser() {}

  static ValidRecord parse(ByteBuffer text, @Nullable String expectedId) {
    CharBuffer json = decode(text);
    try (JsonParser parser = JSON.createParser(json.array(), 0, json.limit())) {
      CharArrayWriter fields = new CharArrayWriter(json.limit());
      String id = chooseId(copyObject(parser, fields), expectedId);
      ByteBuffer utf8 = UTF_8.newEncoder().encode(CharBuffer.wrap(fields.toCharArray()));
      byte[] bytes = new byte[utf8.remaining()];
      utf8.get(bytes);
      return new ValidRecord(id, bytes);
    } catch (CharacterCodingException e) {
      throw refusal(
          "The record has a lone surrogate: an escape from D800 to DFFF with no partner.");
    } catch (StreamConstraintsException e) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "A record nests at most %d levels deep, and a field's name has at most %d characters."
              .formatted(ValidRecord.MAX_DEPTH, ValidRecord.MAX_NAME_CHARS));
    } catch (JsonParseException e) {
      throw refusal(explain(e));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static CharBuffer decode(ByteBuffer utf8) {
    try {
      return UTF_8.newDecoder().decode(utf8);
    } catch (CharacterCodingException e) {
      throw refusal("The record is not valid UTF-8 text.");
    }
  }

  /** Copies all of the object but its id, which it returns. */
  private static @Nullable String copyObject(JsonParser parser, CharArrayWriter fields)
      throws IOException {
    if (parser.nextToken() != JsonToken.START_OBJECT) {
      throw refusal("A record is a JSON object, such as {\"id\":\"7\",\"owner\":\"Ada\"}.");
    }
    String id = null;
    try (JsonGenerator out = JSON.createGenerator(fields)) {
      out.writeStartObject();
      while (!parser.getParsingContext().inRoot()) {
        JsonToken token = parser.nextToken();
        if (token == JsonToken.FIELD_NAME && isTooLong(parser.currentName())) {
          throw new StreamConstraintsException("A name is too long.");
        } else if (token == JsonToken.FIELD_NAME && isId(parser)) {
          id = readId(parser);
        } else if (token.isNumeric()) {
          out.writeNumber(parser.getText());
        } else {
          out.copyCurrentEvent(parser);
        }
      }
    }
    if (parser.nextToken() != null) {
      throw refusal("More follows the record's closing brace.");
    }
    return id;
  }

  private static boolean isTooLong(String name) {
    return name.codePointCount(0, name.length()) > ValidRecord.MAX_NAME_CHARS;
  }

  private static boolean isId(JsonParser parser) throws IOException {
    return parser.getParsingContext().getNestingDepth() == 1
        && parser.currentName().equals(ValidRecord.ID);
  }

  private static String readId(JsonParser parser) throws IOException {
    JsonToken token = parser.nextToken();
    if (token != JsonToken.VALUE_STRING && token != JsonToken.VALUE_NUMBER_INT) {
      throw refusal("An id is text or a whole number.");
    }
    return parser.getText();
  }

  private static String chooseId(@Nullable String found, @Nullable String expected) {
    if (found != null && expected != null && !found.equals(expected)) {
      throw refusal("The record's own id differs from the id that it is written under.");
    }
    String id = found == null ? expected : found;
    if (id == null) {
      throw refusal("The record has no field \"id\".");
    }
    return id;
  }

  /** The parser's own messages may quote values, so only their kind and place are passed on. */
  private static String explain(JsonParseException failure) {
    String message = failure.getOriginalMessage();
    if (failure instanceof JsonEOFException || message.startsWith("Unexpected end-of-input")) {
      return "The record ends before its closing brace.";
    }
    String place = ", near column " + failure.getLocation().getColumnNr() + ".";
    if (message.startsWith("Duplicate field")) {
      return "The record has a field's name twice" + place;
    }
    return "The record is not valid JSON" + place + hint(message);
  }

  private static String hint(String message) {
    if (message.startsWith("Non-standard token")) {
      return " JSON has no NaN or Infinity; write null.";
    }
    if (message.contains("(non-standard) comment")) {
      return " JSON has no comments.";
    }
    return message.contains("to start field name")
        ? " A name needs double quotes, and no comma may follow the last field."
        : "";
  }

  private static NearjoinException refusal(String message) {
    return new NearjoinException(ErrorCode.BAD_INPUT, message);
  }
}
