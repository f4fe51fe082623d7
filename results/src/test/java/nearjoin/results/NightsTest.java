package nearjoin.results;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import nearjoin.results.Nights.Name;
import nearjoin.results.format.PagedFile;
import nearjoin.results.query.Cluster;
import nearjoin.results.query.ClusterFilter;
import nearjoin.results.query.ClusterSet;
import nearjoin.results.query.Clusters;
import nearjoin.results.query.PairDiffCounts;
import nearjoin.results.query.PairDifference;
import nearjoin.results.query.Result;
import nearjoin.results.query.ResultRecords;
import nearjoin.results.segment.Manifest;
import nearjoin.results.update.NightBefore;
import nearjoin.results.update.ResultUpdate;
import nearjoin.results.update.UpdateOptions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every reading of a result agrees with brute force, night after night. */
class NightsTest {
  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void agreesWithBruteForce(int seed) {
    Nights nights = new Nights(seed);
    Result leader = Result.EMPTY;
    Result voter = Result.EMPTY;
    Map<List<Name>, Score> before = Map.of();
    for (int night = 0; night < 16; night++) {
      ResultDelta delta = nights.next(leader);
      // Small segments make a night split its changes, and compact.
      UpdateOptions options =
          UpdateOptions.of(leader, delta, nights.threshold()).withSegmentsOf(1 << (2 + seed % 8));
      ResultUpdate update =
          ResultUpdate.prepare(leader, delta, options, NightBefore.of(leader), PagedFile::inMemory);
      voter = Deltas.received(voter, update);
      Map<List<Name>, Score> expected = nights.pairs();

      assertThat(voter.digest()).isEqualTo(update.result().digest());
      assertThat(collect(voter, voter::forEachPair)).isEqualTo(expected);
      checkSummary(voter, expected);
      checkPartners(voter, expected);
      checkClusters(voter, expected);
      checkFilters(voter);

      checkWords(voter, nights.words());
      checkDifferences(leader, before, voter, expected);
      leader = update.result();
      before = expected;
    }
  }

  private static void checkSummary(Result result, Map<List<Name>, Score> pairs) {
    long checksum = 0;
    Map<Integer, Long> byScore = new HashMap<>();
    Map<String, Long> byOffice = new HashMap<>();
    for (Map.Entry<List<Name>, Score> pair : pairs.entrySet()) {
      Score score = pair.getValue();
      long product = PairChecksum.ofScore(score.overlap(), score.union());
      for (Name name : pair.getKey()) {
        product *= PairChecksum.ofRecord(name.office(), name.id());
        byOffice.merge(name.office(), 1L, Long::sum);
      }
      checksum += product;
      byScore.merge(percent(score), 1L, Long::sum);
    }
    assertThat(result.summary().pairs()).isEqualTo(pairs.size());
    assertThat(result.summary().checksum()).isEqualTo(checksum);
    assertThat(result.summary().pairsByScore()).isEqualTo(byScore);
    assertThat(result.summary().pairsByOffice()).isEqualTo(byOffice);
  }

  private static void checkPartners(Result result, Map<List<Name>, Score> pairs) {
    Map<List<Name>, Score> found = new HashMap<>();
    int ends = 0;
    for (int record : result.records().all().toArray()) {
      Name name = name(result, record);
      assertThat(result.records().withId(name.office(), name.id())).hasValue(record);
      List<Result.Partner> partners = result.partners(record);
      assertThat(partners).hasSize(result.clusters().partnerCount(record));
      for (Result.Partner partner : partners) {
        int other = partner.record();
        found.put(names(result, Math.min(record, other), Math.max(record, other)), partner.score());
        ends++;
      }
    }
    assertThat(found).isEqualTo(pairs);
    assertThat(ends).isEqualTo(2 * pairs.size());
  }

  private static void checkClusters(Result result, Map<List<Name>, Score> pairs) {
    Set<Set<Name>> expected = connectedGroups(pairs.keySet());
    List<Cluster> clusters =
        result.clusters().select().numbers().mapToObj(result.clusters()::get).toList();
    assertThat(clusters)
        .hasSize(expected.size())
        .hasSize(result.summary().clusters())
        .isSortedAccordingTo(
            Comparator.comparing((Cluster it) -> !it.fresh())
                .thenComparingInt(it -> -it.records().length));
    assertThat(result.summary().largestCluster())
        .isEqualTo(expected.stream().mapToInt(Set::size).max().orElse(0));
    for (Cluster cluster : clusters) {
      Set<Name> names = new HashSet<>();
      Arrays.stream(cluster.records()).forEach(record -> names.add(name(result, record)));
      var percents =
          pairs.entrySet().stream()
              .filter(pair -> names.contains(pair.getKey().getFirst()))
              .mapToInt(pair -> percent(pair.getValue()))
              .summaryStatistics();
      assertThat(expected).contains(names);
      assertThat(collect(result, sink -> result.forEachPairOfCluster(cluster.number(), sink)))
          .hasSize((int) percents.getCount());
      assertThat(result.clusters().numberOf(cluster.records()[1])).hasValue(cluster.number());
      assertThat(cluster.pairs()).isEqualTo(percents.getCount());
      assertThat(cluster.lowestPercent()).isEqualTo(percents.getMin());
      assertThat(cluster.highestPercent()).isEqualTo(percents.getMax());
    }
  }

  private static void checkFilters(Result result) {
    Clusters clusters = result.clusters();
    ResultRecords records = result.records();
    IntPredicate deedOfBern =
        it -> records.office(it).equals("bern") && records.kind(it).equals("deed");
    ClusterSet chosen =
        clusters.select(
            ClusterFilter.withRecord(Optional.of("bern"), Optional.of("deed")),
            ClusterFilter.scoring(90),
            ClusterFilter.fresh());
    assertThat(chosen.numbers().toArray())
        .isEqualTo(
            clusters
                .select()
                .numbers()
                .mapToObj(clusters::get)
                .filter(
                    it ->
                        it.highestPercent() >= 90
                            && Arrays.stream(it.records()).anyMatch(deedOfBern))
                .filter(Cluster::fresh)
                .mapToInt(Cluster::number)
                .toArray());
  }

  /** No file of the result has a word that only dead records had. */
  private static void checkWords(Result result, Set<String> live) {
    for (Manifest.Item item : result.segments().manifest().segments()) {
      for (String digest : item.blockFiles()) {
        String text =
            StandardCharsets.ISO_8859_1.decode(result.segments().file(digest).content()).toString();
        assertThat(Pattern.compile("T\\d+W").matcher(text).results().map(MatchResult::group))
            .isSubsetOf(live);
      }
    }
  }

  private static void checkDifferences(
      Result base, Map<List<Name>, Score> before, Result result, Map<List<Name>, Score> after) {
    Map<List<Name>, Score> gained = new HashMap<>(after);
    gained.keySet().removeAll(before.keySet());
    Map<List<Name>, Score> lost = new HashMap<>(before);
    lost.keySet().removeAll(after.keySet());
    assertThat(collect(result, new PairDifference(result, base)::forEach)).isEqualTo(gained);
    assertThat(collect(base, new PairDifference(base, result)::forEach)).isEqualTo(lost);
    assertThat(PairDiffCounts.between(base, result))
        .isEqualTo(new PairDiffCounts(gained.size(), lost.size()));
  }

  private static Set<Set<Name>> connectedGroups(Set<List<Name>> pairs) {
    Map<Name, Set<Name>> groupOf = new HashMap<>();
    for (List<Name> pair : pairs) {
      Set<Name> group =
          groupOf.computeIfAbsent(pair.getFirst(), name -> new HashSet<>(Set.of(name)));
      if (!group.contains(pair.getLast())) {
        group.addAll(groupOf.getOrDefault(pair.getLast(), Set.of(pair.getLast())));
        group.forEach(name -> groupOf.put(name, group));
      }
    }
    return new HashSet<>(groupOf.values());
  }

  /** Fails if a pair is reported twice. */
  private static Map<List<Name>, Score> collect(Result result, Consumer<PairSink> source) {
    Map<List<Name>, Score> pairs = new HashMap<>();
    source.accept(
        (a, b, overlap, union) ->
            assertThat(pairs.put(names(result, a, b), new Score(overlap, union))).isNull());
    return pairs;
  }

  private static int percent(Score score) {
    return 100 * score.overlap() / score.union();
  }

  private static List<Name> names(Result result, int a, int b) {
    return List.of(name(result, a), name(result, b));
  }

  private static Name name(Result result, int record) {
    return new Name(result.records().office(record), result.records().id(record));
  }
}
