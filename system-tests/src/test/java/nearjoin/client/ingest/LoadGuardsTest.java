package nearjoin.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import nearjoin.client.ClusterClient;
import nearjoin.client.OfficeClient;
import nearjoin.client.Patience;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.CellRules;
import nearjoin.records.rows.IdRule;
import nearjoin.records.rows.RowOptions;
import nearjoin.records.sources.LoadedFiles;
import nearjoin.records.store.Change;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.server.api.LoneOffice;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a load must not overwrite. */
class LoadGuardsTest {
  private static final FileOptions DEFAULT = FileOptions.DEFAULT;
  private static final String CORRECTED = "{\"owner\":\"corrected\"}";

  @TempDir Path folder;
  private LoneOffice office;
  private ClusterClient cluster;
  private OfficeClient north;

  @BeforeEach
  void start(@TempDir Path home) throws Exception {
    office = new LoneOffice(home, "north");
    cluster = office.client();
    north = cluster.office("north");
  }

  @AfterEach
  void stop() {
    cluster.close();
    office.close();
  }

  @Test
  void anotherTableUnderTheSameColumnsIsRefused() throws Exception {
    write(100, id -> "first" + id + ",x" + id);
    assertThat(load(DEFAULT).error()).isNull();
    write(20, id -> "second" + id + ",y" + id);
    assertThat(load(DEFAULT).error()).isEqualTo(ErrorCode.OVER_LIMIT);
    assertThat(office.sequence()).isEqualTo(100);

    write(100, id -> id < 20 ? "sold" + id + ",z" + id : "first" + id + ",x" + id);
    assertThat(load(DEFAULT).error()).isNull();
  }

  @Test
  void aFileIsStillKnownOnceASalvageHasCutOffItsLastLoad(@TempDir Path home) throws Exception {
    write(2, _ -> "Ann,x");
    assertThat(load(DEFAULT).error()).isNull();
    List<Change> kept = new ArrayList<>();
    office
        .records()
        .forEach((id, json) -> kept.add(Change.put(ValidRecord.parse(id, json.getBytes(UTF_8)))));
    correct("lost");
    assertThat(load(DEFAULT).error()).isNull();
    String register = new ByteReader(office.sources.forBackup()).text();
    stop();
    office =
        new LoneOffice(
            home, "north", store -> assertDoesNotThrow(() -> store.write(kept)), register);
    cluster = office.client();
    north = cluster.office("north");

    correct("0");

    assertThat(load(DEFAULT).error()).isEqualTo(ErrorCode.OVER_LIMIT);
    assertThat(office.records()).containsEntry("0", CORRECTED);
  }

  @Test
  void aFileThatIsRewrittenWhileTheOfficeIsSilentIsNotSavedInPart() throws Exception {
    write(10, _ -> "Ann,x");
    Loader loader = new Loader(cluster, DEFAULT);
    FutureTask<List<OfficeLoad>> load =
        new FutureTask<>(() -> loader.load(RecordFolder.scan(folder)));
    office.pause();
    try {
      Thread.startVirtualThread(load);
      TestCluster.await("the file is checked", () -> loader.checked() == 10);
      write(4, _ -> "Ann,x");
    } finally {
      office.resume();
    }

    assertThat(load.get().getFirst().error()).isEqualTo(ErrorCode.BAD_INPUT);
    assertThat(office.records()).isEmpty();
  }

  @Test
  void aFileThatIsRewrittenWhileItsOfficeIsSoughtIsNotSavedInPart() throws Exception {
    Path file = write(10, _ -> "Ann,x");
    office.beforeEachCall(
        call -> {
          if (call.endsWith("/node")) {
            assertDoesNotThrow(() -> Files.writeString(file, "id,owner,note\n0,Ann,x\n"));
          }
        });
    URI up = URI.create("http://127.0.0.1:" + office.port());
    try (var seeking =
        new ClusterClient(Map.of(), List.of(up), office.secret(), null, Patience.DEFAULT)) {
      assertThat(new Loader(seeking, DEFAULT).load(RecordFolder.scan(folder)).getFirst().error())
          .isEqualTo(ErrorCode.BAD_INPUT);
    }
    assertThat(office.records()).isEmpty();
  }

  @Test
  void correctionsMadeDuringALoadOutlastItAndTheNext() throws Exception {
    Path file = write(3_000, id -> "owner," + LoneOffice.filler(id));
    var checked = FileCheck.of(new OfficeFiles(file, null).pin(DEFAULT), new LongAdder());

    FileLoad load = new FileLoad(north, checked.files().getFirst(), Loader.Mode.GUARDED);
    load.begin(north.size());
    FileLoad.Sent sent = load.send(north.size().mark(), _ -> correct("7", "2999"));

    assertThat(sent.leftIds()).containsExactly("2999");
    assertThat(load(DEFAULT).error()).isEqualTo(ErrorCode.OVER_LIMIT);
    assertThat(load(without("note")).error()).isEqualTo(ErrorCode.OVER_LIMIT);
    assertThat(office.records()).containsEntry("7", CORRECTED).containsEntry("2999", CORRECTED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "erased"})
  void aDeletionMadeDuringALoadOutlastsIt(String fate) throws Exception {
    correct("0", "1");
    Path file = write(2, id -> "owner" + id + ",x");
    var checked = FileCheck.of(new OfficeFiles(file, null).pin(DEFAULT), new LongAdder());
    OfficeClient.Size seen = north.size();
    change("1", fate);

    FileLoad load = new FileLoad(north, checked.files().getFirst(), Loader.Mode.GUARDED);
    load.begin(seen);
    assertThat(load.send(seen.mark(), _ -> {}).leftIds()).containsExactly("1");
    assertThat(office.records()).containsOnlyKeys("0");
  }

  @Test
  void finishingALoadThatBrokeOffKeepsWhatWasCorrectedMeanwhile() throws Exception {
    write(5_000, id -> "owner," + LoneOffice.filler(id));
    office.limitDisk(1_000_000);
    assertThat(load(DEFAULT).error()).isEqualTo(ErrorCode.DISK_FAILED);
    office.healDisk();
    correct("7");
    north.delete(List.of("8"));

    OfficeLoad again = load(DEFAULT);

    assertThat(again.error()).isEqualTo(ErrorCode.OVER_LIMIT);
    assertThat(again.messages().getLast()).contains("'7', '8'");
    assertThat(office.records()).hasSize(4_999).containsEntry("7", CORRECTED);
  }

  @Test
  void aRepeatedLoadKeepsWhatWasSavedAgainUnchanged() throws Exception {
    assertThatASaveOutlastsTheRepeat(() -> correct("another"));
  }

  @Test
  void soItDoesIfNothingElseWasWrittenSinceTheFirstTry() throws Exception {
    assertThatASaveOutlastsTheRepeat(() -> {});
  }

  private void assertThatASaveOutlastsTheRepeat(Runnable beforeTheSave) throws Exception {
    correct("1");
    write(2, id -> "owner" + id + ",x");
    breakOffALoad();
    beforeTheSave.run();
    correct("1");

    assertThat(load(DEFAULT).error()).isEqualTo(ErrorCode.OVER_LIMIT);
    assertThat(office.records()).containsKey("0").containsEntry("1", CORRECTED);
  }

  @Test
  void aFileWhoseLoadBrokeOffIsKnownInAnotherOrder() throws Exception {
    Path file = write(2, id -> "owner" + id + ",x");
    breakOffALoad();
    correct("1");

    Files.writeString(file, "id,owner,note\n1,owner1,x\n0,owner0,x\n");

    assertThat(load(DEFAULT).error()).isEqualTo(ErrorCode.OVER_LIMIT);
    assertThat(load(without("note")).error()).isEqualTo(ErrorCode.OVER_LIMIT);
    assertThat(office.records()).containsKey("0").containsEntry("1", CORRECTED);
  }

  @Test
  void deletionsThatABrokenLoadNeverReachedSpareALaterWrite() throws Exception {
    write(1, _ -> "Ann,x");
    Files.writeString(folder.resolve("north.deletes"), "lot\n");
    breakOffALoad();
    correct("lot");

    assertThat(load(DEFAULT).error()).isEqualTo(ErrorCode.OVER_LIMIT);
    assertThat(office.records()).containsOnlyKeys("0", "lot");
  }

  private void breakOffALoad() throws Exception {
    office.beforeEachCall(
        call -> {
          if (call.endsWith("/records")) {
            throw new NearjoinException(ErrorCode.DISK_FAILED, "The load breaks off.");
          }
        });
    assertThat(load(DEFAULT).error()).isEqualTo(ErrorCode.DISK_FAILED);
    office.beforeEachCall(_ -> {});
  }

  @Test
  void otherOptionsApplyToAnOldFileButUndoNothing() throws Exception {
    write(10, id -> "owner" + id + ",x");
    assertThat(load(DEFAULT).error()).isNull();
    assertThat(load(without("note")).error()).isNull();
    correct("7");

    assertThat(load(without("owner")).error()).isEqualTo(ErrorCode.OVER_LIMIT);
    assertThat(office.records()).containsEntry("7", CORRECTED);
  }

  @Test
  void neitherOfAnOfficesFilesMakesTheOtherNew() throws Exception {
    write(10, id -> "owner" + id + ",x");
    assertThat(load(DEFAULT).error()).isNull();
    correct("7");
    Files.writeString(folder.resolve("north.deletes"), "9\n");
    assertThat(load(DEFAULT).error()).isEqualTo(ErrorCode.OVER_LIMIT);

    write(1, _ -> "owner0,y");
    assertThat(load(DEFAULT).error()).isNull();
    correct("9");
    write(1, _ -> "owner0,z");
    assertThat(load(DEFAULT).error()).isEqualTo(ErrorCode.OVER_LIMIT);
    assertThat(office.records()).containsEntry("7", CORRECTED).containsEntry("9", CORRECTED);
  }

  @Test
  void aFileDoesNotBringBackWhatTheDeletionsBesideItWithdrew() throws Exception {
    write(2, id -> "owner" + id + ",x");
    Path deletions = Files.writeString(folder.resolve("north.deletes"), "1\n");
    assertThat(load(DEFAULT).error()).isNull();
    assertThat(load(DEFAULT).error()).isNull();

    Files.delete(deletions);
    assertThat(load(DEFAULT).error()).isEqualTo(ErrorCode.OVER_LIMIT);
    assertThat(office.records()).containsOnlyKeys("0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\u001f"})
  void aPackedFileThatEndsBeforeItsMagicNumberIsRefused(String start) throws Exception {
    Files.writeString(folder.resolve("north.csv.gz"), start);
    assertThat(load(DEFAULT).messages().getFirst()).contains("cut short");
  }

  @Test
  void aLoadThatRelease040NotedIsStillKnown() throws Exception {
    write(1, _ -> "Ann,x");
    correct("0");
    north.noteLoaded(new LoadedFiles("109c1edf0b25a862", 1, 1));

    assertThat(load(DEFAULT).messages().getFirst()).contains("was loaded before");
  }

  @Test
  void aFileThatRelease040LoadedIsKnownPackedAndBesideAnother() throws Exception {
    Path plain = write(1, _ -> "Ann,x");
    north.put("0", "{\"owner\":\"Ann\",\"note\":\"x\"}".getBytes(UTF_8));
    north.noteLoaded(new LoadedFiles("109c1edf0b25a862", 1, 1));
    correct("0");
    try (var packed = new GZIPOutputStream(Files.newOutputStream(Path.of(plain + ".gz")))) {
      Files.copy(plain, packed);
    }
    Files.delete(plain);
    Files.writeString(folder.resolve("north.deletes"), "other\n");

    assertThat(load(DEFAULT).error()).isEqualTo(ErrorCode.OVER_LIMIT);
    assertThat(office.records()).containsEntry("0", CORRECTED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"corrected", "deleted", "erased", "deleted long ago"})
  void aFileThatRelease040MayHaveLoadedUndoesNothingUnlessItIsSaidToBeNew(String fate)
      throws Exception {
    north.write(
        "{\"id\":0,\"owner\":\"Ann\"}\n{\"id\":1,\"owner\":\"Ann\",\"note\":\"x\"}"
            .getBytes(UTF_8));
    north.noteLoaded(new LoadedFiles("0123456789abcdef", 1, 2));
    change("0", fate);
    north.noteLoaded(new LoadedFiles("123456789abcdef0", 2, 3));
    Map<String, String> before = office.records();

    write(2, _ -> "Ann,");
    assertThat(load(DEFAULT).messages().getFirst()).contains("2 of its records", "--new-files");
    assertThat(office.records()).isEqualTo(before);

    Loader told = new Loader(cluster, DEFAULT, Loader.Mode.NEW_FILES);
    assertThat(told.load(RecordFolder.scan(folder)).getFirst().error()).isNull();
    assertThat(office.records()).containsEntry("0", "{\"owner\":\"Ann\"}");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aCorrectionDuringTheFirstLoadOfRelease040MakesNoOldFileNew(
      boolean anotherFollows, boolean compacted) throws Exception {
    north.write("{\"id\":0,\"owner\":\"Ann\"}\n{\"id\":1,\"owner\":\"Ann\"}".getBytes(UTF_8));
    change("0", "corrected");
    north.noteLoaded(new LoadedFiles("0123456789abcdef", 1, 3));
    if (anotherFollows) {
      change("1", "corrected");
    }
    if (compacted) {
      compact();
    }
    Map<String, String> before = office.records();

    write(2, _ -> "Ann,");

    assertThat(load(DEFAULT).error()).isEqualTo(ErrorCode.OVER_LIMIT);
    assertThat(office.records()).isEqualTo(before);
  }

  @Test
  void aWholeLogShowsACorrectionAmidAnyNumberOfOtherWrites() throws Exception {
    loadByRelease040AmidOtherWrites();
    assertThat(load(DEFAULT).error()).isEqualTo(ErrorCode.OVER_LIMIT);
  }

  /** The log is then as if a first load of five other rows had ended there. */
  @Test
  void aCompactedLogShowsACorrectionAmidAnyNumberOfOtherWrites() throws Exception {
    loadByRelease040AmidOtherWrites();
    compact();
    assertThat(load(DEFAULT).error()).isEqualTo(ErrorCode.OVER_LIMIT);
  }

  private void loadByRelease040AmidOtherWrites() throws Exception {
    write(1, _ -> "Ann,");
    north.put("0", "{\"owner\":\"Ann\"}".getBytes(UTF_8));
    change("0", "corrected");
    correct("a", "b", "c", "d");
    north.noteLoaded(new LoadedFiles("0123456789abcdef", 1, 6));
  }

  @ParameterizedTest
  @CsvSource({
    "deleted, north.csv, 'id,owner¶0,Ann¶new,Cy'",
    "deleted, north.csv, 'id,owner¶1,Bob¶0,Ann'",
    "deleted, north.deletes, '0'",
    "deleted long ago, north.csv, 'id,owner¶1,Bob¶0,Ann¶new,Cy'",
    "deleted long ago, north.deletes, '1¶0'"
  })
  void noOtherRowMakesAFileNewAfterRelease040(String fate, String name, String text)
      throws Exception {
    north.put("0", "{\"owner\":\"Ann\"}".getBytes(UTF_8));
    north.put("1", "{\"owner\":\"Bo\"}".getBytes(UTF_8));
    north.noteLoaded(new LoadedFiles("0123456789abcdef", 1, 2));
    correct("0", "other");
    change("other", fate);
    Map<String, String> before = office.records();

    Files.writeString(folder.resolve(name), text.replace('¶', '\n'));

    assertThat(load(DEFAULT).error()).isEqualTo(ErrorCode.OVER_LIMIT);
    assertThat(office.records()).isEqualTo(before);
  }

  @Test
  void deletionsThatRelease040MayHaveLoadedSpareARecordThatWasMadeSince() throws Exception {
    correct("other");
    north.noteLoaded(new LoadedFiles("0123456789abcdef", 1, 1));
    correct("0");
    Files.writeString(folder.resolve("north.deletes"), "0\n");

    assertThat(load(DEFAULT).error()).isEqualTo(ErrorCode.OVER_LIMIT);
    assertThat(office.records()).containsEntry("0", CORRECTED);
  }

  @Test
  void aFileThatOnlyAddsNeedsNoOptionAfterRelease040() throws Exception {
    correct("other");
    north.noteLoaded(new LoadedFiles("0123456789abcdef", 1, 1));
    change("other", "corrected");
    write(2, _ -> "Ann,x");
    assertThat(load(DEFAULT).error()).isNull();
  }

  @Test
  void aFileOfDeletionsIsSuspectUntilItIsSaidToBeNew() throws Exception {
    correct("again");
    north.delete(List.of("again"));
    north.noteLoaded(new LoadedFiles("0123456789abcdef", 1, 2));
    correct("again", "recent");

    Files.writeString(folder.resolve("north.deletes"), "again\n");
    assertThat(load(DEFAULT).error()).isEqualTo(ErrorCode.OVER_LIMIT);
    Files.writeString(folder.resolve("north.deletes"), "recent\n");
    assertThat(load(DEFAULT).error()).isEqualTo(ErrorCode.OVER_LIMIT);
    Loader told = new Loader(cluster, DEFAULT, Loader.Mode.NEW_FILES);
    assertThat(told.load(RecordFolder.scan(folder)).getFirst().error()).isNull();
    assertThat(office.records()).containsOnlyKeys("again");
  }

  @Test
  void aCorrectionOutlastsALoadThatHadBegunButNotYetFoundItsOffice() throws Exception {
    write(2, _ -> "Ann,x");
    long longAgo = System.nanoTime() - Duration.ofHours(1).toNanos();
    correct("0");

    OfficeLoad load =
        new Loader(cluster, DEFAULT).load(RecordFolder.scan(folder), longAgo).getFirst();

    assertThat(load.error()).isEqualTo(ErrorCode.OVER_LIMIT);
    assertThat(office.records()).containsEntry("0", CORRECTED).containsKey("1");
  }

  @Test
  void soDoesASaveOfTheSameText() throws Exception {
    write(2, _ -> "Ann,x");
    correct("0");
    office.rollBackTo(office.snapshot());
    long start = System.nanoTime() - Duration.ofHours(1).toNanos();
    correct("0");

    OfficeLoad load =
        new Loader(cluster, DEFAULT).load(RecordFolder.scan(folder), start).getFirst();

    assertThat(load.error()).isEqualTo(ErrorCode.OVER_LIMIT);
    assertThat(office.records()).containsEntry("0", CORRECTED).containsKey("1");
  }

  @Test
  void aSaveOfTheSameTextBeforeTheFirstTryStopsNoRepeat() throws Exception {
    correct("1", "1");
    write(2, id -> "owner" + id + ",x");
    breakOffALoad();

    assertThat(load(DEFAULT).error()).isNull();
    assertThat(office.records().get("1")).contains("owner1");
  }

  /** A node of release 0.4.0, or one that restarts meanwhile, could not say later how it stood. */
  @Test
  void anOfficeIsLookedAtWhileItsFileStillWaitsForItsTurn() throws Exception {
    write(2, _ -> "Ann,x");
    CountDownLatch hasAnswered = new CountDownLatch(1);
    office.beforeEachCall(
        call -> {
          if (call.endsWith("/sequence")) {
            hasAnswered.countDown();
          }
        });
    URI up = URI.create("http://127.0.0.1:" + office.port());
    Map<String, URI> offices = new HashMap<>(Map.of("north", up));
    Patience once = new Patience(Duration.ofHours(1), Duration.ZERO, _ -> {});
    ServerSocket silent = new ServerSocket(0, 64, InetAddress.getLoopbackAddress());
    for (int n = 0; n < Loader.OFFICES_AT_ONCE; n++) {
      Files.writeString(folder.resolve("east" + n + ".csv"), "id,owner\n1,Ann\n");
      offices.put("east" + n, URI.create("http://127.0.0.1:" + silent.getLocalPort()));
    }
    try (var all = new ClusterClient(offices, List.of(up), office.secret(), null, once)) {
      Loader loader = new Loader(all, DEFAULT);
      FutureTask<List<OfficeLoad>> load =
          new FutureTask<>(() -> loader.load(RecordFolder.scan(folder)));
      try (silent) {
        Thread.startVirtualThread(load);
        TestCluster.await("north has answered", () -> hasAnswered.getCount() == 0);
        assertThat(loader.checked()).isLessThanOrEqualTo(Loader.OFFICES_AT_ONCE);
        correct("0");
      }
      assertThat(load.get().getLast().error()).isEqualTo(ErrorCode.OVER_LIMIT);
    }
    assertThat(office.records()).containsEntry("0", CORRECTED).containsKey("1");
  }

  @Test
  void aFileNeedsNoOptionWhereNoRecordWasEverReplacedOrDeleted() throws Exception {
    north.put("0", "{\"owner\":\"Ann\"}".getBytes(UTF_8));
    north.noteLoaded(new LoadedFiles("0123456789abcdef", 1, 1));
    correct("other");
    write(2, _ -> "Ann,x");
    assertThat(load(DEFAULT).error()).isNull();
    assertThat(office.records()).containsOnlyKeys("0", "1", "other");
  }

  @ParameterizedTest
  @ValueSource(strings = {"erased", "deleted long ago"})
  void anOldFileUnderOtherOptionsBringsBackNoRecordThatTheOfficeHasForgotten(String fate)
      throws Exception {
    write(2, id -> "owner" + id + ",x");
    assertThat(load(DEFAULT).error()).isNull();
    change("0", fate);
    assertThat(load(without("note")).error()).isEqualTo(ErrorCode.OVER_LIMIT);
    assertThat(office.records()).containsOnlyKeys("1");
  }

  @Test
  void aLoadUnderAnotherPrefixDoesNotMakeAFileNewer() throws Exception {
    write(10, id -> "owner" + id + ",x");
    assertThat(load(DEFAULT).error()).isNull();
    correct("7");
    var rows = new RowOptions(new IdRule(IdRule.DEFAULT.keys(), "b/"), List.of(), CellRules.NONE);
    assertThat(load(new FileOptions(rows, DEFAULT.csv(), UTF_8, false)).error()).isNull();

    assertThat(load(without("note")).error()).isEqualTo(ErrorCode.OVER_LIMIT);
    assertThat(office.records()).containsEntry("7", CORRECTED);
  }

  @Test
  void recordsThatAreFarLargerThanTheirReplacementsAreCompared() throws Exception {
    String text = "word ".repeat(50_000);
    write(280, id -> "owner" + id + "," + text);
    assertThat(load(DEFAULT).error()).isNull();
    north.put("0", ("{\"owner\":" + "7".repeat(1_500) + "}").getBytes(UTF_8));

    write(280, id -> "owner" + id + ",");
    assertThat(load(DEFAULT).error()).isNull();
    assertThat(office.records()).containsEntry("0", "{\"owner\":\"owner0\"}");
  }

  @Test
  void aNodeThatIsDownDoesNotStopAnotherOfficesLoad() throws Exception {
    URI down;
    try (ServerSocket gone = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      down = URI.create("http://127.0.0.1:" + gone.getLocalPort());
    }
    URI up = URI.create("http://127.0.0.1:" + office.port());
    write(1, _ -> "Ann,x");
    Files.createFile(folder.resolve("README"));
    try (ClusterClient both =
        new ClusterClient(Map.of(), List.of(down, up), office.secret(), null, Patience.DEFAULT)) {
      assertThat(new Loader(both, DEFAULT).load(RecordFolder.scan(folder)).getFirst().error())
          .isNull();
    }
    assertThat(office.records()).hasSize(1);

    Patience none = new Patience(Patience.DEFAULT.silence(), Duration.ZERO, _ -> {});
    try (var cutOff = new ClusterClient(Map.of(), List.of(down), office.secret(), null, none)) {
      assertThatThrownBy(cutOff::knownOffices).hasMessageContaining("does not answer");
    }
  }

  private void change(String id, String fate) throws InterruptedException {
    if (fate.equals("corrected")) {
      north.put(id, "{\"owner\":\"Ann Lee\"}".getBytes(UTF_8));
      return;
    }
    long deletion = north.delete(List.of(id)).sequence();
    if (fate.equals("erased")) {
      assertThat(office.store().erase(id, deletion)).isEqualTo(1);
    } else if (fate.equals("deleted long ago")) {
      compact();
    }
  }

  private void compact() {
    assertThat(office.store().retainFrom(office.store().position())).isTrue();
  }

  private void correct(String... ids) {
    try {
      for (String id : ids) {
        north.put(id, CORRECTED.getBytes(UTF_8));
      }
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private Path write(int rows, IntFunction<String> cells) throws IOException {
    return Files.writeString(
        folder.resolve("north.csv"),
        IntStream.range(0, rows)
            .mapToObj(id -> id + "," + cells.apply(id) + "\n")
            .collect(joining("", "id,owner,note\n", "")));
  }

  private OfficeLoad load(FileOptions options) throws Exception {
    return new Loader(cluster, options).load(RecordFolder.scan(folder)).getFirst();
  }

  private static FileOptions without(String column) {
    var rows = new RowOptions(IdRule.DEFAULT, List.of(column), CellRules.NONE);
    return new FileOptions(rows, DEFAULT.csv(), UTF_8, false);
  }
}
