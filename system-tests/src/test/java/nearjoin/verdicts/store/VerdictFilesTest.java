package nearjoin.verdicts.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.resultstore.LoneVoter;
import nearjoin.cluster.resultstore.MemoryLog;
import nearjoin.cluster.resultstore.PagedStore;
import nearjoin.cluster.resultstore.PowerCuts;
import nearjoin.cluster.resultstore.Sweeper;
import nearjoin.common.disk.Disk;
import nearjoin.records.tokens.Rule;
import nearjoin.results.Deltas;
import nearjoin.results.ListedPair;
import nearjoin.results.RecordRef;
import nearjoin.results.query.Clusters;
import nearjoin.server.node.Review;
import nearjoin.server.node.SideBySide;
import nearjoin.verdicts.NoteEraser;
import nearjoin.verdicts.VerdictKeeper;
import nearjoin.verdicts.VerdictWriter;
import nearjoin.verdicts.legacy.VerdictImporter;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.model.VerdictView;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SideBySide
public class VerdictFilesTest {
  @TempDir Path folder;

  @Test
  void aPowerCutAtAnyStepOfAMergeLosesNoVerdict() throws Exception {
    int cuts =
        PowerCuts.atEachOperation(
            folder,
            Deltas.offices(),
            voter -> {
              voter.publish(Deltas.adding(new Deltas(1).lonePairs(700), List.of()));
              judge(voter, 300);
              flush(voter);
              judge(voter, 600);
            },
            VerdictFilesTest::flush,
            voter -> {
              voter.verdicts.files().sweep();
              assertThat(reader(voter).all()).hasSize(600);
              flush(voter);
              assertThat(reader(voter).all()).hasSize(600);
              assertThat(voter.verdicts.view().files()).hasSize(1);
              assertThat(voter.verdicts.view().head().recent()).isEmpty();
            });
    assertThat(cuts).isGreaterThan(5);
  }

  @Test
  void aLogThatHasLostItsVerdictsDeletesNone() throws Exception {
    MemoryLog log = LoneVoter.founded(Deltas.offices());
    LoneVoter voter = new LoneVoter(log, Disk.REAL, folder);
    voter.publish(Deltas.adding(new Deltas(1).lonePairs(400), List.of()));
    judge(voter, 300);
    flush(voter);

    new LoneVoter(LoneVoter.founded(List.of()), Disk.REAL, folder).verdicts.files().sweep();

    assertThat(reader(new LoneVoter(log, Disk.REAL, folder)).all()).hasSize(300);
  }

  @Test
  void aLateFlushBringsBackNoErasedNote() throws Exception {
    LoneVoter voter = withNotes();
    VerdictView early = voter.verdicts.view();
    LoneVoter stalled = voter.stalledPeer(folder.resolve("stalled"));
    eraseANote(voter);
    new NoteEraser(voter.verdicts).sweep();
    Set<String> swept = verdictFilesOf("voter");

    assertThatThrownBy(
            () -> new VerdictFlusher(voter.context, voter.verdicts.files()).flushIfDue(early))
        .hasMessageContaining("filed meanwhile");
    Throwable refusal = catchThrowable(() -> flush(stalled));

    assertThat(verdictFilesOf("voter")).hasSize(1).isEqualTo(swept);
    assertThat(refusal).hasMessageContaining("filed meanwhile");
  }

  @Test
  void aLateReaderFetchesNoErasedNote() throws Exception {
    LoneVoter voter = withNotes();
    flush(voter);
    String noted = voter.verdicts.view().head().files().getFirst();
    LoneVoter peer = voter.peer(folder.resolve("peer"));
    eraseANote(voter);
    new NoteEraser(peer.verdicts).sweep();

    var _ = peer.verdicts.file(noted);

    assertThat(verdictFilesOf("voter")).contains(PagedStore.fileName(noted));
    assertThat(verdictFilesOf("peer")).isNotEmpty().doesNotContain(PagedStore.fileName(noted));
  }

  private LoneVoter withNotes() throws InterruptedException {
    LoneVoter voter =
        new LoneVoter(LoneVoter.founded(Deltas.offices()), Disk.REAL, folder.resolve("voter"));
    voter.publish(Deltas.adding(new Deltas(1).lonePairs(400), List.of()));
    voter.verdicts.files().sweep();
    judge(voter, 300);
    return voter;
  }

  /** It files the verdicts without the note, and does not sweep. */
  private static void eraseANote(LoneVoter voter) throws InterruptedException {
    RunSubjects run = voter.latest();
    new VerdictWriter(voter.verdicts, run)
        .eraseNotes(run.of(run.result().clusters().get(1).records()).key(), Rule.NONE, "ada");
    new VerdictFlusher(voter.context, voter.verdicts.files()).flushIfDue(voter.verdicts.view());
  }

  private Set<String> verdictFilesOf(String voter) {
    return new Sweeper(Disk.REAL, folder.resolve(voter).resolve("verdicts")).list();
  }

  @Test
  void anOldVerdictIsImportedOnceAndWaitsForARunThatHasItsPair() throws Exception {
    LoneVoter voter = new LoneVoter(LoneVoter.founded(List.of("bern", "chur")), Disk.REAL, folder);
    for (int sequence = 1; sequence <= 2; sequence++) {
      HashStream128 hash = Hashing.xxh3_128().hashStream();
      hash.putString("bern")
          .putInt(0)
          .putLong(sequence)
          .putString("chur")
          .putInt(0)
          .putLong(sequence);
      String json =
          """
          {"verdict":{"finding":"distinct","note":"old %1$d","by":"ada","at":"2026-01-01T00:00:00Z","run":1},\
          "size":2,"anchors":[{"office":"bern","sequence":%1$d},{"office":"chur","sequence":%1$d}]}"""
              .formatted(sequence);
      voter.log.append(
          new Entry.PutVerdict("v1:" + HexFormat.of().formatHex(hash.get().toByteArray()), json));
    }

    for (int sequence = 1; sequence <= 2; sequence++) {
      ListedPair pair =
          new ListedPair(
              new RecordRef("bern", sequence, "b" + sequence, ""),
              new RecordRef("chur", sequence, "c" + sequence, ""),
              5,
              5);
      voter.publish(Deltas.adding(List.of(pair), List.of()));
      new VerdictImporter(voter.verdicts).importInto(voter.latest());
      new VerdictImporter(voter.verdicts).importInto(voter.latest());
      assertThat(voter.verdicts.view().serial()).isEqualTo(sequence);
      assertThat(voter.log.read(LogState::verdicts)).hasSize(2 - sequence);
    }
    assertThat(reader(voter).all().map(it -> it.standing().verdict().note()))
        .containsExactlyInAnyOrder("old 1", "old 2");
  }

  /** Gives the first clusters a verdict whose note is so long that 300 fill a file. */
  public static void judge(LoneVoter voter, int clusters) throws InterruptedException {
    RunSubjects run = voter.latest();
    Stream<int[]> subjects =
        IntStream.rangeClosed(1, clusters)
            .mapToObj(it -> run.result().clusters().get(it).records());
    new VerdictWriter(voter.verdicts, run)
        .putAll(subjects, Review.duplicate("n".repeat(1000)), VerdictWriter.ANY);
  }

  /** Confirms so many clusters, spread over the result. */
  public static void judgeEvenly(LoneVoter voter, int verdicts) throws InterruptedException {
    RunSubjects run = voter.latest();
    Clusters clusters = run.result().clusters();
    int step = clusters.count() / Math.max(1, verdicts);
    Verdict verdict =
        new Verdict(
            Verdict.Finding.DUPLICATE,
            "Filed twice",
            "ada",
            Instant.now(),
            run.report().run(),
            null);
    for (int done = 0; done < verdicts; done += 10_000) {
      Stream<int[]> some =
          IntStream.range(done, Math.min(verdicts, done + 10_000))
              .mapToObj(it -> clusters.get(1 + (long) it * step).records());
      new VerdictWriter(voter.verdicts, run).putAll(some, verdict, VerdictWriter.ANY);
      flush(voter);
    }
  }

  /** Runs the leader's background work until the verdicts are carried to the latest run. */
  public static void carry(LoneVoter voter) throws InterruptedException {
    long run = voter.latest().report().run();
    try (VerdictKeeper _ = new VerdictKeeper(voter.verdicts, voter.results)) {
      while (voter.log.read(state -> state.verdictLog().head().carriedRun()) < run) {
        Thread.sleep(10);
      }
    }
  }

  public static void flush(LoneVoter voter) throws InterruptedException {
    voter.verdicts.files().sweep();
    new VerdictFlusher(voter.context, voter.verdicts.files()).flushIfDue(voter.verdicts.view());
    voter.verdicts.files().sweep();
  }

  public static VerdictReader reader(LoneVoter voter) throws InterruptedException {
    return new VerdictReader(voter.verdicts, voter.verdicts.view(), voter.latest());
  }
}
