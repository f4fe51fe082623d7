package nearjoin.records.tokens;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import nearjoin.common.codec.Fuzz;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValidRecordTest {
  private static final String SAMPLE =
      "{ \"Kind\": \"d\\u00e9ed😀\", \"id\": \"007\", \"n\": [1.50, -0, 1E3, null, {\"id\": true}] }";

  @Test
  void splitsOffTheIdAndKeepsNumbersAsWritten() {
    ValidRecord record = parse(SAMPLE);
    assertThat(record.id()).isEqualTo("007");
    assertThat(new String(record.fields(), UTF_8))
        .isEqualTo("{\"Kind\":\"déed😀\",\"n\":[1.50,-0,1E3,null,{\"id\":true}]}");
    assertThat(Fields.valueBytes(record.fields())).isEqualTo(9 + 4 + 2 + 3 + 4);
    assertThat(Fields.text(record.fields(), "kind")).contains("déed😀");
    assertThat(Fields.text(record.fields(), "id")).isEmpty();
  }

  @Test
  void takesAWholeNumberOrASeparateIdAsTheId() {
    assertThat(parse("{\"id\":7}").toJson()).asString(UTF_8).isEqualTo("{\"id\":\"7\"}");
    assertThat(ValidRecord.parse("a\"b", "{\"x\":1}".getBytes(UTF_8)).toJson())
        .asString(UTF_8)
        .isEqualTo("{\"id\":\"a\\\"b\",\"x\":1}");
    assertThatThrownBy(() -> ValidRecord.parse("7", SAMPLE.getBytes(UTF_8)))
        .hasMessageContaining("differs");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ["secret"]                       | is a JSON object
          {"a":"secret"}                   | no field "id"
          {"id":1.5}                       | text or a whole number
          {"id":null}                      | text or a whole number
          {"id":" "}                       | id is empty
          {"id":"a\\nb"}                   | control character
          {"id":"\\ud800"}                 | lone surrogate
          {"id":"1","a":"\\udc00"}         | lone surrogate
          {"id":"1","id":"2"}              | name twice
          {"id":"1","a":{"b":1,"b":2}}     | name twice
          {"id":"1","a":secret}            | not valid JSON, near column
          {"id":"1","a":"secret            | ends before
          {"id":"1",                       | ends before
          {"id":"1"}{"id":"2"}             | More follows
          """)
  void refusesWithTheCauseAndWithoutTheContent(String json, String cause) {
    assertThatThrownBy(() -> parse(json))
        .isInstanceOf(NearjoinException.class)
        .hasMessageContaining(cause)
        .hasMessageNotContaining("secret");
  }

  @Test
  void refusesBytesThatAreNotUtf8() {
    assertThatThrownBy(() -> ValidRecord.parse("{\"id\":\"é\"}".getBytes(ISO_8859_1)))
        .hasMessageContaining("UTF-8");
  }

  @Test
  void holdsItsLimitsExactly() {
    String opening = "{\"id\":\"1\",\"a\":";
    int room = ValidRecord.MAX_BYTES - opening.length() - 1;
    ValidRecord largest = parse(opening + "9".repeat(room) + "}");
    assertThat(largest.toJson()).hasSize(ValidRecord.MAX_BYTES);
    assertThat(Fields.valueBytes(largest.fields())).isEqualTo(room);
    assertThat(parse(opening + "[".repeat(31) + "]".repeat(31) + "}").id()).isEqualTo("1");

    assertOverLimit(opening + "9".repeat(room + 1) + "}");
    assertOverLimit(opening + "[".repeat(32) + "]".repeat(32) + "}");
    assertOverLimit("{\"id\":\"" + "é".repeat(129) + "\"}");
    assertOverLimit("{\"id\":\"1\",\"" + "n".repeat(1001) + "\":1}");
  }

  @Test
  void damagedInputIsRefusedOrComesOutCanonical() {
    Random random = new Random(1);
    Tokeniser tokeniser = new Tokeniser(MatchSettings.DEFAULT);
    int accepted = 0;
    for (int round = 0; round < 20_000; round++) {
      byte[] json = SAMPLE.getBytes(UTF_8);
      json[random.nextInt(json.length)] = (byte) random.nextInt(256);
      json[random.nextInt(json.length)] = json[random.nextInt(json.length)];
      ValidRecord record;
      try {
        record = ValidRecord.parse(json);
      } catch (NearjoinException e) {
        assertThat(e.code()).isEqualTo(ErrorCode.BAD_INPUT);
        continue;
      }
      accepted++;
      assertThat(ValidRecord.parse(record.toJson()).fields()).isEqualTo(record.fields());
      assertThat(tokeniser.tokenise(record.fields()).size()).isPositive();
    }
    assertThat(accepted).isGreaterThan(100);
  }

  @Test
  void mangledRecordsAreRefusedOrTokenisedWithinBounds() {
    Tokeniser tokeniser = new Tokeniser(MatchSettings.DEFAULT);
    // ICU's tables load once, on the first such letter. The cap is on what each input takes.
    assertThat(tokeniser.tokenise("{\"a\":\"łø 地籍 ที่ดิน é\"}".getBytes(UTF_8)).size())
        .isPositive();
    Fuzz.DEFAULT.checkJson(
        SAMPLE.getBytes(UTF_8),
        json -> {
          ValidRecord record = ValidRecord.parse(json);
          assertThat(ValidRecord.parse(record.toJson()).id()).isEqualTo(record.id());
          assertThat(tokeniser.tokenise(record.fields()).tokens()).doesNotHaveDuplicates();
        });
  }

  private static void assertOverLimit(String json) {
    assertThatThrownBy(() -> parse(json))
        .isInstanceOfSatisfying(
            NearjoinException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.OVER_LIMIT));
  }

  private static ValidRecord parse(String json) {
    return ValidRecord.parse(json.getBytes(UTF_8));
  }
}
