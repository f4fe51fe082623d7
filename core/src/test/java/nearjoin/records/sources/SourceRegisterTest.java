package nearjoin.records.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.identity.Stamp;
import nearjoin.common.identity.Stamps;
import nearjoin.common.json.Json;
import nearjoin.records.rows.LayoutReport;
import nearjoin.records.rows.RowOptions;
import nearjoin.records.store.Attachment;
import nearjoin.records.store.Backup;
import nearjoin.records.store.Change;
import nearjoin.records.store.RecordStore;
import nearjoin.records.store.Restore;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourceRegisterTest {
  @TempDir Path folder;
  private final List<RecordStore> stores = new ArrayList<>();
  private String office = "north";
  private Instant now = Instant.EPOCH;

  @AfterEach
  void close() {
    stores.forEach(RecordStore::close);
  }

  @Test
  void afterARestoreLaterLoadsAreForgotten() {
    SourceRegister before = open(9);
    before.add(new LoadedFiles("early", 0, 6));
    before.add(new LoadedFiles("late", 0, 9));

    open(7);

    SourceRegister after = open(20);
    assertThat(after.load("early")).isPresent();
    assertThat(after.load("late")).isEmpty();
  }

  @Test
  void aSourceOfAnEarlierReleaseTakesItsNewName() {
    String json =
        """
        {"sources": [{"name": "deeds-3fa2c1", "id_prefix": "", "read_at_millis": 5,
          "max_age_seconds": 60, "failing": false, "owned": [0, 4]}], "loads": [],
         "upgraded_at": null}""";
    file().write(Stamps.of(office).write(new ByteWriter()).text(json).toBytes());

    open(9).underWay("deeds", new PassUnderWay("", null, "deeds-3fa2c1", true, null));

    SourceRegister upgraded = open(12);
    assertThat(upgraded.readAtMillis()).hasToString("{deeds=5}");
    assertThat(upgraded.sources().getFirst().maxAgeSeconds()).isEqualTo(60);
  }

  @Test
  void withoutALimitOnlyAFailingSourceGrowsStale() {
    SourceRegister register = open(0);
    register.passed("deeds", pass(null));
    now = now.plus(Duration.ofDays(2));
    register.requireFresh();

    register.markFailing("deeds");
    assertThatThrownBy(register::requireFresh).hasMessageContaining("sync --forget deeds");
  }

  @Test
  void aPassThatStatesNoLimitKeepsTheLimit() {
    SourceRegister register = open(0);
    register.passed("deeds", pass(10L));
    register.underWay("deeds", new PassUnderWay("", null, null, true, null));
    register.passed("deeds", pass(null));
    now = now.plusSeconds(11);
    assertThatThrownBy(register::requireFresh).hasMessageContaining("limit of 10 s");
  }

  @Test
  void unverifiedPassesLeaveASourceAsOldAsItsLastWholeReading() {
    open(0).passed("deeds", pass(10L));
    for (int pass = 0; pass < 2; pass++) {
      now = now.plusSeconds(6);
      open(0).passed("deeds", new GoodPass("", 0, null, List.of(), null, null, null, null, true));
    }
    SourceRegister register = open(0);
    assertThat(register.readAtMillis()).hasToString("{deeds=0}");
    assertThatThrownBy(register::requireFresh).hasMessageContaining("limit of 10 s");
    register.passed("deeds", pass(null));
    register.requireFresh();
  }

  @Test
  void aSourceShowsAndAgesFromItsFirstTry() {
    SourceRegister register = open(0);
    for (int seconds = 0; seconds < 12; seconds += 4) {
      register.underWay("deeds", new PassUnderWay("", 10L, null, false, null));
      assertThat(register.problem().orElseThrow()).contains("no good pass");
      register.requireFresh();
      now = now.plusSeconds(4);
    }
    assertThatThrownBy(register::requireFresh).hasMessageContaining("no good pass");
    assertThat(register.readAtMillis()).isEmpty();
  }

  @Test
  void runsWaitWhileTheOfficeHoldsPartOfASource() {
    SourceRegister register = open(0);
    register.underWay("deeds", new PassUnderWay("", null, null, true, null));
    assertThatThrownBy(open(0)::requireFresh).hasMessageContaining("not finished its first pass");
    register.passed("deeds", pass(null));
    assertThat(register.problem()).isEmpty();
  }

  @Test
  void aSlotThatNothingMovesIsAProblemThoughPlainPassesGoOn() {
    SourceRegister register = open(0);
    register.passed("deeds", pass(60L));
    register.noteLog("deeds", new LogReport("nearjoin_1", 5));
    assertThat(register.problem()).isEmpty();
    now = now.plusSeconds(61);
    register.passed("deeds", pass(null));
    assertThat(open(0).problem().orElseThrow()).contains("nearjoin_1", "fill its disk");
    assertThat(register.lags().values()).containsExactly(new LogLag(61, 5, 0));
    register.forget("deeds");
    assertThat(open(0).problem()).isEmpty();
  }

  @Test
  void anotherOfficesFileIsPassedOver() {
    open(0).passed("deeds", pass(null));
    office = "south";
    assertThat(open(0).sources()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"sources", "mirrored"})
  void eitherCopyMayBeOldOrLost(String name) throws IOException {
    SourceRegister register = open(1);
    register.passed("former", pass(null));
    byte[] old = Files.readAllBytes(folder.resolve(name));
    register.forget("former");
    register.passed("deeds", pass(null));
    register.add(new LoadedFiles("file", 0, 1));

    Files.write(folder.resolve(name), old);
    assertThat(open(1).readAtMillis()).containsOnlyKeys("deeds");
    for (String lost : List.of("sources", "mirrored")) {
      Files.delete(folder.resolve(lost));
      assertThat(open(1).load("file")).isPresent();
    }
  }

  @Test
  void aSourceThatAnEarlierReleaseForgotStaysForgotten() throws IOException {
    SourceRegister upgraded = open(0);
    upgraded.passed("deeds", pass(null));
    upgraded.passed("owners", pass(null));
    // That release reads the data disk's JSON, and writes it back without what follows it.
    ByteReader in = new ByteReader(file().read());
    ByteWriter out = Stamp.read(in).write(new ByteWriter());
    JsonNode content = Json.MAPPER.readTree(in.bytes());
    content.withArrayProperty("sources").remove(0);
    file().write(out.bytes(Json.bytes(content)).toBytes());

    assertThat(open(0).readAtMillis()).containsOnlyKeys("owners");
    Files.delete(folder.resolve("sources"));
    assertThat(open(0).readAtMillis()).containsOnlyKeys("owners");
  }

  @Test
  void ofTwoMachinesTheFirstHasASourceAlsoAfterALostDisk() throws IOException {
    SourceRegister register = open(0);
    register.passed("deeds", pass(null));
    register.claim("deeds", new MachineClaim(List.of("0a"), List.of()));
    assertThat(register.claim("deeds", new MachineClaim(List.of("0b"), List.of())))
        .containsExactly("0a");
    register.passed("deeds", pass(null));
    Files.delete(folder.resolve("sources"));

    assertThat(open(0).machine("deeds")).containsExactly("0a");
  }

  @Test
  void aDataDiskFromBeforeTheUpgradeForgetsNoSource() {
    open(0).passed("deeds", pass(null));
    file()
        .write(
            Stamps.of(office)
                .write(new ByteWriter())
                .bytes(Json.bytes(RegisterContent.EMPTY))
                .toBytes());
    assertThat(open(0).readAtMillis()).containsOnlyKeys("deeds");
  }

  @Test
  void norDoesItBringBackOneThatWasForgottenSince() {
    SourceRegister upgraded = open(0);
    upgraded.passed("deeds", pass(null));
    var before =
        new RegisterContent(upgraded.sources(), List.of(), Map.of(), Map.of(), SourceNotes.NONE);
    upgraded.forget("deeds");
    file().write(Stamps.of(office).write(new ByteWriter()).bytes(Json.bytes(before)).toBytes());
    assertThat(open(0).sources()).isEmpty();
  }

  @Test
  void butItDoesOneThatAnEarlierReleaseHasReadSince() {
    SourceRegister upgraded = open(0);
    upgraded.passed("deeds", pass(null));
    List<Source> later = List.of(upgraded.sources().getFirst().readAt(1));
    upgraded.forget("deeds");
    Map<String, Object> content = Map.of("sources", later, "loads", List.of());
    file().write(Stamps.of(office).write(new ByteWriter()).bytes(Json.bytes(content)).toBytes());
    assertThat(open(0).readAtMillis()).containsOnlyKeys("deeds");
  }

  @Test
  void aNoteThatMovedPastTheBackupGoesBackToTheBackups() throws IOException {
    SourceRegister register = open(1);
    register.add(new LoadedFiles("file", 0, 1));
    Path backup = backUp(register);
    register.add(new LoadedFiles("file", 0, 2));
    register.add(new LoadedFiles("later", 0, 2));

    SourceRegister restored = restore(backup);
    assertThat(restored.load("file")).contains(new LoadedFiles("file", 0, 1));
    assertThat(restored.load("later")).isEmpty();
  }

  @Test
  void aBackupBringsItBackThoughAnotherHasBegunOnTheNewDisks() throws IOException {
    SourceRegister register = open(1);
    register.passed("deeds", pass(null));
    register.add(new LoadedFiles("file", 0, 1));
    register.note(LayoutReport.begun("file", List.of("owner"), RowOptions.DEFAULT));
    Path backup = backUp(register);
    Files.delete(folder.resolve("sources"));
    Files.delete(folder.resolve("mirrored"));
    open(0).passed("owners", pass(null));

    SourceRegister restored = restore(backup);
    assertThat(restored.readAtMillis()).containsOnlyKeys("deeds", "owners");
    assertThat(restored.load("file")).isPresent();
    assertThat(restored.layouts().haveColumn("Owner")).isTrue();
    assertThat(stores.getLast().restored(Attachment.SOURCES).exists()).isFalse();
  }

  @Test
  void undoingARestoreBringsBackTheNotesOfLoads() throws IOException {
    Path backup = backUp(open(1));
    SourceRegister register = open(3);
    register.add(new LoadedFiles("tuesday", 0, 2));
    register.add(new LoadedFiles("wednesday", 0, 3));
    register.note(LayoutReport.begun("wednesday", List.of("owner"), RowOptions.DEFAULT));
    stores.removeLast().close();
    Path store = folder.resolve("store1");
    new Restore(Disk.REAL, Stamps.of(office), List.of(store))
        .keeping(List.of(file().path()))
        .from(backup, Restore.Mode.REPLACE);
    Path aside;
    try (var folders = Files.newDirectoryStream(store, "set-aside-*")) {
      aside = Files.move(folders.iterator().next(), folder.resolve("aside"));
    }
    Files.move(store, folder.resolve("restored"));
    SourceRegister shorter = open(1);
    assertThat(shorter.load("wednesday")).isEmpty();
    // On the history that is given up, a note would hide the third write.
    SourceRegister meanwhile = open(3);
    meanwhile.add(new LoadedFiles("tuesday", 0, 3));
    meanwhile.add(new LoadedFiles("meanwhile", 0, 2));
    meanwhile.note(
        LayoutReport.begun("meanwhile", List.of("buyer"), RowOptions.DEFAULT).saved(3, List.of()));

    Files.move(aside, folder.resolve("store" + stores.size()));
    SourceRegister undone = open(0);
    assertThat(undone.load("tuesday")).contains(new LoadedFiles("tuesday", 0, 2));
    assertThat(undone.load("meanwhile")).as("its records are gone").isEmpty();
    assertThat(List.of("owner", "buyer"))
        .filteredOn(undone.layouts()::haveColumn)
        .containsOnly("owner");
    assertThat(stores.getLast().keptRegisters(SourceRegister.FORMAT)).noneMatch(SealedFile::exists);
    assertThat(open(3).load("wednesday")).isPresent();
  }

  private static GoodPass pass(@Nullable Long maxAgeSeconds) {
    return new GoodPass("", 0, maxAgeSeconds, List.of(), null, null, null, 0L, false);
  }

  /** Beside a store that has the first so many writes of one history. */
  private SourceRegister open(int writes) {
    RecordStore store =
        RecordStore.open(
            Disk.REAL, Stamps.of(office), List.of(folder.resolve("store" + stores.size())));
    stores.add(store);
    for (int id = 0; id < writes; id++) {
      store.write(List.of(Change.put(ValidRecord.parse("" + id, new byte[] {'{', '}'}))));
    }
    return new SourceRegister(
        List.of(file(), file("mirrored")), Stamps.of(office), () -> now, store, () -> {});
  }

  private SealedFile file() {
    return file("sources");
  }

  private SealedFile file(String name) {
    return new SealedFile(Disk.REAL, folder.resolve(name), SourceRegister.FORMAT);
  }

  private Path backUp(SourceRegister register) throws IOException {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    stores.getLast().backup(() -> Map.of(Attachment.SOURCES, register.forBackup())).writeTo(stream);
    Path backup = folder.resolve("backup");
    Backup.save(new ByteArrayInputStream(stream.toByteArray()), Disk.REAL, backup);
    return backup;
  }

  private SourceRegister restore(Path backup) throws IOException {
    new Restore(Disk.REAL, Stamps.of(office), List.of(folder.resolve("store" + stores.size())))
        .from(backup, Restore.Mode.MERGE);
    return open(0);
  }
}
