package nearjoin.results.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FormulaGuardTest {
  private static final List<String> PIECES =
      List.of("a", "=1+1", "@SUM(1)", "-", ",", ";", "|", ":", "\t", "\r", "\n", " ", "\"", "'");

  /** A spreadsheet that splits at the separator ignores the quotes, and may drop blanks. */
  private static final Pattern FORMULA = Pattern.compile("[,;|:\t\r\n ][\" ]*(=|@SUM\\(|-[=@])");

  @ParameterizedTest
  @EnumSource(names = {"GUARDED", "SPREADSHEET"})
  void noSeparatorMakesAFormulaAndNoTwoTextsBecomeOne(PairFormat format) {
    List<String> cells = textsOf(4).distinct().map(format::cell).toList();
    assertThat(cells.stream().filter(cell -> FORMULA.matcher("a," + cell + ",b").find())).isEmpty();
    assertThat(cells.stream().distinct().count()).isEqualTo(cells.size());
  }

  @Test
  void ordinaryTextStaysAsItIs() {
    List<String> texts =
        List.of("-Xk2_9", "-12", "12-34", "YQ==", "urn:deed:7", "Smith - Jones; owes -5", "a@b.ch");
    assertThat(texts.stream().map(FormulaGuard::sparingly)).isEqualTo(texts);
    assertThat(PairFormat.SPREADSHEET.cell("ok; =4+4;")).isEqualTo("\"'ok; '=4+4;\"");
  }

  @Test
  void sumsAndCellsAfterASignAreGuarded() {
    assertThat(List.of("+12-34", "-12-34", "-A1", "+b2-1.5", "--7"))
        .allSatisfy(id -> assertThat(FormulaGuard.sparingly(id)).isEqualTo("'" + id));
  }

  @Test
  void aGuardedIdIsNeverCopiedAsItIs() {
    assertThat(textsOf(3))
        .allSatisfy(
            id -> {
              byte[] text = id.getBytes(UTF_8);
              if (PairFormat.GUARDED.isOwnCell(text, 0, text.length)) {
                assertThat(PairFormat.GUARDED.cell(id)).isEqualTo(id);
              }
            });
  }

  private static Stream<String> textsOf(int mostPieces) {
    return mostPieces == 0
        ? Stream.of("")
        : Stream.concat(
            Stream.of(""),
            textsOf(mostPieces - 1).flatMap(text -> PIECES.stream().map(text::concat)));
  }
}
