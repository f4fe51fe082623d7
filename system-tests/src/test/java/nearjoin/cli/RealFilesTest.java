package nearjoin.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.StringReader;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import nearjoin.common.json.Json;
import nearjoin.history.BruteForce;
import nearjoin.history.Edit;
import nearjoin.history.Pair;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Tokeniser;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Public data sets, with row i in office i mod 10, on ten node processes. */
class RealFilesTest {
  private static final Path DATA = Path.of("../shared/data");
  private static final int OFFICES = 10;
  private static Path cluster;

  @TempDir Path folder;
  @TempDir Path cleanUp;

  @BeforeAll
  static void startCluster(@TempDir Path parent) {
    assumeTrue(Files.isDirectory(DATA), "the data sets are not in " + DATA);
    cluster = parent.resolve("cluster");
    Cli.run("cluster", "up", cluster, "--offices", OFFICES).succeeded();
  }

  @AfterAll
  static void stopCluster() {
    if (cluster != null) {
      Cli.run("cluster", "down", cluster).succeeded();
    }
  }

  @AfterEach
  void deleteTheRecords() {
    Cli.run("load", "--cluster", cluster, cleanUp).succeeded();
  }

  @Test
  void shoppingBasketsGiveTheKnownCount() throws IOException {
    List<List<String>> rows = new ArrayList<>();
    for (String basket : Files.readAllLines(DATA.resolve("retail.dat"))) {
      rows.add(List.of(Integer.toString(rows.size()), basket));
    }
    deal(List.of("id", "items"), rows, 0);

    Cli.run("load", "--cluster", cluster, folder).succeeded();

    assertThat(pairsOfARun()).hasSize(511_521);
  }

  @ParameterizedTest
  @CsvSource({
    "madison-assessor.csv, Parcel",
    "pittsburgh-city-owned.csv, id",
    "chicago-city-owned.csv, 14-Digit PIN #",
    "febrl3.csv, rec_id"
  })
  void csvFilesAgreeWithBruteForce(String file, String idColumn) throws IOException {
    List<List<String>> table =
        parse(Files.readString(DATA.resolve(file))).stream().map(CSVRecord::toList).toList();
    List<List<String>> rows = table.subList(1, table.size());
    int idIndex = table.getFirst().indexOf(idColumn);
    deal(table.getFirst(), rows, idIndex);

    Cli.run("load", "--cluster", cluster, folder, "--id-column", idColumn).succeeded();

    assertThat(pairsOfARun()).isEqualTo(bruteForce(rows, idIndex));
  }

  private void deal(List<String> header, List<List<String>> rows, int idIndex) throws IOException {
    for (int office = 0; office < OFFICES; office++) {
      List<String> ids = new ArrayList<>();
      try (CSVPrinter csv = CSVFormat.RFC4180.print(folder.resolve(name(office) + ".csv"), UTF_8)) {
        csv.printRecord(header);
        for (int row = office; row < rows.size(); row += OFFICES) {
          csv.printRecord(rows.get(row));
          ids.add(rows.get(row).get(idIndex));
        }
      }
      Files.write(cleanUp.resolve(name(office) + ".deletes"), ids);
    }
  }

  private static Set<Pair> pairsOfARun() throws IOException {
    long count =
        Cli.run("run", "--cluster", cluster, "--json").succeeded().json().get("pairs").asLong();
    List<CSVRecord> lines = parse(Cli.run("pairs", "--cluster", cluster).succeeded().out());
    Set<Pair> pairs = new HashSet<>();
    for (CSVRecord line : lines.subList(1, lines.size())) {
      int overlap = Integer.parseInt(line.get(4));
      int union = Integer.parseInt(line.get(5));
      pairs.add(Pair.of(line.get(0), line.get(1), line.get(2), line.get(3), overlap, union));
    }
    assertThat(pairs.size()).isEqualTo(lines.size() - 1).isEqualTo((int) count);
    return pairs;
  }

  private static Set<Pair> bruteForce(List<List<String>> rows, int idIndex) {
    Tokeniser tokeniser = new Tokeniser(MatchSettings.DEFAULT);
    Map<String, Map<String, Edit>> offices = new HashMap<>();
    for (int row = 0; row < rows.size(); row++) {
      List<String> values = new ArrayList<>(rows.get(row));
      String id = values.remove(idIndex);
      List<String> tokens = tokeniser.tokenise(Json.bytes(Map.of("values", values))).tokens();
      offices
          .computeIfAbsent(name(row % OFFICES), _ -> new HashMap<>())
          .put(id, new Edit(row, id, false, tokens));
    }
    return new HashSet<>(BruteForce.pairs(offices, new BigDecimal("0.8")));
  }

  private static List<CSVRecord> parse(String csv) throws IOException {
    return CSVFormat.RFC4180.parse(new StringReader(csv)).getRecords();
  }

  private static String name(int office) {
    return "office-%04d".formatted(office);
  }
}
