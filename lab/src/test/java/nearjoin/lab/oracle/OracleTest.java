package nearjoin.lab.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.lab.workload.DayFolders;
import nearjoin.lab.workload.DayKind;
import nearjoin.lab.workload.Profile;
import nearjoin.lab.workload.Workload;
import nearjoin.lab.workload.WorkloadSpec;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.records.tokens.ValidRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OracleTest {
  @ParameterizedTest
  @CsvSource({"0.05,words", "0.5,words", "0.6667,qgram:2", "0.8,words", "0.8,qgram:3", "1,words"})
  void agreesWithBruteForceOnRandomSets(String threshold, String tokeniser) {
    var settings = new MatchSettings(Threshold.parse(threshold), tokeniser, List.of());
    for (int seed = 0; seed < 20; seed++) {
      var random = new Random(seed);
      assertExact(
          copiesOfFewSources(random, 100, 1 + random.nextInt(30), 2 + random.nextInt(60)),
          settings);
    }
  }

  /** Long lists of close records take another path; some have more tokens than it has bits. */
  @ParameterizedTest
  @CsvSource({"1,6", "2,40", "1,250"})
  void agreesWithBruteForceOnCrowds(int sources, int size) {
    assertExact(copiesOfFewSources(new Random(size), 700, sources, size), MatchSettings.DEFAULT);
  }

  @ParameterizedTest
  @CsvSource({"28,3,4,1", "4,0,1,1", "39,5,5,0", "0,0,0,0"})
  void decidesPairsAtAndJustUnderTheThreshold(int shared, int left, int right, int pairs) {
    List<Batch> batches =
        List.of(
            batch("a", List.of(record("007", IntStream.range(0, left + shared)))),
            batch("empty", List.of()),
            batch("z", List.of(record("007", IntStream.range(left, left + shared + right)))));

    assertThat(assertExact(batches, MatchSettings.DEFAULT)).hasSize(pairs);
  }

  @Test
  void findsNothingInNoRecords() {
    assertThat(new Oracle(List.of(), MatchSettings.DEFAULT).tally().pairs()).isZero();
  }

  @Test
  void agreesWithBruteForceOnAStormAndWithItsFiles(@TempDir Path folder) throws IOException {
    var workload =
        new Workload(
            WorkloadSpec.of(1_200, 4, Profile.STORM, 1)
                .withStormSize(300)
                .withDays(List.of(DayKind.CORRECTIONS, DayKind.ORDINARY)));
    DayFolders.write(workload, folder, _ -> {});
    List<Path> days = IntStream.range(0, 3).mapToObj(day -> folder.resolve("day-" + day)).toList();

    List<Pair> pairs = assertExact(Batch.of(workload, 2), MatchSettings.DEFAULT);
    var fromFiles =
        new Oracle(LoadedFolders.batches(days, FileOptions.DEFAULT), MatchSettings.DEFAULT);

    assertThat(pairs).hasSizeGreaterThan(20_000);
    assertThat(new HashSet<>(fromFiles.select(_ -> true)).equals(new HashSet<>(pairs))).isTrue();
  }

  @Test
  void findsThePlantedCopiesFromExactlyTheThresholdToIdentical() {
    List<Batch> batches =
        Batch.of(new Workload(WorkloadSpec.of(40_000, 20, Profile.REGIONAL, 2)), 0);
    var lower = new MatchSettings(Threshold.parse("0.75"), "words", List.of());

    List<Pair> pairs = new Oracle(batches, lower).select(_ -> true);

    assertThat(pairs).filteredOn(p -> 5 * p.overlap() >= 4 * p.union()).hasSizeBetween(360, 560);
    assertThat(pairs).filteredOn(p -> 5 * p.overlap() == 4 * p.union()).hasSizeGreaterThan(10);
    assertThat(pairs).filteredOn(p -> 5 * p.overlap() < 4 * p.union()).hasSizeGreaterThan(100);
    assertThat(pairs).filteredOn(p -> p.overlap() == p.union()).hasSizeGreaterThan(10);
  }

  @Test
  void countsTheKnownPairsOfRetailBaskets() throws IOException {
    Path file = Path.of("../shared/data/retail.dat");
    assumeTrue(Files.exists(file));
    List<String> baskets = Files.readAllLines(file);
    List<Batch> batches = new ArrayList<>();
    for (int office = 0; office < 10; office++) {
      batches.add(
          batch(
              "office-" + office,
              IntStream.iterate(office, i -> i < baskets.size(), i -> i + 10)
                  .mapToObj(i -> record("" + i, baskets.get(i)))
                  .toList()));
    }

    assertThat(new Oracle(batches, MatchSettings.DEFAULT).tally().pairs()).isEqualTo(511_521);
  }

  private static List<Pair> assertExact(List<Batch> batches, MatchSettings settings) {
    List<Pair> expected = bruteForce(batches, settings);
    var oracle = new Oracle(batches, settings);

    Set<Pair> missing = new HashSet<>(expected);
    assertThat(oracle.select(_ -> true).stream().filter(pair -> !missing.remove(pair))).isEmpty();
    assertThat(missing).isEmpty();
    assertThat(oracle.tally().checksum()).isEqualTo(expected.stream().mapToLong(Pair::hash).sum());
    return expected;
  }

  private static List<Pair> bruteForce(List<Batch> batches, MatchSettings settings) {
    record Held(String office, String id, Set<String> tokens) {}
    var tokeniser = new Tokeniser(settings);
    List<Held> all = new ArrayList<>();
    for (Batch batch : batches) {
      batch
          .reader()
          .forEach(
              r ->
                  all.add(
                      new Held(
                          batch.office(),
                          r.id(),
                          new HashSet<>(tokeniser.tokenise(r.fields()).tokens()))));
    }
    List<Pair> pairs = new ArrayList<>();
    for (Held a : all) {
      for (Held b : all) {
        if (a.office().compareTo(b.office()) < 0) {
          int overlap = (int) a.tokens().stream().filter(b.tokens()::contains).count();
          int union = a.tokens().size() + b.tokens().size() - overlap;
          if (settings.threshold().isMetBy(overlap, union)) {
            pairs.add(new Pair(a.office(), a.id(), b.office(), b.id(), overlap, union));
          }
        }
      }
    }
    return pairs;
  }

  /** Each record keeps most of a source's tokens and gains others from a small vocabulary. */
  private static List<Batch> copiesOfFewSources(Random random, int records, int sources, int size) {
    List<int[]> originals =
        IntStream.range(0, sources)
            .mapToObj(_ -> random.ints(size - random.nextInt(1 + size / 2), 0, 4 * size).toArray())
            .toList();
    List<Batch> batches = new ArrayList<>();
    for (int first = 0; first < records; first += 20) {
      List<ValidRecord> batch = new ArrayList<>();
      for (int id = first; id < first + 20; id++) {
        double loss = random.nextDouble(0.12);
        IntStream kept =
            IntStream.of(originals.get(random.nextInt(sources)))
                .filter(_ -> random.nextDouble() > loss);
        batch.add(
            record(
                "" + id,
                IntStream.concat(kept, random.ints(random.nextInt(2 + size / 12), 0, 4 * size))));
      }
      batches.add(batch("office-" + random.nextInt(4), batch));
    }
    return batches;
  }

  private static ValidRecord record(String id, IntStream tokens) {
    return record(id, tokens.mapToObj(token -> "w" + token).collect(joining(" ")));
  }

  private static ValidRecord record(String id, String text) {
    return new ValidRecord(id, ("{\"text\":\"" + text + "\"}").getBytes(UTF_8));
  }

  private static Batch batch(String office, List<ValidRecord> records) {
    return new Batch(office, records::forEach);
  }
}
