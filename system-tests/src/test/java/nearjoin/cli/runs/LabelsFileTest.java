package nearjoin.cli.runs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPOutputStream;
import nearjoin.common.json.Json;
import nearjoin.results.query.FormulaGuard;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In the tables, ¶ is a line break. */
class LabelsFileTest {
  private static final String HEADER = "office_a,id_a,office_b,id_b,remark,same\n";

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          n,1,s,1,",yes¶n,2,s,2,",yes | seems to hold whole rows
          n;1;s;1;;yes                | A row has two offices
          n,1,s,1,yes                 | The row has 5 cells
          n,1,s,1,a,,yes              | The row has 7 cells
          n,Évora,s,1,,yes            | not UTF-8
          """)
  void noRowVanishes(String rows, String cause) throws IOException {
    Path file =
        Files.writeString(folder.resolve("l.csv"), HEADER + rows.replace('¶', '\n'), ISO_8859_1);
    assertThatThrownBy(() -> new LabelsFile(file, false))
        .hasMessageContainingAll("l.csv:2: ", cause)
        .hasMessageNotContaining(" --");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          n," 1",s,"2 ",,yes  | < 1><2 >
          n, 1, s, 2, , yes   | <1><2>
          n  ,1  ,s  ,2  ,,no | <1><2>
          """)
  void anIdKeepsItsSpacesWithinQuotes(String row, String ids) throws IOException {
    Path file = Files.writeString(folder.resolve("l.csv"), HEADER + row);
    assertThat(new LabelsFile(file, false).labels())
        .map(it -> "<%s><%s>".formatted(it.path("id_a").asText(), it.path("id_b").asText()))
        .containsExactly(ids);
  }

  @Test
  void anAnswerWritesNoFormula() throws IOException {
    Path file = folder.resolve("l.csv");

    new LabelsFile(file, true).append(Json.object().put("id_a", "=SUM(A1:B1)"));

    assertThat(file).content().contains("'=SUM(A1:B1)");
  }

  @Test
  void aFileMayBeLongerThanAnyRecord() throws IOException {
    String rows = "n,1,s,1," + "x".repeat(100) + ",yes\nn,2,s,2,unjudged\n";
    Path file = Files.writeString(folder.resolve("l.csv"), HEADER + rows.repeat(40_000));
    assertThat(new LabelsFile(file, false).labels()).hasSize(40_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-12/B", "+7/2", "a;=b", "'t Hof", "'=1"})
  void anIdSurvivesAnExportAndAnAnswer(String id) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("l.csv"),
            "sep=,\n" + HEADER + "n, " + FormulaGuard.sparingly(id) + " , s, 1, , yes");
    var labels = new LabelsFile(file, true);
    labels.append(labels.labels().getFirst());
    assertThat(new LabelsFile(file, false).labels())
        .extracting(it -> it.path("id_a").asText())
        .containsExactly(id, id);
  }

  @Test
  void aCompressedFileIsReadButTakesNoAnswers() throws IOException {
    Path file = folder.resolve("l.csv.gz");
    try (var out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write((HEADER + "n,1,s,1,,no\n").getBytes(UTF_8));
    }
    assertThat(new LabelsFile(file, false).labels()).hasSize(1);
    assertThatThrownBy(() -> new LabelsFile(file, true)).hasMessageContaining("Unpack it");
  }
}
