package nearjoin.lab.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.ValidRecord;
import org.apache.commons.csv.CSVFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The check must bite. The result is long enough to be read in several chunks. */
class ExactnessTest {
  private static final String HEADER = "office_a,id_a,office_b,id_b,overlap,union,jaccard\n";

  private final Oracle oracle =
      new Oracle(List.of(twins("north"), twins("south")), MatchSettings.DEFAULT);
  private final List<Pair> pairs = new ArrayList<>(oracle.select(_ -> true));

  @Test
  void passesTheRightPairsInAnyOrder() throws Exception {
    Exactness exactness = Exactness.of(oracle, published(pairs.reversed()));

    assertThat(exactness.exact()).isTrue();
    assertThat(exactness.found().pairs()).isEqualTo(150 * 150);
  }

  @Test
  void namesAMissingPair() throws Exception {
    Pair lost = pairs.remove(777);

    assertWrong(List.of(lost), List.of());
  }

  @Test
  void namesARepeatedPair() throws Exception {
    pairs.add(pairs.get(5));

    assertWrong(List.of(), List.of(pairs.get(5)));
  }

  @Test
  void namesAWrongScoreThoughTheCountIsRight() throws Exception {
    Pair right = pairs.getFirst();
    pairs.set(0, new Pair("north", right.idA(), "south", right.idB(), 4, 5));

    assertWrong(List.of(right), List.of(pairs.getFirst()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "north,1,south,1,2,2,1.0000\n",
        HEADER + "north,1,south\n",
        HEADER + "south,1,north,1,2,2,1.0000\n",
        HEADER + "north,1,south,1,two,2,1.0000\n"
      })
  void refusesWhatIsNotAListOfPairs(String csv) {
    assertThatThrownBy(() -> source(csv).tally())
        .isInstanceOf(NearjoinException.class)
        .hasMessageStartingWith("The published pairs");
  }

  private void assertWrong(List<Pair> missing, List<Pair> wrong) throws Exception {
    Exactness exactness = Exactness.of(oracle, published(pairs));

    assertThat(exactness.exact()).isFalse();
    assertThat(exactness.missingPairs()).isEqualTo(missing);
    assertThat(exactness.falsePairs()).isEqualTo(wrong);
  }

  private static PublishedPairs published(List<Pair> pairs) {
    return source(pairs.stream().map(ExactnessTest::row).collect(joining("\n", HEADER, "\n")));
  }

  private static String row(Pair p) {
    return CSVFormat.RFC4180.format(
        p.officeA(), p.idA(), p.officeB(), p.idB(), p.overlap(), p.union(), "1.0000");
  }

  private static PublishedPairs source(String csv) {
    return new PublishedPairs(() -> new ByteArrayInputStream(csv.getBytes(UTF_8)), _ -> {});
  }

  private static Batch twins(String office) {
    byte[] fields = "{\"text\":\"same words\"}".getBytes(UTF_8);
    return new Batch(
        office,
        IntStream.range(0, 150).mapToObj(i -> new ValidRecord("é,\"" + i, fields)).toList()
            ::forEach);
  }
}
