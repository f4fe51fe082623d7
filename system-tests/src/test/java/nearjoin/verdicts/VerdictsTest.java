package nearjoin.verdicts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.common.disk.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cluster.log.Retry;
import nearjoin.cluster.log.Settings;
import nearjoin.common.codec.Fuzz;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.concurrent.Replies;
import nearjoin.common.disk.Folders;
import nearjoin.common.error.ErrorCode;
import nearjoin.config.Protocol;
import nearjoin.config.Timing;
import nearjoin.records.store.Change;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.Rule;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.records.tokens.Values;
import nearjoin.results.query.ClusterFilter;
import nearjoin.server.node.Review;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.server.review.PairName;
import nearjoin.server.review.Verdicts;
import nearjoin.verdicts.model.Fact;
import nearjoin.verdicts.model.Presence;
import nearjoin.verdicts.model.Reading;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.Subject;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.model.VerdictEvent;
import nearjoin.verdicts.store.VerdictStore;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@SideBySide
public class VerdictsTest {
  private static final List<String> VOTERS = List.of("a", "b", "c");

  @TempDir Path folder;

  @ParameterizedTest
  @EnumSource
  void aVerdictAndNewnessFollowTheOfficeTheIdAndTheTokens(Protocol protocol) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).under(protocol).up()) {
      List<String> ids = List.of("reordered", "rewritten", "corrected", "away", "untouched");
      for (String id : ids) {
        write(cluster, "a", id, words(id), "x");
        write(cluster, "b", id, words(id), "x");
      }
      cluster.completeRun("a");
      for (String id : ids) {
        Review.at(cluster, "a").judge(id, id);
      }

      write(cluster, "a", "reordered", "x", words("reordered"));
      delete(cluster, "b", "rewritten");
      write(cluster, "b", "rewritten", words("rewritten"), "x");
      write(cluster, "b", "corrected", words("corrected"), "y");
      delete(cluster, "b", "away");
      cluster.completeRun("a");

      Review second = Review.at(cluster, "a");
      for (String id : List.of("reordered", "rewritten", "untouched")) {
        assertThat(second.noteOn(id)).contains(id);
      }
      assertThat(second.noteOn("corrected")).isEmpty();
      assertThat(second.count(ClusterFilter.fresh())).isEqualTo(1);
      assertThat(second.count(second.verdicts().unreviewed())).isEqualTo(1);
      assertThat(ids.stream().filter(id -> hasLapsed(second, id)))
          .containsExactlyInAnyOrder("corrected", "away");
      assertThat(Review.at(cluster, "a", OptionalLong.of(1)).noteOn("corrected"))
          .contains("corrected");

      // The first run goes, and its versions with it. The same tokens still bring a verdict back.
      for (int night = 0; night <= Settings.DEFAULT.keepRuns(); night++) {
        cluster.completeRun("a");
      }
      write(cluster, "b", "away", "x", words("away"));
      write(cluster, "b", "corrected", words("corrected"), "x");
      cluster.completeRun("a");
      Review last = Review.at(cluster, "a");
      assertThat(ids).allMatch(id -> last.noteOn(id).equals(Optional.of(id)));
      assertThat(ids).noneMatch(id -> hasLapsed(last, id));
      assertThat(last.verdicts().history(last.withId("away")))
          .extracting(Verdicts.Change::kind)
          .containsExactly(Verdicts.Kind.GIVEN, Verdicts.Kind.LAPSED, Verdicts.Kind.CARRIED);
    }
  }

  @Test
  void aVerdictOnAnEarlierRunIsCarriedOnceItsOfficeIsBack() throws Exception {
    // Only this protocol gives a record another name when its tokens stay.
    try (TestCluster cluster = new TestCluster(folder, 2, 1).under(Protocol.POSTINGS).up()) {
      publishPairs(cluster, 1);
      write(cluster, "b", "0", "x", words("0"));
      cluster.completeRun("a");
      cluster.stop("b");

      Review.at(cluster, "a", OptionalLong.of(1)).judge("0", "late");
      Review waiting = Review.at(cluster, "a");
      assertThat(waiting.verdicts().standing(waiting.withId("0")).pending()).isTrue();
      assertThat(waiting.count(waiting.verdicts().unreviewed())).isZero();
      assertThat(
              waiting
                  .verdicts()
                  .putAll(waiting.allClusters(), Review.duplicate("all"), Verdicts.ANY))
          .isZero();
      cluster.up();
      TestCluster.await("it is carried", () -> Review.at(cluster, "a").noteOn("0").isPresent());
    }
  }

  @Test
  void aVerdictAsTheLastReleaseLoggedItGainsItsFactsAndOutlastsItsRun() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      publishPairs(cluster, 1);
      cluster
          .control("a")
          .changeSettings(it -> new Settings(it.match(), null, 2, it.deadlineSeconds()));
      Review first = Review.at(cluster, "a");
      RunSubjects run = new RunSubjects(first.pinned().report(), first.pinned().result());
      VerdictEvent now =
          VerdictEvent.on(
              run.occurrence(first.withId("0")),
              VerdictEvent.Kind.GIVEN,
              "ada",
              Instant.EPOCH,
              Review.duplicate("old"));
      VerdictEvent old =
          new VerdictEvent(
              now.key(),
              now.kind(),
              now.versions(),
              0,
              2,
              now.names(),
              1,
              "ada",
              now.at(),
              now.verdict(),
              Rule.NONE,
              List.of());
      assertThat(now.encode()).as("what 0.4.0 reads of an event").startsWith(old.encode());
      VerdictStore store = cluster.control("a").verdicts();
      store.appendJudging(store.view(), run, List.of(old));
      TestCluster.await("its digests are stored", () -> StoredWords.areAllRecorded(store));

      delete(cluster, "b", "0");
      for (int night = 0; night < 3; night++) {
        cluster.completeRun("a");
      }
      write(cluster, "b", "0", "x", words("0"));
      cluster.completeRun("a");

      assertThat(Review.at(cluster, "a").noteOn("0")).contains("old");
    }
  }

  @Test
  void ofWritesThatSawOneRevisionOnlyOneIsSaved() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      publishPairs(cluster, 1);
      Replies<Long> replies =
          Parallel.askEach(
              VOTERS,
              voter ->
                  Retry.within(
                      Timing.DEFAULT, () -> save(cluster, voter, Review.duplicate(voter), 0)));
      assertThat(replies.failures().values())
          .hasSize(2)
          .allMatch(it -> it.code() == ErrorCode.SUPERSEDED);
      String winner = replies.answers().firstKey();
      long revision = replies.answers().get(winner);

      assertThat(save(cluster, "a", Review.duplicate(winner), 0)).as("a retry").isEqualTo(revision);
      assertFails(ErrorCode.SUPERSEDED, "Nothing was saved", () -> save(cluster, "b", null, 0));
      assertThat(Review.at(cluster, "c").noteOn("0")).contains(winner);
      assertThat(save(cluster, "b", null, revision)).isGreaterThan(revision);
      Review review = Review.at(cluster, "c");
      assertThat(review.noteOn("0")).isEmpty();
      assertThat(review.verdicts().history(review.withId("0"))).hasSize(2);
    }
  }

  @Test
  void manyVerdictsMoveIntoFilesThatOutliveEveryDiskAndLoseErasedNotes() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      publishPairs(cluster, 1500);
      Review.at(cluster, "b").judge("7", "secret");
      Review first = Review.at(cluster, "b");
      Verdict assigned = new Verdict(null, "n".repeat(400), "ada", Instant.EPOCH, 1, "bo");
      assertThat(
              first.verdicts().putAll(first.allClusters().limit(1000), assigned, VerdictWriter.ANY))
          .isBetween(999L, 1000L);
      assertThat(first.count(first.verdicts().unreviewed())).isEqualTo(1499);
      assertThat(first.count(first.verdicts().having(it -> "bo".equals(it.assignee()))))
          .isBetween(999, 1000);
      assertThat(
              first
                  .verdicts()
                  .putAll(
                      first.allClusters(), Review.duplicate("m".repeat(400)), VerdictWriter.ANY))
          .isEqualTo(1499);
      assertThat(
              first
                  .verdicts()
                  .putAll(first.allClusters(), Review.duplicate("again"), VerdictWriter.ANY))
          .isZero();
      TestCluster.await("every voter has it in a file", () -> votersWith(cluster, "secret") == 3);

      first.verdicts().eraseNotes(first.withId("7"), "admin");
      assertThat(Review.at(cluster, "c").noteOn("7")).contains("");
      TestCluster.await("no file has the note", () -> votersWith(cluster, "secret") == 0);

      for (String voter : VOTERS) {
        cluster.stop(voter);
        Folders.delete(cluster.parts(voter).data().resolve("verdicts"));
        cluster.up();
      }
      Review last = TestCluster.persistently(() -> Review.at(cluster, "a"));
      assertThat(last.verdicts().all()).hasSize(1500);
      assertThat(last.count(last.verdicts().unreviewed())).isZero();
      last.verdicts().put(last.withId("8"), null, Verdicts.ANY, "ada");
      assertThat(last.count(last.verdicts().unreviewed())).isEqualTo(1);
    }
  }

  @Test
  void aDamagedEventIsRefusedOrRead() {
    List<Subject.Name> names = List.of(new Subject.Name("a", "1"), new Subject.Name("b", "2"));
    Reading reading = new Reading("words", List.of("text"), Values.AS_WRITTEN, 0, null, null, null);
    VerdictEvent event =
        new VerdictEvent(
            new Subject.Key(1, 2),
            VerdictEvent.Kind.GIVEN,
            3,
            4,
            2,
            names,
            1,
            "ada",
            Instant.EPOCH,
            Review.duplicate("é"),
            "deeds",
            List.of(
                new Fact.Basis(
                    1, reading, List.of(new Fact.Share("a", new Position(1, 2, 3, 4, 5), 2))),
                new Fact.Assigned("bo", Instant.EPOCH),
                new Fact.Digest(reading, -1),
                new Fact.ByField(reading, new TreeMap<>(Map.of("text", 3L))),
                new Fact.Compared(reading, 7, true),
                new Fact.Excused(BitSet.valueOf(new long[] {5})),
                new Fact.Parted(BitSet.valueOf(new long[] {2}), BitSet.valueOf(new long[] {8})),
                new Fact.Corrected(BitSet.valueOf(new long[] {2})),
                new Fact.FewPartners(new TreeMap<>(Map.of(1, List.of(0, 2)))),
                new Fact.OnePartner(new TreeMap<>(Map.of(0, 1))),
                new Fact.Rules(List.of("deeds")),
                new Fact.Presences(List.of(Presence.values())),
                new Fact.About(3),
                new Fact.Members(names)));
    assertThat(VerdictEvent.decode(event.encode())).isEqualTo(event);
    Fuzz.DEFAULT.check(event.encode(), VerdictEvent::decode);
  }

  public static void publishPairs(TestCluster cluster, int pairs) throws Exception {
    for (String office : List.of("a", "b")) {
      cluster.node(office).requireWritable();
      cluster
          .node(office)
          .store()
          .write(
              IntStream.range(0, pairs).mapToObj(id -> put("" + id, words("" + id), "x")).toList());
    }
    cluster.completeRun("a");
  }

  private static boolean hasLapsed(Review review, String id) {
    return review.verdicts().history(new PairName("a", id, "b", id, Rule.NONE)).getLast().kind()
        == Verdicts.Kind.LAPSED;
  }

  private static long save(TestCluster cluster, String voter, @Nullable Verdict verdict, long seen)
      throws InterruptedException {
    Review review = Review.at(cluster, voter);
    return review.verdicts().put(review.withId("0"), verdict, seen, "ada");
  }

  private static int votersWith(TestCluster cluster, String text) throws IOException {
    int voters = 0;
    for (String voter : VOTERS) {
      boolean found = false;
      try (Stream<Path> files = Files.list(cluster.parts(voter).data().resolve("verdicts"))) {
        for (Path file : files.toList()) {
          found |= Files.readString(file, StandardCharsets.ISO_8859_1).contains(text);
        }
      } catch (NoSuchFileException _) {
        return -1;
      }
      voters += found ? 1 : 0;
    }
    return voters;
  }

  private static String words(String id) {
    return IntStream.range(0, 12)
        .mapToObj(at -> "w" + at + "of" + id)
        .collect(Collectors.joining(" "));
  }

  private static Change put(String id, String one, String two) {
    String json = "{\"id\":\"%s\",\"one\":\"%s\",\"two\":\"%s\"}".formatted(id, one, two);
    return Change.put(ValidRecord.parse(json.getBytes(UTF_8)));
  }

  private static void write(TestCluster cluster, String office, String id, String one, String two)
      throws InterruptedException {
    cluster.node(office).requireWritable();
    cluster.node(office).store().write(List.of(put(id, one, two)));
  }

  private static void delete(TestCluster cluster, String office, String id)
      throws InterruptedException {
    cluster.node(office).store().write(List.of(Change.delete(id)));
  }
}
