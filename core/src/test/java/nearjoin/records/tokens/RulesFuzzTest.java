package nearjoin.records.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Fuzz;
import nearjoin.common.json.Json;
import org.junit.jupiter.api.Test;

/** Mangled rules are refused, or fit for use and the same for every node. */
class RulesFuzzTest {
  private static final MatchSettingsCodec CODEC = new MatchSettingsCodec("test");
  private static final byte[] RECORD =
      "{\"kind\":\"owner\",\"name\":\"Ada Lovelace\",\"born\":1815}".getBytes(UTF_8);
  private static final byte[] RULES =
      """
      [{"name": "owners", "where": {"kind": ["owner", 7]}, "except": {"town": ["Bern"]},
        "same": [["born", "dob"], "kind"], "none": ["1900", "not known"],
        "fields": ["name", "born"], "tokeniser": "qgram:3", "threshold": "0.5"},
       {"name": "all"}]"""
          .getBytes(UTF_8);

  @Test
  void asPeopleWriteThem() {
    Fuzz.DEFAULT.checkJson(
        RULES,
        bytes -> {
          MatchSettings settings = parse(bytes);
          List<Rule> rules = settings.rules();
          assertThat(RulesJson.parse(RulesJson.of(rules))).isEqualTo(rules);
          use(settings);
        });
  }

  @Test
  void asTheyTravel() throws IOException {
    Fuzz.DEFAULT.check(
        encode(parse(RULES).byRule().getFirst()), bytes -> use(CODEC.read(new ByteReader(bytes))));
  }

  private static MatchSettings parse(byte[] json) throws IOException {
    return MatchSettings.DEFAULT.withRules(RulesJson.parse(Json.MAPPER.readTree(json)));
  }

  private static void use(MatchSettings settings) {
    for (MatchSettings rule : settings.byRule()) {
      MatchSettings received = CODEC.read(new ByteReader(encode(rule)));
      assertThat(received).isEqualTo(rule);
      assertThat(new Tokeniser(received).tokenise(RECORD).tokens())
          .isEqualTo(new Tokeniser(rule).tokenise(RECORD).tokens());
    }
  }

  private static byte[] encode(MatchSettings settings) {
    return CODEC.write(new ByteWriter(), settings).toBytes();
  }
}
