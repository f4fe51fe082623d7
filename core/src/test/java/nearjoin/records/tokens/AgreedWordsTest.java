package nearjoin.records.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import nearjoin.common.json.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AgreedWordsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ['a']             | 'a':'Renée Roe'          | 'A':'ROE, renee roe' | true
          ['a']             | 'a':'Renee Roe'          | 'a':'Renee'          | false
          ['a']             | 'a':'1911-11-01'         | 'a':'1911-01-11'     | false
          ['a']             | 'a':'abab'               | 'a':'baba'           | false
          ['a']             | 'a':'x','a (2)':'y'      | 'a':['y','x']        | true
          [['a','b','c']]   | 'a':'Ada','b':'Roe'      | 'c':'Roe, Ada'       | true
          ['a','b']         | 'a':'x','b':'y'          | 'a':'y','b':'x'      | false
          ['a','b']         | 'a':'x y','b':'z'        | 'a':'x','b':'y z'    | false
          ['a','b']         | 'a':'x','b':'y','c':'z'  | 'b':'y','a':'x'      | true
          """)
  void recordsShareAllTokensOrNone(String same, String one, String other, boolean agree)
      throws IOException {
    var tokeniser = new Tokeniser(rule("'tokeniser':'qgram:2','same':" + same));
    List<String> own = tokeniser.tokenise(record(one)).tokens();
    List<String> theirs = tokeniser.tokenise(record(other)).tokens();

    assertThat(own).hasSize(4).hasSameSizeAs(theirs);
    assertThat(own.stream().filter(theirs::contains)).hasSize(agree ? 4 : 0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'x':1                       | false
          'a':null                    | false
          'a':' - '                   | false
          'a':'000-0000'              | false
          'a':'KNOWN, not'            | false
          'a':'000-0000','b':'n/a'    | false
          'a':'known'                 | true
          'a':'000-0000','b':'5551'   | true
          """)
  void aRecordWithoutARealValueIsNotCovered(String fields, boolean covered) throws IOException {
    MatchSettings rule = rule("'same':[['a','b']],'none':['000-0000','Not known','N/A','']");
    byte[] record = record(fields);

    assertThat(rule.covers(record)).isEqualTo(covered);
    assertThat(new Tokeniser(rule).hasTokens(record)).isEqualTo(covered);
    assertThat(new Tokeniser(rule).tokenise(record).size()).isEqualTo(covered ? 1 : 0);
    assertThat(new Tokeniser(rule.withoutCoverage()).tokenise(record).size())
        .as("a verdict's digest must tell such records apart")
        .isOne();
  }

  @Test
  void aPlaceholderBesideARealValueCountsAsNothing() throws IOException {
    var tokeniser = new Tokeniser(rule("'same':[['a','b']],'none':['000-0000','Not known']"));
    List<String> alone = tokeniser.tokenise(record("'a':'5551'")).tokens();

    for (String placeholder : List.of("000-0000", "not known")) {
      assertThat(tokeniser.tokenise(record("'a':'5551','b':'" + placeholder + "'")).tokens())
          .isEqualTo(alone);
    }
    assertThat(tokeniser.tokenise(record("'a':'5551','b':'known'")).tokens()).isNotEqualTo(alone);
  }

  @ParameterizedTest
  @CsvSource({"N/A, 12 N Elm Street A, 12 Elm Street", "NA, Li Na, Li", "0, Lot 0, Lot"})
  void aPlaceholdersWordsStayInARealValue(String none, String one, String other)
      throws IOException {
    MatchSettings rule = rule("'same':[['a','b']],'none':['" + none + "']");
    byte[] longer = record("'a':'" + one + "','b':'" + none + "'");
    byte[] shorter = record("'a':'" + other + "'");
    var now = new AgreedWords(rule);
    assertThat(now.differing(longer, now, shorter)).isNotEmpty();
    assertThat(now.differing(longer, now, record("'a':'" + one + "'"))).isEmpty();
    var earlier = new AgreedWords(rule.inRevision(1));
    assertThat(earlier.differing(longer, earlier, shorter)).isEmpty();
  }

  /** Results and verdicts store digests of it. */
  @Test
  void theTagNeverChanges() throws IOException {
    assertThat(new Tokeniser(rule("'same':['a']")).tokenise(record("'a':'x y'")).tokens())
        .containsExactly("SMITHSQynPOSsHDxCZbAAJDWBSXs");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'same':'a'                        | takes a list
          'same':[[]]                       | needs a name
          'same':[' ']                      | needs a name
          'same':['id']                     | 'id' cannot
          'same':[[['a']]]                  | takes text
          'same':[1,2,3,4,5,6,7,8,9]        | 1 to 8 fields
          'none':['0']                      | no such fields
          'same':['a'],'none':{'a':['0']}   | takes a list
          """)
  void aBadRuleIsRefused(String keys, String cause) {
    assertThatThrownBy(() -> rule(keys)).hasMessageContainingAll("Rule 1", cause);
  }

  /** Voters of two releases compare hashes of this JSON. */
  @Test
  void settingsWithoutItHaveNoTraceOfIt() throws IOException {
    MatchSettings cluster = cluster("'same':[]");

    assertThat(Json.MAPPER.writeValueAsString(List.of(cluster, cluster.byRule())))
        .doesNotContain("same", "none", "greement");
  }

  @Test
  void anotherAgreementMakesOtherTokens() throws IOException {
    MatchSettings rule = rule("'same':['a']");

    assertThat(rule.scoringAlikeIn(cluster("'same':['a'],'threshold':'0.5'"))).isPresent();
    for (String other : List.of("'same':[]", "'same':['b']", "'same':['a'],'none':['0']")) {
      assertThat(rule.scoringAlikeIn(cluster(other))).isEmpty();
    }
    assertThat(cluster("'same':[['a','b']]").namedFields()).containsExactly("name", "a", "b");
  }

  private static MatchSettings rule(String keys) throws IOException {
    return cluster(keys).byRule().getFirst();
  }

  private static MatchSettings cluster(String keys) throws IOException {
    String rules = "[{'name':'r','fields':['name']," + keys + "}]";
    return MatchSettings.DEFAULT.withRules(
        RulesJson.parse(Json.MAPPER.readTree(rules.replace('\'', '"'))));
  }

  private static byte[] record(String fields) {
    return ("{'name':'Smith'," + fields + "}").replace('\'', '"').getBytes(UTF_8);
  }
}
