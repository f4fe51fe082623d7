package nearjoin.records.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds the compactor to the library's parser. Takes -Dvalues and -Dfirst.seed. */
class RecordCompactorTest {
  private static final String PIECES =
      "a|Lot 7| |é|臺|😀|/|\u007f|!|#|]|\\n|\\\"|\\\\|\\/|\\b|\\u00e9|\\u81FA|\\u0041|\\u007F|\\uFFFF";
  private static final String RARE_PIECES =
      "\\u000a|\\u001f|\\u0022|\\u005c|\\ud83d|\\ude00|\\x|\t";

  private final Random random = new Random(Long.getLong("first.seed", 1));

  @Test
  void whateverItTakesTheParserReadsAlike() {
    int tries = Integer.getInteger("values", 100_000);
    int taken = 0;
    for (int i = 0; i < tries; i++) {
      byte[] json = spaced(object(0)).getBytes(UTF_8);
      if (random.nextInt(3) == 0) {
        int slip =
            random.nextBoolean() ? random.nextInt() : one("\"|\\|,|:|}|]|0|-|.|e| ").charAt(0);
        json[random.nextInt(json.length)] = (byte) slip;
      }
      int end = random.nextInt(9) == 0 ? random.nextInt(json.length) : json.length;
      taken += isTaken(json, end, random.nextBoolean() ? null : "7") ? 1 : 0;
    }
    assertThat(taken).isGreaterThan(tries / 10);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"id\":\"7\"}",
        "{\"owner\": \"Ren\\u00e9e\", \"lots\": [1, 2.5e3], \"id\": 7}\r",
        "{\"owner_1_address\":\"a\",\"id\":\"臺\",\"owner_2_address\":{\"id\":null}}"
      })
  void itTakesOrdinaryRecords(String text) {
    byte[] json = text.getBytes(UTF_8);
    assertThat(isTaken(json, json.length, null)).isTrue();
  }

  @Test
  void itTakesNothingBeyondALimit() {
    for (int beyond = 0; beyond <= 1; beyond++) {
      int lists = ValidRecord.MAX_DEPTH - 1 + beyond;
      for (String member :
          List.of(
              "\"a\":" + "[".repeat(lists) + "]".repeat(lists),
              '"' + "n".repeat(ValidRecord.MAX_NAME_CHARS + beyond) + "\":1")) {
        byte[] json = ("{" + member + "}").getBytes(UTF_8);
        assertThat(isTaken(json, json.length, "7")).isEqualTo(beyond == 0);
      }
    }
  }

  private static boolean isTaken(byte[] json, int end, @Nullable String id) {
    ValidRecord quick;
    try {
      quick = RecordCompactor.compact(json, 0, end, id);
    } catch (NearjoinException badId) {
      assertThatThrownBy(() -> RecordParser.parse(ByteBuffer.wrap(json, 0, end), id))
          .hasMessage(badId.getMessage());
      return false;
    }
    if (quick != null) {
      ValidRecord parsed = RecordParser.parse(ByteBuffer.wrap(json, 0, end), id);
      int valueBytes =
          Fields.valuesByField(parsed.fields()).values().stream()
              .flatMap(List::stream)
              .mapToInt(value -> value.getBytes(UTF_8).length)
              .sum();
      assertThat(quick.id()).isEqualTo(parsed.id());
      assertThat(quick.fields()).as(new String(json, UTF_8)).isEqualTo(parsed.fields());
      assertThat(quick.valueBytes()).isEqualTo(valueBytes).isEqualTo(parsed.valueBytes());
    }
    return quick != null;
  }

  private String object(int depth) {
    Supplier<String> name =
        () ->
            random.nextInt(9) == 0
                ? string()
                : '"' + one("id|id|ID|idx|a|A||é|12345678|123456789|owner_name|x y") + '"';
    return "{" + several(() -> spaced(name.get()) + ":" + spaced(value(depth)), ",") + "}";
  }

  private String value(int depth) {
    return switch (random.nextInt(depth < 3 ? 8 : 6)) {
      case 0 -> one("7|\"7\"|0|-0|-12|0.50|1e3|1.5E-07|2e+1|true|false|null");
      case 1 -> random.nextInt(4) > 0 ? "7" : one("01|1.|.5|+1|-|1e|tru|nulls|NaN");
      case 6 -> object(depth + 1);
      case 7 -> "[" + several(() -> spaced(value(depth + 1)), ",") + "]";
      default -> string();
    };
  }

  private String string() {
    return '"' + several(() -> one(random.nextInt(30) == 0 ? RARE_PIECES : PIECES), "") + '"';
  }

  private String spaced(String text) {
    return one("||||| |\t|\r\n") + text + one("||||| ");
  }

  private String several(Supplier<String> part, String separator) {
    return Stream.generate(part).limit(random.nextInt(5)).collect(Collectors.joining(separator));
  }

  private String one(String choices) {
    String[] all = choices.split("\\|", -1);
    return all[random.nextInt(all.length)];
  }
}
