package nearjoin.records.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.util.ULocale;
import java.io.IOException;
import java.util.List;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.Failures;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.json.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RuleTest {
  private static final MatchSettings CLUSTER =
      new MatchSettings(Threshold.parse("0.7"), "qgram:2", List.of("text"), Values.AS_WRITTEN);

  @Test
  void whatARuleLeavesOutComesFromTheCluster() throws IOException {
    List<MatchSettings> rules =
        CLUSTER
            .withRules(
                parse(
                    "[{'name':'a'},{'name':'b','fields':[],'threshold':0.50,'tokeniser':'words'}]"))
            .byRule();

    assertThat(rules)
        .extracting(
            it ->
                List.of(
                    it.rule(), it.threshold().toString(), it.tokeniser(), it.fields(), it.values()))
        .containsExactly(
            List.of("a", "0.7", "qgram:2", List.of("text"), Values.AS_WRITTEN),
            List.of("b", "0.5", "words", List.of(), Values.AS_WRITTEN));
    assertThat(CLUSTER.byRule()).containsExactly(CLUSTER);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      'where':{'kind':['owner','deed']}        | {'Kind':' Owner ','x':1}       | true
      'where':{'kind':['owner']}               | {'kind':'owners'}              | false
      'where':{'kind':['owner']}               | {'x':{'kind':'owner'}}         | false
      'where':{'kind':['owner']}               | {'kind':['deed','owner']}      | true
      'where':{'kind':['owner'],'town':['zug']} | {'kind':'owner'}              | false
      'where':{'code':[0]}                     | {'code':'0'}                   | true
      'where':{'code':['0']}                   | {'code':'0000'}                | false
      'where':{'town':['Zu\\u0308rich']}         | {'town':'Z\\u00dcRICH'}           | true
      'where':{'type':['ipotek']}              | {'type':'İPOTEK'}              | true
      'where':{'tip':['SATIŞ']}                | {'TİP':'satış'}                | true
      'where':{'type':['ERSCHLIESSUNG']}       | {'type':'Erschließung'}        | true
      'where':{'type':['πώληση']}              | {'type':'ΠΩΛΗΣΗ'}              | true
      'where':{'type':['schon']}               | {'type':'SCHÖN'}               | false
      'where':{'tip':['a'],'TİP':['*']}        | {'tip':'A'}                    | true
      'except':{'type':['satış']}              | {'type':'SATIŞ'}               | false
      'where':{'plot':['*']}                   | {'plot':7}                     | true
      'where':{'plot':['*']}                   | {'plot':' ','x':1}             | false
      'where':{'plot':['']}                    | {'plot':null,'x':1}            | true
      'except':{'type':['lien']}               | {'x':1}                        | true
      'except':{'type':['lien'],'x':['2']}     | {'type':'deed','x':2}          | false
      'where':{'x':['*']},'except':{'y':['']}  | {'x':1}                        | false
      """)
  void onlyCoveredRecordsHaveTokens(String choice, String record, boolean covered)
      throws IOException {
    MatchSettings rule =
        parse("[{'name':'r'," + choice + "}]").getFirst().settingsIn(MatchSettings.DEFAULT);
    byte[] fields = record.replace('\'', '"').getBytes(UTF_8);

    assertThat(new Tokeniser(rule).tokenise(fields).size() > 0).isEqualTo(covered);
    assertThat(new Tokeniser(rule).hasTokens(fields)).isEqualTo(covered);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {'name':'a'}                                 | a JSON list
      [7]                                          | Rule 1: A rule is a JSON object
      [{'name':'a'},{'name':'=b'}]                 | Rule 2 ("=b"): A name has
      [{'name':'a'},{'name':'A'}]                  | Two rules are named
      [{'name':'a','tokenizer':'words'}]           | Unknown key 'tokenizer'
      [{'name':'a','tokeniser':'qgram:0'}]         | Rule 1 ("a"): A tokeniser is
      [{'name':'a','threshold':'80%'}]             | A threshold is
      [{'name':'a','threshold':1e999999999}]       | A threshold is
      [{'name':'a','fields':'name'}]               | takes a list
      [{'name':'a','fields':['id']}]               | id never counts
      [{'name':'a','where':['kind']}]              | gives fields' values
      [{'name':'a','where':{'kind':[]}}]           | at least one value
      [{'name':'a','where':{'kind':[null]}}]       | takes text
      [{'name':'a','where':{'area':[1.50]}}]       | in quotes
      [{'name':'a','where':{'k':['a'],'K':['b']}}] | named twice
      [{'name':'a','except':{'id':['7']}}]         | never by 'id'
      """)
  void aBadRuleIsRefusedWithItsCause(String json, String cause) {
    Failures.assertFails(ErrorCode.BAD_INPUT, cause, () -> parse(json));
  }

  @Test
  void tooManyOrTooLongRulesAreRefused() {
    Failures.assertFails(
        ErrorCode.OVER_LIMIT, "found 17", () -> parse("[" + "{},".repeat(Rule.MOST) + "{}]"));
    Failures.assertFails(
        ErrorCode.OVER_LIMIT,
        "found 1,",
        () -> parse("[{'name':'" + "a".repeat(RulesJson.MAX_BYTES) + "'}]"));
  }

  @Test
  void rulesSurviveEachOfTheirForms() throws IOException {
    String json =
        "[{'name':'a','where':{'Kind':['B','a']},'except':{'x':['']},'fields':[],'threshold':'0.5','all_fields':true},{'name':'b'}]";
    MatchSettings cluster = CLUSTER.withRules(parse(json));
    MatchSettingsCodec codec = new MatchSettingsCodec("test");

    assertThat(RulesJson.of(cluster.rules())).hasToString(json.replace('\'', '"'));
    for (MatchSettings settings : List.of(cluster, cluster.byRule().getFirst())) {
      assertThat(ControlCodec.decode(ControlCodec.encode(settings), MatchSettings.class))
          .isEqualTo(settings);
    }
    for (MatchSettings rule : cluster.byRule()) {
      assertThat(codec.read(new ByteReader(codec.write(new ByteWriter(), rule).toBytes())))
          .isEqualTo(rule);
    }
  }

  @Test
  void everyLetterEqualsItsOtherCasesAndIsLoweredOnce() {
    for (int letter = 0; letter < 0x3000; letter++) {
      if (Character.isLetter(letter)) {
        String word = "a" + Character.toString(letter);
        for (String language : List.of("", "tr", "lt", "el")) {
          ULocale locale = new ULocale(language);
          for (String other :
              List.of(UCharacter.toUpperCase(locale, word), UCharacter.toLowerCase(locale, word))) {
            String lower = LetterCase.lower(other);
            assertThat(LetterCase.lower(lower)).isEqualTo(lower);
            assertThat(LetterCase.fold(lower)).as(word).isEqualTo(LetterCase.fold(word));
          }
        }
      }
    }
  }

  @Test
  void aRuleThatChoosesRecordsIsRefusedUnderTheMarkOfTheOlderMeaning() throws IOException {
    MatchSettingsCodec codec = new MatchSettingsCodec("test");
    MatchSettings rule = parse("[{'name':'a','where':{'k':['v']}}]").getFirst().settingsIn(CLUSTER);
    byte[] bytes = codec.write(new ByteWriter(), rule).toBytes();
    System.arraycopy(codec.write(new ByteWriter(), CLUSTER).toBytes(), 0, bytes, 0, 4);

    Failures.assertFails(
        ErrorCode.ORDER_MISMATCH, "one release", () -> codec.read(new ByteReader(bytes)));
  }

  @Test
  void aFieldThatARuleFindsIsNotCalledMissing() throws IOException {
    MatchSettings cluster = CLUSTER.withRules(parse("[{'name':'a','where':{'TİP':['v']}}]"));
    assertThat(cluster.namedFields())
        .filteredOn(name -> !cluster.hasField("{\"tip\":1}".getBytes(UTF_8), name))
        .containsExactly("text");
  }

  private static List<Rule> parse(String json) throws IOException {
    return RulesJson.parse(Json.MAPPER.readTree(json.replace('\'', '"')));
  }
}
