package nearjoin.records.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.json.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules by roles: the values that they name, and the revision that reads them. */
class RoleRulesTest {
  private static final String ROLES =
      "'roles':{'name':['n'],'birth_date':['b'],'date':['d'],'price':['p'],'postcode':['z']}";
  private static final String DMY = "{'offices':['*'],'dates':'dmy'," + ROLES + "}";
  private static final byte[] ADA =
      record("'n':'Ada Roe','b':'03/04/1977','d':'2019-03-14','p':'250000'");
  private static final byte[] BOB =
      record("'n':'Bob Poe','b':'01/02/1900','d':'2020-06-01','p':'0.00'");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'where':{'birth_year':['1977']}",
        "'where':{'birth_year':['1977-12-31']}",
        "'except':{'birth_year':['1900']}",
        "'where':{'month':['2019-03']}",
        "'except':{'price':['0']}",
        "'where':{'initials':['A. R.']}",
        "'where':{'birth_date':['03/04/1977']}",
        "'same':['birth_date'],'none':['01/02/1900']",
        "'same':['birth_year'],'none':['1900','1977-01-01']"
      })
  void aRulesValueChoosesItsRecords(String keys) throws IOException {
    MatchSettings cluster = cluster(DMY, keys);
    RuleValueCheck.requireReadable(cluster);
    MatchSettings rule = cluster.byRule().getFirst().at("north");
    assertThat(rule.covers(ADA)).isTrue();
    assertThat(rule.covers(BOB)).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'where':{'birth_year':['77']}          | cannot read '77'
          'except':{'price':['','gift']}         | cannot read 'gift'
          'where':{'postal_area':['037']}        | cannot read '037'
          'where':{'date':['03/04/2019']}        | different dates
          'same':['date'],'none':['01/02/1900']  | different dates
          'none':['?']                           | None of its roles
          """)
  void anUnreadableValueIsRefusedButAStoredRuleStillRuns(String keys, String cause)
      throws IOException {
    MatchSettings cluster =
        cluster(DMY + ",{'offices':['west'],'dates':'mdy'," + ROLES + "}", keys);
    assertThatThrownBy(() -> RuleValueCheck.requireReadable(cluster))
        .hasMessageContainingAll("Rule 'r'", cause);
    assertThat(cluster.byRule().getFirst().at("north").covers(ADA))
        .isEqualTo(!keys.contains("where"));
  }

  @ParameterizedTest
  @EnumSource
  void onlyRulesThatReadDifferentlyTakeALaterRevision(Values values) throws IOException {
    MatchSettings cluster =
        cluster(
                DMY,
                "'same':['price']},{'name':'none','same':['p'],'none':['0']},{'name':'plain','same':['p']")
            .with(values);
    List<MatchSettings> before = cluster.inRevision(1).byRule();
    List<MatchSettings> after = cluster.inRevision(2).byRule();
    assertThat(cluster.inRevision(2).rulesUnscoredBy(cluster.inRevision(1)))
        .containsExactly("r", "none");
    assertThat(after.getLast()).isEqualTo(before.getLast());

    List<MatchSettings> third = cluster.inRevision(3).byRule();
    assertThat(cluster.inRevision(3).rulesUnscoredBy(cluster.inRevision(2))).containsExactly("r");
    assertThat(third.subList(1, 3)).isEqualTo(after.subList(1, 3));

    var codec = new MatchSettingsCodec("test-1");
    for (MatchSettings rule :
        Stream.of(before, after, third).flatMap(List::stream).map(it -> it.at("north")).toList()) {
      assertThat(codec.read(new ByteReader(codec.write(new ByteWriter(), rule).toBytes())))
          .isEqualTo(rule);
      assertThat(rule.withoutCoverage().revision()).isEqualTo(rule.revision());
    }
  }

  private static MatchSettings cluster(String maps, String keys) throws IOException {
    String book = "{'columns':[" + maps + "],'rules':[{'name':'r','roles':['name']," + keys + "}]}";
    return RuleBook.parse(Json.MAPPER.readTree(book.replace('\'', '"')))
        .appliedTo(MatchSettings.DEFAULT);
  }

  private static byte[] record(String fields) {
    return ("{" + fields + "}").replace('\'', '"').getBytes(UTF_8);
  }
}
