package nearjoin.cluster.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.ResultReplacement;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.resultstore.PagedStore;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.config.Protocol;
import nearjoin.config.Timing;
import nearjoin.faults.Folders;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.records.store.Change;
import nearjoin.records.tokens.Rule;
import nearjoin.records.tokens.RulesJson;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.results.Blocks;
import nearjoin.results.query.ClusterFilter;
import nearjoin.results.query.Result;
import nearjoin.server.node.Review;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.voter.PinnedResult;
import nearjoin.server.review.PairName;
import nearjoin.verdicts.StoredWords;
import nearjoin.verdicts.model.Subject.Name;
import nearjoin.verdicts.store.VerdictStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The voters are a, b and c. Each erased record has a word that no other has. */
@SideBySide
class EraserTest {
  private static final List<String> OFFICES = List.of("a", "b", "c", "d");
  private static final String PAIRED = "quillfeather";
  private static final String IN_BLOCK = "marshwhistle";
  private static final String ALONE = "thornbucket";

  /** Slack for a busy machine, since a node that seems away makes a receipt incomplete. */
  private static final Timing TIMING = Timing.of(Duration.ofSeconds(1), Duration.ofSeconds(3));

  @TempDir Path folder;
  private TestCluster cluster;
  private final Map<Name, Set<String>> records = new HashMap<>();
  private final Map<Long, Map<Name, Set<String>>> recordsByRun = new HashMap<>();

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void noDiskKeepsTheWordsAndKeptAndLaterRunsAreExact(Protocol protocol) throws Exception {
    start(protocol);
    Review.at(cluster, "a").judge("other", "unrelated");
    write("a", "late", "other", "x");
    completeRun();
    assertThat(filesWith(PAIRED)).anyMatch(it -> it.startsWith("d/mirror"));
    assertThat(filesWith(ALONE)).anyMatch(it -> it.startsWith("d/data/store"));
    assertThat(filesWith(IN_BLOCK)).anyMatch(it -> it.startsWith("c/data/results"));
    Result before = Review.at(cluster, "a").pinned().result();
    assertThat(before.blockOf(before.records().withId("d", "pair").orElseThrow()))
        .isEqualTo(Blocks.NONE);

    assertThat(eraseAll("b", "d", "pair").rewrittenRuns()).containsExactly(1L, 2L);
    assertThat(filesWith(PAIRED)).isEmpty();
    assertThat(eraseAll("a", "b", "member").rewrittenRuns()).containsExactly(1L, 2L);
    assertThat(filesWith(IN_BLOCK)).isEmpty();
    assertThat(eraseAll("c", "d", "alone").rewrittenRuns()).isEmpty();
    assertThat(filesWith(ALONE)).isEmpty();
    assertKeptRunsAreExact();
    assertThat(Review.at(cluster, "c").count(ClusterFilter.fresh())).isOne();
    assertThat(Review.at(cluster, "c", OptionalLong.of(1)).noteOn("other")).contains("unrelated");

    write("c", "newcomer", "form", "y");
    completeRun();
    assertThat(Review.at(cluster, "c").count(ClusterFilter.fresh())).isOne();
    for (String word : List.of(PAIRED, IN_BLOCK, ALONE)) {
      assertThat(filesWith(word)).isEmpty();
    }
    write("d", "pair", "deed", PAIRED);
    write("b", "member", "form", IN_BLOCK);
    completeRun();
    assertKeptRunsAreExact();
  }

  @Test
  void aRecordThatWasCompactedAwayIsErasedAtTheMembersButOnlyOnce() throws Exception {
    start(Protocol.SIGNATURES);
    var store = cluster.node("d").store();
    store.write(List.of(Change.delete("alone")));
    for (int run = 0; run < 30 && store.deadVersionsOf("alone") > 0; run++) {
      for (int version = 0; run == 0 && version < 200; version++) {
        write("d", "busy", "busy", "x".repeat(100_000) + version);
      }
      write("d", "busy", "busy", "run" + run);
      completeRun();
    }
    assertThat(store.deadVersionsOf("alone")).isZero();
    cluster.stop("c");

    assertThat(erase("a", "d", "alone").notReached()).containsOnlyKeys("c");
    var log = StoredWords.logOf(cluster.control("a").verdicts());
    var debts = log.read(state -> state.erasureDebts().all());
    assertThat(debts).anyMatch(debt -> debt.signatures().equals(Set.of("c")));

    cluster.up();
    eraseAll("a", "d", "alone");
    write("d", "later", "later", "x");
    var settled = log.read(state -> state.erasureDebts().all());
    eraseAll("a", "d", "alone");
    var afterRepeat = log.read(state -> state.erasureDebts().all());
    assertThat(afterRepeat).isEqualTo(settled);
    completeRun();
  }

  @Test
  void aRecordLeavesEveryRule() throws Exception {
    start(Protocol.SIGNATURES);
    List<Rule> rules =
        RulesJson.parse(
            Json.MAPPER.readTree("[{\"name\":\"x\"},{\"name\":\"y\",\"threshold\":0.7}]"));
    TestCluster.persistently(
        () -> cluster.control("a").changeSettings(old -> old.withRules(rules)));
    completeRun();
    assertThat(Review.at(cluster, "a").pinned().result().records().versionsOf("b", "member"))
        .hasSize(2);

    assertThat(eraseAll("a", "b", "member").rewrittenRuns()).containsExactly(1L, 2L);

    assertThat(filesWith(IN_BLOCK)).isEmpty();
    write("b", "late", "form", "y");
    completeRun();
    for (long run = 2; run <= 3; run++) {
      Result result = Review.at(cluster, "c", OptionalLong.of(run)).pinned().result();
      for (Rule rule : rules) {
        assertThat(pairsOf(result.ofRule(rule.name())).equals(bruteForce(run))).isTrue();
      }
    }
  }

  @Test
  void whatIsAwayIsNamedAndARepeatFinishesTheJob() throws Exception {
    start(Protocol.SIGNATURES);
    Review.at(cluster, "a").judge("pair", "Mrs " + PAIRED + " again");
    Review.at(cluster, "a").judge("other", "unrelated");
    cluster.stop("d");
    assertThat(erase("a", "d", "pair").notReached()).containsOnlyKeys("d");
    assertKeptRunsAreExact();

    cluster.up();
    assertThat(filesWith(PAIRED)).as("the note").anyMatch(it -> it.contains("/run-log/"));
    String follower = cluster.leader().equals("c") ? "a" : "c";
    cluster.stop(follower);
    long waiting = cluster.startRun("b", Duration.ofHours(1));
    ErasureReceipt partial = erase("b", "b", "member");
    assertThat(partial.complete()).isFalse();
    assertThat(partial.notReached()).containsKey(follower);
    assertThat(partial.failedRuns()).containsExactly(waiting);
    assertThat(erase("b", "d", "pair").notesErased()).isOne();
    assertThat(filesWith(IN_BLOCK)).anyMatch(it -> it.startsWith(follower + "/"));

    cluster.up();
    eraseAll("a", "b", "member");
    eraseAll("c", "d", "pair");
    assertThat(filesWith(IN_BLOCK)).isEmpty();
    assertThat(filesWith(PAIRED)).as("the note").isEmpty();
    assertThat(Review.at(cluster, follower).noteOn("other")).contains("unrelated");
    completeRun();
    assertKeptRunsAreExact();
  }

  @Test
  void membersThatAreNeverUpTogetherCompleteAnErasureWithoutASecondResend() throws Exception {
    start(Protocol.SIGNATURES, 7);
    List.of("e", "f").forEach(cluster::stop);
    assertThat(erase("a", "d", "pair").notReached()).containsOnlyKeys("e", "f");

    cluster.start("e");
    TestCluster.await("the leader has asked e", () -> owing().equals(Set.of("f")));
    cluster.stop("e");
    assertThat(erase("b", "d", "pair").notReached()).containsOnlyKeys("f");

    cluster.start("f");
    TestCluster.await("the leader has asked f", () -> owing().isEmpty());
    cluster.stop("f");
    long waiting = cluster.startRun("a", Duration.ofHours(1));
    ErasureReceipt repeat = erase("c", "d", "pair");
    assertThat(repeat.notReached()).isEmpty();
    assertThat(repeat.failedRuns()).doesNotContain(waiting);
    assertThat(filesWith(PAIRED)).isEmpty();

    write("d", "pair", "deed", "anew");
    assertThat(erase("a", "d", "pair").notReached()).as("a new record").containsOnlyKeys("e", "f");
  }

  @Test
  void answersDoNotCountOnceAnotherOfficeHasHadARole() throws Exception {
    start(Protocol.SIGNATURES, 7);
    cluster.stop("f");
    assertThat(erase("a", "d", "long gone").notReached()).containsOnlyKeys("f");
    RunLog log = cluster.node("a").runLog().orElseThrow();
    cluster.stop("e");
    log.submit(new Entry.SetVoter("e", true));
    log.submit(new Entry.SetVoter("e", false));

    assertThat(erase("a", "d", "long gone").notReached()).containsOnlyKeys("e", "f");
  }

  @Test
  void anOwnerThatIsToldOnlyAfterTheNextRunLeavesLaterOnesExact() throws Exception {
    start(Protocol.SIGNATURES);
    eraseAll("a", "d", "pair");
    completeRun();

    for (String owner : List.of("a", "b", "c")) {
      ErasureCalls.FORGET.ask(cluster.parts("a").transport(), owner, "d", TIMING.patience());
    }
    write("c", "other", "other", "y");
    completeRun();

    assertKeptRunsAreExact();
  }

  @Test
  void aMemberThatIsThereButCannotSayWhatItKeepsIsNamed() throws Exception {
    start(Protocol.SIGNATURES);
    cluster.network.intercept(
        (_, _, route) -> {
          if (route.equals(ErasureCalls.FORMER_FILES.route())) {
            throw new NearjoinException(ErrorCode.NOT_READY, "It lacks the role.");
          }
          return MemoryNetwork.Verdict.DELIVER;
        });

    assertThat(erase("a", "b", "member").notReached()).containsOnlyKeys("d");
  }

  @Test
  void aRepeatDropsTheEntriesThatTheLastReleaseLeft() throws Exception {
    start(Protocol.SIGNATURES);
    Review.at(cluster, "a").judge("pair", "Mrs Saltwicket");
    assertThat(filesWith("saltwicket")).isNotEmpty();
    Set<String> dropping = ConcurrentHashMap.newKeySet();
    cluster.network.intercept(
        (_, callee, route) -> {
          if (route.equals(ErasureCalls.DROP_ENTRIES.route())) {
            dropping.add(callee);
          }
          return route.equals(ErasureCalls.SWEEP.route())
              ? MemoryNetwork.Verdict.LOSE_REQUEST
              : MemoryNetwork.Verdict.DELIVER;
        });
    assertThat(erase("a", "d", "pair").notesErased()).isOne();
    cluster.node("a").runLog().orElseThrow().submit(new Entry.EndErasure("d", "pair", null));

    TestCluster.await(
        "the note is gone",
        () -> erase("a", "d", "pair").complete() && filesWith("saltwicket").isEmpty());

    // A routine snapshot may have dropped the note first.
    assertThat(dropping).containsExactlyInAnyOrder("a", "b", "c");
  }

  @Test
  void aFileOfEntriesThatRatisHasForgottenGoesToo() throws Exception {
    start(Protocol.SIGNATURES);
    Review.at(cluster, "a").judge("pair", "Mrs Saltwicket");
    RunLog log = cluster.node("b").runLog().orElseThrow();
    log.dropEntriesUpTo(log.applied());
    Path votes = Folders.named(cluster.parts("b").runLogFolder(), "raft-meta").getFirst();
    Path forgotten = Files.writeString(votes.resolveSibling("log_1-2"), "Mrs Saltwicket");

    TestCluster.await("the erasure is complete", () -> erase("a", "d", "pair").complete());

    assertThat(forgotten).doesNotExist();
  }

  @Test
  void aFormerVoterIsNamedForItsFoldersAndWhileItIsAway() throws Exception {
    start(Protocol.SIGNATURES);
    TestCluster.persistently(
        () -> {
          cluster.control("a").replaceVoter("c", "d");
          return true;
        });
    TestCluster.await("c has stepped down", () -> cluster.node("c").runLog().isEmpty());
    cluster.up();
    Path results = cluster.parts("c").resultsFolder();
    assertThat(erase("a", "b", "member").notReached().get("c")).contains(results.toString());

    cluster.stop("c");
    assertThat(erase("a", "a", "mistyped").notReached()).containsOnlyKeys("c");
  }

  @Test
  void aKeptResultThatNoVoterHasIntactIsNamed() throws Exception {
    start(Protocol.SIGNATURES);
    String segment =
        Review.at(cluster, "a").pinned().result().segments().all().getFirst().item().segment();
    for (String voter : List.of("a", "b", "c")) {
      cluster.stop(voter);
      Files.deleteIfExists(
          cluster.parts(voter).resultsFolder().resolve(PagedStore.fileName(segment)));
    }
    cluster.up();

    ErasureReceipt receipt = erase("a", "b", "member");

    assertThat(receipt.complete()).isFalse();
    assertThat(receipt.notReached().get("a")).contains("run 1 intact");
  }

  @Test
  void notesOfEarlierReleasesThatMayBeAboutTheRecordAreNamedUntilTheyAreErasedToo()
      throws Exception {
    start(Protocol.SIGNATURES);
    VerdictStore verdicts = cluster.control("a").verdicts();
    StoredWords.addUnlisted(verdicts, "c", Review.duplicate("quoted by 0.4.0"));
    StoredWords.logOf(verdicts)
        .submit(
            new Entry.PutVerdict(
                "v1:00",
                """
                {"verdict":{"finding":"distinct","note":"quoted by 0.3.0","by":"ada","at":"2026-01-01T00:00:00Z","run":1},\
                "size":2,"anchors":[{"office":"b","sequence":900},{"office":"d","sequence":900}]}"""));
    Eraser eraser = cluster.control("a").eraser();

    assertThat(eraser.erase("a", "long gone", "root").complete())
        .as("neither has a record of a")
        .isTrue();
    ErasureReceipt receipt = eraser.erase("d", "long gone", "root");
    assertThat(receipt.complete()).isFalse();
    assertThat(receipt.notReached().get("a"))
        .contains("a cluster of 21 with old0 at c", "2 records that ada judged in run 1")
        .doesNotContain("quoted");
    assertThat(filesWith("quoted by")).isNotEmpty();

    TestCluster.await(
        "it is complete", () -> eraser.begin("d", "long gone", "root", true).make().complete());
    assertThat(filesWith("quoted by")).isEmpty();
    assertThat(StoredWords.logOf(verdicts).read(LogState::verdicts).get("v1:00"))
        .contains("distinct");
    assertThat(eraser.erase("d", "another", "root").complete()).isTrue();
  }

  @Test
  void noNoteIsSavedOnAResultThatWasOpenedBeforeTheErasure() throws Exception {
    start(Protocol.SIGNATURES);
    Review openedBefore = Review.at(cluster, "c");
    eraseAll("a", "d", "pair");

    assertThatThrownBy(() -> openedBefore.judge("pair", "Mrs " + PAIRED))
        .hasMessageContaining("Nothing was saved");
    Review.at(cluster, "c").judge("other", "unrelated");
    assertThat(
            Review.at(cluster, "a").verdicts().history(new PairName("a", "pair", "d", "pair", "")))
        .isEmpty();
  }

  @Test
  void anUnknownIdCostsNoRunAndAFolderThatWasSetAsideIsNamed() throws Exception {
    start(Protocol.SIGNATURES);
    cluster.stop("d");
    cluster.startRun("a", Duration.ofHours(1));
    ErasureReceipt unknown = erase("a", "a", "mistyped");
    assertThat(unknown.notReached()).containsOnlyKeys("d");
    assertThat(unknown.failedRuns()).isEmpty();

    cluster.up();
    Path aside = Files.createDirectory(cluster.parts("d").storeFolder().resolve("set-aside-1"));
    assertThat(erase("a", "d", "alone").notReached().get("d")).contains(aside.toString());
    Files.delete(aside);
    eraseAll("a", "d", "alone");
  }

  @Test
  void oldFilesAreNamedAlthoughNothingElseKnowsTheId() throws Exception {
    start(Protocol.SIGNATURES);
    Path log = Files.createDirectory(cluster.parts("b").data().resolve("run-log.diverged-0"));
    assertThat(erase("a", "d", "rolled back").notReached().get("b")).contains(log.toString());
    Files.delete(log);
    Path aside = Files.createDirectory(cluster.parts("d").mirror().resolve("set-aside-1"));
    assertThat(erase("a", "d", "rolled back").notReached().get("d")).contains(aside.toString());
    Files.delete(aside);
    eraseAll("a", "d", "rolled back");
  }

  @ParameterizedTest
  @EnumSource
  void aRetiredOfficesRecordLeavesTheMembersAndRunsAreExactIfItReturns(Protocol protocol)
      throws Exception {
    start(protocol);
    write("d", "member", "form", "saltwicket");
    completeRun();
    Member retired =
        cluster.control("a").members().stream()
            .filter(it -> it.office().equals("d"))
            .findAny()
            .orElseThrow();
    cluster.control("a").retire("d");
    assertThat(erase("a", "d", "member").notReached().get("a")).contains("nearjoin run");
    cluster.completeRun("a");

    ErasureReceipt receipt = erase("a", "d", "member");
    assertThat(receipt.notReached()).containsOnlyKeys("d");
    assertThat(receipt.rewrittenRuns()).containsExactly(2L);
    assertThat(filesWith("saltwicket")).allMatch(it -> it.startsWith("d/"));
    recordsByRun.get(2L).remove(new Name("d", "member"));

    assertKeptRunsAreExact();

    cluster.control("a").putMember(retired);
    completeRun();
    assertThat(pairsOf(Review.at(cluster, "a").pinned().result()).equals(bruteForce(4))).isTrue();
  }

  @Test
  void anOwnerDropsTheTokensThatItHeldForAnAbsentPartner() throws Exception {
    start(Protocol.SIGNATURES);
    write("c", "lease", "lease", "x");
    completeRun();
    cluster.network.intercept(
        (_, callee, route) ->
            callee.equals("c") && route.equals(SignatureRoutes.QUESTIONS)
                ? MemoryNetwork.Verdict.LOSE_REQUEST
                : MemoryNetwork.Verdict.DELIVER);
    write("b", "lease", "lease", "wicketgate");
    TestCluster.persistently(() -> cluster.control("a").startRun("held up", Duration.ofHours(1)));
    TestCluster.await(
        "an owner has the tokens",
        () -> filesWith("wicketgate").stream().anyMatch(it -> it.contains("/cell-")));

    eraseAll("a", "b", "lease");
    assertThat(filesWith("wicketgate")).isEmpty();
    cluster.network.intercept((_, _, _) -> MemoryNetwork.Verdict.DELIVER);
    write("d", "lease", "lease", "y");
    completeRun();
    assertKeptRunsAreExact();
  }

  @ParameterizedTest
  @EnumSource
  void runsThatAnErasureInterruptsLeaveLaterOnesExact(Protocol protocol) throws Exception {
    start(protocol);
    Random random = new Random(1);
    for (int round = 0; round < 3; round++) {
      String office = OFFICES.get(round % OFFICES.size());
      for (String other : OFFICES) {
        write(other, "new" + round, random.nextBoolean() ? "form" : "fresh" + round + "x", other);
      }
      long run = cluster.startRun("a", Duration.ofMinutes(1));
      Thread.sleep(random.nextInt(300));
      eraseAll(
          OFFICES.get(random.nextInt(3)), office, (random.nextBoolean() ? "copy" : "new") + round);
      cluster.awaitEnd("a", run);
      recordsByRun.clear();
      long next = cluster.completeRun("a").run();
      recordsByRun.put(next, records);
      assertThat(pairsOf(Review.at(cluster, "a").pinned().result()).equals(bruteForce(next)))
          .isTrue();
    }
  }

  @Test
  void aRunThatWasPublishedWhileItsBaseWasReplacedIsCountedAgain() throws Exception {
    start(Protocol.SIGNATURES);
    completeRun();
    eraseAll("a", "d", "pair");
    // As if run 2 had been counted against run 1 before that lost the pair.
    RunLog log = StoredWords.logOf(cluster.control("a").verdicts());
    RunReport.Published facts = log.readConfirmed(state -> state.runs().report(2).facts());
    RunReport.Published stale =
        facts.withResult(
            facts.digest(), facts.pairs(), facts.newPairs(), 1, facts.largestCluster());
    log.submit(new Entry.BeginErasure("d", "pair", 0, null, null));
    log.submit(
        new Entry.ReplaceResults(List.of(new ResultReplacement(2, facts.digest(), stale)), 0));

    eraseAll("a", "d", "pair");

    assertKeptRunsAreExact();
  }

  private Set<String> owing() {
    RunLog log = cluster.node("a").runLog().orElseThrow();
    return log.read(state -> state.erasureDebts().all()).stream()
        .flatMap(debt -> Stream.concat(debt.signatures().stream(), debt.files().stream()))
        .collect(Collectors.toSet());
  }

  private void start(Protocol protocol) throws Exception {
    start(protocol, OFFICES.size());
  }

  private void start(Protocol protocol, int offices) throws Exception {
    cluster = new TestCluster(folder, offices, 3).under(protocol).withTiming(TIMING).up();
    for (int member = 0; member < 200; member++) {
      write(OFFICES.get(member % OFFICES.size()), "copy" + member, "form", "own" + member);
    }
    write("b", "member", "form", IN_BLOCK);
    write("a", "pair", "deed", "x");
    write("d", "pair", "draft", PAIRED);
    write("d", "pair", "deed", PAIRED);
    write("b", "other", "other", "x");
    write("d", "other", "other", "x");
    write("d", "alone", "will", ALONE);
    completeRun();
  }

  private void write(String office, String id, String stem, String word) throws Exception {
    List<String> words =
        Stream.concat(IntStream.range(0, 20).mapToObj(at -> stem + at), Stream.of(word)).toList();
    String json = "{\"id\":\"%s\",\"text\":\"%s\"}".formatted(id, String.join(" ", words));
    cluster.node(office).requireWritable();
    cluster
        .node(office)
        .store()
        .write(List.of(Change.put(ValidRecord.parse(json.getBytes(UTF_8)))));
    records.put(new Name(office, id), Set.copyOf(words));
  }

  private void completeRun() throws Exception {
    recordsByRun.put(cluster.completeRun("a").run(), new HashMap<>(records));
  }

  private ErasureReceipt erase(String via, String office, String id) throws Exception {
    return TestCluster.persistently(() -> cluster.control(via).eraser().erase(office, id, "boss"));
  }

  private ErasureReceipt eraseAll(String via, String office, String id) throws Exception {
    ErasureReceipt receipt = erase(via, office, id);
    assertThat(receipt.notReached()).isEmpty();
    assertThat(receipt.complete()).isTrue();
    records.remove(new Name(office, id));
    recordsByRun.values().forEach(then -> then.remove(new Name(office, id)));
    return receipt;
  }

  private List<String> filesWith(String word) throws IOException {
    return TextSearch.filesWith(word, folder);
  }

  private void assertKeptRunsAreExact() throws Exception {
    for (long run : recordsByRun.keySet()) {
      Set<Set<Name>> expected = bruteForce(run);
      for (String voter : OFFICES.subList(0, 3)) {
        PinnedResult pinned =
            TestCluster.persistently(() -> cluster.node(voter).openResult(OptionalLong.of(run)));
        Set<Set<Name>> found = pairsOf(pinned.result());
        assertThat(found.equals(expected)).as("run %d at %s", run, voter).isTrue();
        RunReport.Published facts = pinned.report().facts();
        Set<Set<Name>> base = bruteForce(pinned.report().base());
        assertThat(facts.pairs()).isEqualTo(found.size()).isEqualTo(expected.size());
        assertThat(facts.newPairs())
            .isEqualTo(found.stream().filter(it -> !base.contains(it)).count());
        assertThat(facts.gonePairs())
            .isEqualTo(base.stream().filter(it -> !expected.contains(it)).count());
      }
    }
  }

  /** All records have 21 words, so two reach 0.8 if they share 19. */
  private Set<Set<Name>> bruteForce(long run) {
    Map<Name, Set<String>> all = recordsByRun.getOrDefault(run, Map.of());
    return all.keySet().stream()
        .flatMap(
            a ->
                all.keySet().stream()
                    .filter(b -> a.office().compareTo(b.office()) < 0)
                    .filter(b -> all.get(a).stream().filter(all.get(b)::contains).count() >= 19)
                    .map(b -> Set.of(a, b)))
        .collect(Collectors.toSet());
  }

  private static Set<Set<Name>> pairsOf(Result result) {
    Set<Set<Name>> pairs = new HashSet<>();
    result.forEachPair((a, b, _, _) -> pairs.add(Set.of(name(result, a), name(result, b))));
    return pairs;
  }

  private static Name name(Result result, int record) {
    return new Name(result.records().office(record), result.records().id(record));
  }
}
