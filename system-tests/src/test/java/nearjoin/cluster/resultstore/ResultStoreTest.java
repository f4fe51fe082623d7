package nearjoin.cluster.resultstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Rule;
import nearjoin.results.Deltas;
import nearjoin.results.ListedPairs;
import nearjoin.results.RecordRef;
import nearjoin.results.ResultDelta;
import nearjoin.results.legacy.WholeResultFile;
import nearjoin.results.legacy.WholeResultFileTest;
import nearjoin.results.query.Result;
import nearjoin.results.query.ResultRecords;
import nearjoin.server.node.Review;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.verdicts.VerdictsTest;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SideBySide
class ResultStoreTest {
  private static final RecordRef GONE = new RecordRef("bern", 1, "1", "");

  @TempDir Path folder;

  @Test
  void aPowerCutAtAnyStepOfACompactionLosesNoKeptRun() throws Exception {
    Deltas deltas = new Deltas(1);
    List<ResultDelta> nights =
        Stream.generate(() -> Deltas.adding(deltas.lonePairs(6), List.of(deltas.copies(4, 2))))
            .limit(9)
            .toList();
    LoneVoter unharmed = voter(LoneVoter.founded(List.of()), "unharmed");
    Map<Long, List<Set<String>>> expected = new HashMap<>();
    for (ResultDelta night : nights) {
      unharmed.publish(night);
      expected.put(unharmed.latest().report().run(), unharmed.keptPairs());
    }
    assertThat(unharmed.latest().result().segments().all())
        .as("the ninth night merges eight")
        .hasSize(2);

    int cuts =
        PowerCuts.atEachOperation(
            folder,
            List.of(),
            voter -> {
              for (ResultDelta night : nights.subList(0, 8)) {
                voter.publish(night);
              }
            },
            voter -> voter.publish(nights.getLast()),
            voter -> {
              voter.sweep();
              assertThat(voter.keptPairs()).isEqualTo(expected.get(voter.latest().report().run()));
              if (voter.latest().report().run() == 8) {
                voter.publish(nights.getLast());
              }
              assertThat(voter.keptPairs()).isEqualTo(expected.get(9L));
            });
    assertThat(cuts).isGreaterThan(20);
  }

  @Test
  void aPowerCutAtAnyStepOfAMigrationLosesNothing() throws Exception {
    byte[] old = HexFormat.of().parseHex(WholeResultFileTest.VERSION_1);
    Set<String> pairs = Set.of("bern,007,chur,7,28,35,0.8000", "bern,008,zug,x,4,5,0.8000");
    ResultDelta nothing = Deltas.adding(List.of(), List.of());

    int cuts =
        PowerCuts.atEachOperation(
            folder,
            List.of(),
            voter -> {
              new BlobStore(Disk.REAL, folder.resolve("before/results"))
                  .put(WholeResultFile.digest(old), old);
              voter.logPublication(voter.begin(), WholeResultFile.digest(old));
            },
            voter -> {
              voter.results.secureAll();
              voter.sweep();
              voter.publish(nothing);
              voter.publish(nothing);
            },
            voter -> {
              voter.sweep();
              assertThat(voter.keptPairs()).containsOnly(pairs);
              voter.publish(nothing);
              assertThat(voter.keptPairs()).containsExactly(pairs, pairs);
            });
    assertThat(cuts).isGreaterThan(20);
  }

  @Test
  void aDeletedRecordsWordsLeaveTheDiskWithTheLastRunThatHadIt() throws Exception {
    List<ResultDelta.Member> members =
        List.of(
            new ResultDelta.Member(GONE, new int[0], List.of()),
            new ResultDelta.Member(new RecordRef("chur", 1, "1", ""), new int[] {0}, List.of()),
            new ResultDelta.Member(new RecordRef("zug", 1, "1", ""), new int[] {0}, List.of()));
    Deltas deltas = new Deltas(2);
    ResultDelta.BlockChange block =
        new ResultDelta.BlockChange(List.of(), List.of("SURNAME", "A", "B", "C", "D"), members);
    LoneVoter voter = voter(LoneVoter.founded(List.of()), "voter");
    // The other clusters keep the first segment alive.
    voter.publish(Deltas.adding(deltas.lonePairs(50), List.of(block, deltas.copies(5, 2))));

    voter.publish(
        new ResultDelta(
            false, Set.of(), Map.of("bern", new long[] {1}), ListedPairs.NONE, List.of()));
    assertThat(textOfAllFiles("voter")).contains("SURNAME");
    voter.publish(Deltas.adding(List.of(), List.of()));

    assertThat(textOfAllFiles("voter")).doesNotContain("SURNAME");
    assertThat(voter.keptPairs().getLast()).contains("chur,1,zug,1,4,4,1.0000");
  }

  @Test
  void aLateReaderFetchesNoResultThatTheLogHasDropped() throws Exception {
    LoneVoter voter = voter(LoneVoter.founded(List.of()), "voter");
    String dropped = voter.publish(Deltas.adding(new Deltas(3).lonePairs(5), List.of())).digest();
    for (int night = 0; night < 2; night++) {
      voter.logPublication(voter.begin(), Result.EMPTY.digest());
    }
    LoneVoter peer = voter.peer(folder.resolve("peer"));

    assertThatThrownBy(() -> peer.results.result(dropped)).hasMessageContaining("replaced");
    assertThatThrownBy(() -> peer.results.file(dropped)).hasMessageContaining("replaced");
    assertThat(folder.resolve("peer")).doesNotExist();
  }

  @Test
  void aLateLeaderLeavesNoResultOfARunThatHasEnded() throws Exception {
    LoneVoter voter = voter(LoneVoter.founded(List.of()), "voter");
    var _ = voter.begin();
    LoneVoter late = voter.stalledPeer(folder.resolve("late"));
    voter.publish(Deltas.adding(List.of(), List.of()));
    String before = textOfAllFiles("voter");

    assertThatThrownBy(() -> late.publish(Deltas.adding(new Deltas(3).lonePairs(5), List.of())))
        .hasMessageContaining("Run 1 has ended");
    assertThat(textOfAllFiles("voter")).isEqualTo(before);
  }

  @Test
  void aLogThatHasLostItsRunsDeletesNoResult() throws Exception {
    MemoryLog log = LoneVoter.founded(List.of());
    LoneVoter voter = voter(log, "voter");
    voter.publish(Deltas.adding(new Deltas(3).lonePairs(5), List.of()));
    List<Set<String>> pairs = voter.keptPairs();

    LoneVoter reset = voter(LoneVoter.founded(List.of()), "voter");
    for (int seed = 4; seed < 8; seed++) {
      reset.publish(Deltas.adding(new Deltas(seed).lonePairs(5), List.of()));
    }

    assertThat(voter(log, "voter").keptPairs()).isEqualTo(pairs);
  }

  @Test
  void aFileUnderAnotherFilesNameIsNotRead() throws Exception {
    MemoryLog log = LoneVoter.founded(List.of());
    String own =
        voter(log, "own").publish(Deltas.adding(new Deltas(1).lonePairs(5), List.of())).digest();
    String other =
        voter(LoneVoter.founded(List.of()), "other")
            .publish(Deltas.adding(new Deltas(2).lonePairs(5), List.of()))
            .digest();
    FileUtils.copyDirectory(folder.resolve("other").toFile(), folder.resolve("own").toFile());
    Path results = folder.resolve("own/results");
    Files.copy(results.resolve(other), results.resolve(own), StandardCopyOption.REPLACE_EXISTING);

    assertThat(voter(log, "own").results.result(own)).isEmpty();
  }

  @Test
  void anInterimResultThatTheLogDoesNotNameGoesWithTheNext() throws Exception {
    LoneVoter voter = voter(LoneVoter.founded(List.of()), "voter");
    Deltas deltas = new Deltas(1);
    voter.publish(Deltas.adding(deltas.lonePairs(5), List.of()));
    voter.begin();
    List<Result> interim = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      interim.add(
          voter.publisher.interim(
              voter.log.read(state -> state.runs().running().getFirst()),
              voter.publisher.base(),
              Map.of(Rule.NONE, Deltas.adding(deltas.lonePairs(5), List.of())),
              MatchSettings.DEFAULT));
      voter.sweep();
    }

    assertThatThrownBy(() -> voter.results.result(interim.getFirst().digest()))
        .hasMessageContaining("replaced");
    assertThat(folder.resolve("voter/results").resolve(interim.getFirst().digest())).doesNotExist();
    assertThat(voter.results.result(interim.getLast().digest())).isPresent();
    assertThat(folder.resolve("voter/results").toFile().list((_, name) -> name.endsWith(".pages")))
        .hasSize(2);
  }

  @Test
  void theLeaderKeepsAnUpdateThatOtherVotersHaveYetToFetch() throws Exception {
    LoneVoter voter = voter(LoneVoter.founded(List.of()), "voter");
    voter.publish(Deltas.adding(new Deltas(1).lonePairs(5), List.of()));
    long run = voter.begin().run();
    voter.publisher.prepare(
        voter.log.read(state -> state.runs().report(run)),
        voter.publisher.base(),
        Map.of(Rule.NONE, Deltas.adding(List.of(), List.of(new Deltas(2).copies(4, 2)))));
    String[] files = folder.resolve("voter/results").toFile().list();

    voter.sweep();

    assertThat(folder.resolve("voter/results").toFile().list()).contains(files);
  }

  @Test
  void aSegmentThatIsDamagedUnderARunningVoterIsCopiedAgain() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      VerdictsTest.publishPairs(cluster, 2000);
      Result before = Review.at(cluster, "b").pinned().result();
      List<RecordRef> records = before.records().all().mapToObj(before.records()::ref).toList();
      Path segment =
          cluster
              .parts("b")
              .resultsFolder()
              .resolve(PagedStore.fileName(before.segments().all().getFirst().item().segment()));
      byte[] intact = Files.readAllBytes(segment);
      flip(segment, 9000);

      Result after = TestCluster.persistently(() -> Review.at(cluster, "b")).pinned().result();

      assertThat(after.records().all().mapToObj(after.records()::ref)).isEqualTo(records);
      assertThat(segment).hasBinaryContent(intact);
    }
  }

  @Test
  void aSegmentThatRotsWhileItIsHeldOpenIsNoticedThoughItsTimeStays() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      VerdictsTest.publishPairs(cluster, 2000);
      ResultRecords held = Review.at(cluster, "a").pinned().result().records();
      assertThat(held.all().mapToObj(held::ref)).hasSize(4000);
      try (Stream<Path> files = Files.list(cluster.parts("a").resultsFolder())) {
        Path segment = files.filter(it -> it.toString().endsWith(".pages")).findAny().orElseThrow();
        FileTime written = Files.getLastModifiedTime(segment);
        flip(segment, 9000);
        Files.setLastModifiedTime(segment, written);
      }

      TestCluster.await(
          "a read fails",
          () ->
              catchThrowable(() -> held.all().mapToObj(held::ref).toList())
                  instanceof NearjoinException);
      assertThat(cluster.completeRun("a").facts().pairs()).as("from nothing").isEqualTo(2000);
    }
  }

  @Test
  void soItIsOnceAnotherReaderHasFoundItDamaged() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      VerdictsTest.publishPairs(cluster, 2000);
      Result result = Review.at(cluster, "a").pinned().result();
      ResultRecords held = result.records();
      assertThat(held.all().mapToObj(held::ref)).hasSize(4000);
      String segment = result.segments().all().getFirst().item().segment();
      flip(cluster.parts("a").resultsFolder().resolve(PagedStore.fileName(segment)), 9000);
      var _ = catchThrowable(() -> Review.at(cluster, "a").pinned().result());

      TestCluster.await(
          "a read fails",
          () ->
              catchThrowable(() -> held.all().mapToObj(held::ref).toList())
                  instanceof NearjoinException);
    }
  }

  @Test
  void aVoterIsNotCurrentWhileTheLogNamesAResultThatItHasNotFetched() throws Exception {
    LoneVoter leader = voter(LoneVoter.founded(Deltas.offices()), "leader");
    LoneVoter joiner = leader.peer(folder.resolve("joiner"));
    ResultRepairer repairer = new ResultRepairer(joiner.context, joiner.results);
    try (repairer) {
      TestCluster.await("it has caught up", repairer::isCurrent);
    }

    leader.publish(Deltas.adding(new Deltas(1).lonePairs(1), List.of()));

    assertThat(repairer.isCurrent()).isFalse();
  }

  private static void flip(Path file, int offset) throws IOException {
    byte flipped = (byte) ~Files.readAllBytes(file)[offset];
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.wrap(new byte[] {flipped}), offset);
    }
  }

  private LoneVoter voter(MemoryLog log, String name) {
    return new LoneVoter(log, Disk.REAL, folder.resolve(name));
  }

  private String textOfAllFiles(String name) throws IOException {
    StringBuilder text = new StringBuilder();
    for (File file : FileUtils.listFiles(folder.resolve(name).toFile(), null, true)) {
      text.append(Files.readString(file.toPath(), StandardCharsets.ISO_8859_1));
    }
    return text.toString();
  }
}
