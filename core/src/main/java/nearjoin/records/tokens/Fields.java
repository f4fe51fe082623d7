package nearjoin.records.tokens;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** Reads the fields of a record that has passed {@link ValidRecord}. */
public final class Fields {
  private static final JsonFactory JSON =
      new JsonFactoryBuilder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNumberLength(ValidRecord.MAX_BYTES).build())
          .build();

  /** Receives a value's text, which is valid only during the call. */
  private interface ValueSink {
    void value(char[] text, int from, int to);
  }

  private Fields() {}

  /** The UTF-8 size of the values alone: a record's share of {@code data_bytes}. */
  public static int valueBytes(byte[] fields) {
    int usual = RecordCompactor.valueBytes(fields);
    if (usual >= 0) {
      return usual;
    }
    int[] total = {0};
    forEachValue(fields, name -> true, (text, from, to) -> total[0] += utf8Size(text, from, to));
    return total[0];
  }

  /** A 64-bit hash that tells whether a record changed. It is the same on every machine. */
  public static long digest(byte[] fields) {
    return Hashing.xxh3_64().hashBytesToLong(fields);
  }

  /** The first value under a top-level field such as {@code kind}, named in any letter case. */
  public static Optional<String> text(byte[] fields, String name) {
    List<String> values = new ArrayList<>();
    forEachValue(
        fields,
        name::equalsIgnoreCase,
        (text, from, to) -> values.add(new String(text, from, to - from)));
    return values.stream().findFirst();
  }

  /** Those at the top level, in order, and with any value or none. */
  public static List<String> names(byte[] fields) {
    List<String> names = new ArrayList<>();
    forEachValue(fields, name -> !names.add(name), (_, _, _) -> {});
    return names;
  }

  /** The values under each top-level field, at any depth, in order and as written. */
  public static Map<String, List<String>> valuesByField(byte[] fields) {
    return valuesByField(fields, _ -> true);
  }

  static Map<String, List<String>> valuesByField(byte[] fields, Predicate<String> wanted) {
    SequencedMap<String, List<String>> values = new LinkedHashMap<>();
    forEachValue(
        fields,
        name -> {
          if (!wanted.test(name)) {
            return false;
          }
          values.putLast(name, values.getOrDefault(name, new ArrayList<>()));
          return true;
        },
        (text, from, to) -> values.lastEntry().getValue().add(new String(text, from, to - from)));
    return values;
  }

  /** Visits each value but null, at any depth and as written, under the wanted top-level fields. */
  private static void forEachValue(byte[] fields, Predicate<String> wanted, ValueSink sink) {
    try (JsonParser parser = JSON.createParser(fields)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token == JsonToken.FIELD_NAME) {
          if (parser.getParsingContext().getNestingDepth() == 1
              && !wanted.test(parser.currentName())) {
            parser.nextToken();
            parser.skipChildren();
          }
        } else if (token.isScalarValue() && token != JsonToken.VALUE_NULL) {
          char[] text = parser.getTextCharacters();
          int from = parser.getTextOffset();
          sink.value(text, from, from + parser.getTextLength());
        }
      }
    } catch (IOException e) {
      throw damaged();
    }
  }

  static JsonParser parser(byte[] fields) throws IOException {
    return JSON.createParser(fields);
  }

  static JsonParser parser(char[] text, int from, int to) throws IOException {
    return JSON.createParser(text, from, to - from);
  }

  /** The text that stands between a string's quotes. */
  static String unescaped(String text) {
    try (JsonParser parser = JSON.createParser('"' + text + '"')) {
      return parser.nextTextValue();
    } catch (IOException e) {
      throw damaged();
    }
  }

  /** Whether the text is one JSON value and nothing more. */
  static boolean isJson(char[] text, int from, int to) {
    try (JsonParser parser = parser(text, from, to)) {
      parser.nextToken();
      return parser.skipChildren().nextToken() == null;
    } catch (IOException e) {
      return false;
    }
  }

  /** Has no cause, since the parser's own message quotes the record and must not reach a log. */
  static NearjoinException damaged() {
    return new NearjoinException(ErrorCode.DAMAGED, "A stored record is not valid JSON.");
  }

  private static int utf8Size(char[] text, int from, int to) {
    int size = to - from;
    for (int i = from; i < to; i++) {
      char c = text[i];
      if (c >= 0x80) {
        size += c < 0x800 || Character.isSurrogate(c) ? 1 : 2;
      }
    }
    return size;
  }
}
