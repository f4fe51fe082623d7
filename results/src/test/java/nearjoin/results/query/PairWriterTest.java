package nearjoin.results.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import nearjoin.results.Deltas;
import nearjoin.results.ListedPair;
import nearjoin.results.RecordRef;
import nearjoin.results.Score;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class PairWriterTest {
  private static final String HEADER = "office_a,id_a,office_b,id_b,overlap,union,jaccard\n";

  @Test
  void csvKeepsIdsExactAndPutsTheBytewiseFirstOfficeFirst() throws IOException {
    assertThat(write("007", PairFormat.CSV)).isEqualTo(HEADER + "Zug,007,aarau,7,28,35,0.8000\n");
    assertThat(write("=a,\"é\"\n", PairFormat.CSV))
        .isEqualTo(HEADER + "Zug,\"=a,\"\"é\"\"\n\",aarau,7,28,35,0.8000\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0a1b2c3d-4e5f-6789-abcd-ef0123456789",
        "0A1B2C3D-4E5F-6789-ABCD-EF0123456789",
        "0a1B2c3d-4e5f-6789-abcd-ef0123456789",
        "0a1b2c3d-4e5f-6789-abcd_ef0123456789",
        "0a1b2c3d-4e5f-6789-abcd-ef012345678g",
        "00000000-0000-0000-0000-000000000000"
      })
  void whatLooksLikeAUuidComesBackAsItWas(String id) throws IOException {
    assertThat(write(id, PairFormat.CSV))
        .isEqualTo(HEADER + "Zug," + id + ",aarau,7,28,35,0.8000\n");
  }

  @Test
  void jsonLinesEscapesIds() throws IOException {
    assertThat(write("\"é\"\n", PairFormat.JSONL))
        .isEqualTo(
            """
            {"office_a":"Zug","id_a":"\\"é\\"\\n","office_b":"aarau","id_b":"7",\
            "overlap":28,"union":35,"jaccard":0.8000}
            """);
  }

  @ParameterizedTest
  @ValueSource(strings = {"=1+1", "+1+1", "-A1", "@SUM(A1)", "\u00A0=1", "＝1"})
  void noSpreadsheetCellCanBecomeAFormula(String id) throws IOException {
    assertThat(write(id, PairFormat.SPREADSHEET))
        .isEqualTo(HEADER + "\"Zug\",\"'" + id + "\",\"aarau\",\"7\",28,35,0.8000\n");
  }

  @ParameterizedTest
  @EnumSource
  void copyingAnIdGivesWhatFormattingItGives(PairFormat format) {
    for (char letter = 0; letter < 0x2100; letter++) {
      for (String id : List.of("", letter + "a", "a" + letter + "a", "a" + letter)) {
        byte[] text = id.getBytes(UTF_8);
        assertThat(!format.isOwnCell(text, 0, text.length) || format.cell(id).equals(id))
            .as(id)
            .isTrue();
      }
    }
  }

  @Test
  void writesMoreThanItsBuffersHold() throws IOException {
    Deltas deltas = new Deltas(1);
    Result result = Deltas.resultOf(deltas.lonePairs(30_000), List.of(deltas.copies(200, 5)));
    List<String> expected = new ArrayList<>(List.of(HEADER.strip()));
    ResultRecords records = result.records();
    result.forEachPair(
        (a, b, overlap, union) ->
            expected.add(
                String.join(
                    ",",
                    records.office(a),
                    records.id(a),
                    records.office(b),
                    records.id(b),
                    "" + overlap,
                    "" + union,
                    "" + new Score(overlap, union).jaccard())));
    assertThat(text(result, PairFormat.CSV).lines().sorted().toList())
        .hasSizeGreaterThan(35_000)
        .isEqualTo(expected.stream().sorted().toList());
    assertThat(write("x".repeat(70_000), PairFormat.CSV)).contains("x".repeat(70_000));
  }

  @ParameterizedTest
  @EnumSource(names = {"CSV", "GUARDED"})
  void anEarlyLineShowsThatALateOneHasQuotes(PairFormat format) throws IOException {
    List<ListedPair> pairs = new ArrayList<>();
    for (int at = 1; at <= 30_000; at++) {
      String id = at == 29_998 ? "late, with a comma" : "n" + at;
      pairs.add(
          new ListedPair(
              new RecordRef("north", at, id, ""), new RecordRef("south", at, "s" + at, ""), 1, 1));
    }
    List<String> lines = text(Deltas.resultOf(pairs, List.of()), format).lines().toList();

    assertThat(lines.subList(0, 2000))
        .anyMatch(it -> it.matches("north,n(.*),south,\"s\\1\",1,1,.*"));
    assertThat(lines).hasSize(30_001).filteredOn(it -> it.contains("\"")).hasSize(2);
  }

  private static String write(String id, PairFormat format) throws IOException {
    ListedPair pair =
        new ListedPair(new RecordRef("aarau", 1, "7", ""), new RecordRef("Zug", 1, id, ""), 28, 35);
    return text(Deltas.resultOf(List.of(pair), List.of()), format);
  }

  private static String text(Result result, PairFormat format) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    PairWriter.write(result, result::forEachPair, format, out);
    return out.toString(UTF_8);
  }
}
