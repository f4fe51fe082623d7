package nearjoin.server.trail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import nearjoin.common.error.NearjoinException;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuditTrailTest {
  @TempDir Path folder;
  private final AtomicInteger gaps = new AtomicInteger();
  private Path data;
  private Path mirror;
  private AuditTrail trail;

  /** Otherwise a gap counts as a call, and so fails any test that lists them. */
  private boolean expectsGap;

  @BeforeEach
  void open() {
    data = folder.resolve("data");
    mirror = folder.resolve("mirror");
    trail = new AuditTrail(data, mirror, gaps::incrementAndGet);
    trail.catchUp();
  }

  @Test
  void itOutlivesTheLossOfEachDiskInTurn() throws IOException {
    TrailEntry twice = refusal("one");
    List.of(twice, twice, refusal("two")).forEach(trail::add);
    for (Path lost : List.of(data, mirror)) {
      Files.move(lost, away(lost));
      assertThat(calls()).containsExactly("one", "one", "two");
      expectsGap = true;
      open();
      assertThat(calls()).containsExactly("one", "one", "two");
    }
  }

  @Test
  void oneDiskIsEnoughAndTheOtherCatchesUp() throws IOException {
    trail.add(refusal("both"));
    for (Path failing : List.of(data, mirror)) {
      breakDown(failing);
      trail.add(refusal("without " + failing.getFileName()));
      mend(failing);
    }
    assertThat(calls()).containsExactlyInAnyOrder("both", "without data", "without mirror");
    assertThat(gaps).hasValue(1);
    trail.catchUp();
    trail.add(refusal("again"));
    for (Path failing : List.of(data, mirror)) {
      breakDown(failing);
      assertThat(calls()).hasSize(4);
      mend(failing);
    }
  }

  @Test
  void aCopyThatStillFailsAtTheStartCatchesUpLater() throws IOException {
    trail.add(refusal("both"));
    breakDown(data);
    trail.add(refusal("mirror"));
    assertThatThrownBy(this::open).isInstanceOf(NearjoinException.class);

    mend(data);
    trail.catchUp();
    breakDown(mirror);
    assertThat(calls()).containsExactly("both", "mirror");
  }

  @Test
  void aDayThatCannotBeCopiedHoldsUpNoOther() throws IOException {
    trail.add(refusal("today"));
    Files.move(mirror, away(mirror));
    Files.writeString(data.resolve("2020-01-01.jsonl"), "old");
    Files.createDirectories(mirror.resolve("2020-01-01.jsonl"));

    assertThatThrownBy(this::open).hasMessageContaining("cannot be made equal");

    assertThat(mirror.resolve(AuditTrail.dayOf(Instant.now()) + ".jsonl"))
        .content()
        .contains("today");
    breakDown(data);
    assertThatThrownBy(this::calls).as("it lacks a day").hasMessageContaining("Neither disk");
  }

  @Test
  void copiesOfOneSizeAreStillCompared() throws IOException {
    trail.add(refusal("both"));
    for (Path failing : List.of(data, mirror)) {
      breakDown(failing);
      trail.add(refusal(failing.equals(data) ? "one" : "two"));
      mend(failing);
    }
    open();
    breakDown(mirror);
    assertThat(calls()).containsExactlyInAnyOrder("both", "one", "two");
  }

  @Test
  void callsAreNotedDuringARepairAndEachCopyHasThemOnce() throws IOException {
    expectsGap = true;
    trail.add(refusal("old"));
    Files.move(mirror, folder.resolve("lost"));

    assertThat(catchUpWhile(() -> trail.add(refusal("meanwhile")))).isTrue();

    assertEachCopyHas("old", "meanwhile");
  }

  @Test
  void anEntryThatACopyMissesDuringARepairIsLeftForTheNext() throws IOException {
    expectsGap = true;
    trail.add(refusal("old"));
    Files.move(mirror, folder.resolve("lost"));

    assertThat(
            catchUpWhile(
                () -> {
                  breakDown(data);
                  trail.add(refusal("meanwhile"));
                  mend(data);
                }))
        .isFalse();

    assertThat(trail.catchUp()).isTrue();
    assertEachCopyHas("old", "meanwhile");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDayThatOneDiskCannotReadComesFromTheOther(boolean dataFails) throws IOException {
    List.of(refusal("one"), refusal("two")).forEach(trail::add);
    openWithABadSector(dataFails);

    assertThat(calls()).containsExactly("one", "two");

    assertThat(gaps).as("so that status names it").hasValue(1);
  }

  @Test
  void aDayThatOnlyTheUnreadableCopyHasWholeIsAnErrorAfterTheRest() throws IOException {
    trail.add(refusal("today"));
    Files.writeString(data.resolve("2020-01-01.jsonl"), "\nfirst\nsecond");
    openWithABadSector(true);
    List<String> calls = new ArrayList<>();

    assertThatThrownBy(() -> trail.readSince(Instant.EPOCH, entry -> calls.add(entry.call())))
        .isInstanceOf(NearjoinException.class)
        .hasMessageContaining("2020-01-01");

    assertThat(calls).containsExactly("today");
  }

  @Test
  void twoFoldersThatCannotBeEnteredAreNoEmptyTrail() throws IOException {
    trail.add(refusal("one"));
    for (Path copy : List.of(data, mirror)) {
      Files.move(copy, away(copy));
      Files.createSymbolicLink(copy, copy);
    }

    assertThatThrownBy(this::calls).hasMessageContaining("Neither disk");
  }

  @Test
  void aDayWhoseLengthIsUnknownComesFromTheOtherCopyOrIsAnError() throws IOException {
    Path day = Path.of("2020-01-01.jsonl");
    trail.add(refusal("today"));
    Files.createSymbolicLink(data.resolve(day), day);
    Files.writeString(mirror.resolve(day), "\n");
    assertThat(calls()).containsExactly("today");

    Files.delete(mirror.resolve(day));
    assertThatThrownBy(this::calls).hasMessageContaining("2020-01-01");

    Files.createSymbolicLink(mirror.resolve(day), day);
    assertThatThrownBy(this::calls).hasMessageContaining("2020-01-01");
  }

  @Test
  void aCopyThatHasMissedEntriesStandsInForNoOther() throws IOException {
    breakDown(mirror);
    trail.add(refusal("only in data"));
    mend(mirror);
    breakDown(data);
    assertThatThrownBy(this::calls).hasMessageContaining("Neither disk");

    mend(data);
    trail.catchUp();
    breakDown(data);
    assertThat(calls()).containsExactly("only in data");
  }

  @Test
  void norAfterARestart() throws IOException {
    trail.add(refusal("both"));
    breakDown(mirror);
    trail.add(refusal("only in data"));
    mend(mirror);
    breakDown(data);

    trail = new AuditTrail(data, mirror, gaps::incrementAndGet);

    assertThatThrownBy(this::calls).hasMessageContaining("Neither disk");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void entriesThatWentWithADiskLeaveALastingGap(boolean restarts) throws IOException {
    expectsGap = true;
    Instant before = Instant.now();
    trail.add(refusal("both"));
    breakDown(mirror);
    trail.add(refusal("only in data"));
    mend(mirror);
    trail.add(refusal("both again"));
    Files.move(data, folder.resolve("lost"));

    if (restarts) {
      trail = new AuditTrail(data, mirror, gaps::incrementAndGet);
    }
    trail.add(refusal("on the new disk"));
    assertThat(gapsSince()).singleElement().matches(since -> !since.isAfter(before));
    trail.catchUp();
    open();

    assertThat(gapsSince()).hasSize(1);
    assertEachCopyHas("both", "both again", "on the new disk");
  }

  @Test
  void soDoThoseOfADiskThatWentBack() throws IOException {
    trail.add(refusal("both"));
    Path old = folder.resolve("snapshot");
    PathUtils.copyDirectory(data, old);
    open();
    open();
    breakDown(mirror);
    trail.add(refusal("only in data"));
    mend(mirror);
    Files.move(data, folder.resolve("lost"));
    Files.move(old, data);

    open();

    assertThat(gapsSince()).hasSize(1);
  }

  @Test
  void noGapIsStatedWhileTheOtherCopyIsKnownToBeComplete() throws IOException {
    trail.add(refusal("one"));
    breakDown(mirror);
    trail.add(refusal("two"));
    mend(mirror);
    open();
    Files.move(data, folder.resolve("lost"));
    trail.add(refusal("three"));
    trail.catchUp();
    open();

    assertThat(gapsSince()).isEmpty();
    assertEachCopyHas("one", "two", "three");
  }

  @Test
  void aReaderThatFailsIsNotTakenForADisk() {
    trail.add(refusal("one"));
    IOException gone = new IOException("The client has left.");

    assertThatThrownBy(
            () ->
                trail.readSince(
                    Instant.EPOCH,
                    _ -> {
                      throw gone;
                    }))
        .isSameAs(gone);

    assertThat(gaps).hasValue(0);
  }

  @Test
  void anEntryThatNoDiskTakesIsAnError() throws IOException {
    trail.add(refusal("before"));
    breakDown(data);
    breakDown(mirror);
    assertThatThrownBy(() -> trail.add(refusal("lost"))).hasMessageContaining("Neither disk");
  }

  @Test
  void aChangeIsListedOnceWithOrWithoutItsAnswer() throws IOException {
    trail.add(TrailEntry.of("root", "here", "cut short").announcing(null));
    TrailEntry finished = TrailEntry.of("root", "here", "finished").announcing(null);
    breakDown(data);
    trail.add(finished);
    mend(data);
    trail.add(finished.answered(200, null));
    assertThat(entries())
        .extracting(entry -> entry.call() + " " + entry.status())
        .containsExactly("finished 200", "cut short null");
  }

  private interface Calls {
    void make() throws IOException;
  }

  /** Restarts, and has another thread make the calls as the repair begins to read. */
  private boolean catchUpWhile(Calls calls) {
    FutureTask<Boolean> once =
        new FutureTask<>(
            () -> {
              calls.make();
              return true;
            });
    TrailCopy slow =
        new TrailCopy(data) {
          @Override
          void read(String day, long bytes, Lines reader) throws IOException {
            Thread.startVirtualThread(once);
            assertThat(once).succeedsWithin(Duration.ofMinutes(1));
            super.read(day, bytes, reader);
          }
        };
    trail = new AuditTrail(slow, new TrailCopy(mirror), gaps::incrementAndGet);
    return trail.catchUp();
  }

  /** One copy fails after each day's first line. */
  private void openWithABadSector(boolean inData) {
    TrailCopy bad =
        new TrailCopy(inData ? data : mirror) {
          @Override
          void read(String day, long bytes, Lines reader) throws IOException {
            super.read(
                day,
                bytes,
                line -> {
                  reader.accept(line);
                  throw new IOException("Input/output error");
                });
          }
        };
    TrailCopy good = new TrailCopy(inData ? mirror : data);
    trail = new AuditTrail(inData ? bad : good, inData ? good : bad, gaps::incrementAndGet);
  }

  private void assertEachCopyHas(String... expected) throws IOException {
    for (Path failing : List.of(data, mirror)) {
      breakDown(failing);
      assertThat(calls()).containsExactlyInAnyOrder(expected);
      mend(failing);
    }
  }

  private void breakDown(Path copy) throws IOException {
    Files.move(copy, away(copy));
    Files.createFile(copy);
  }

  private void mend(Path copy) throws IOException {
    Files.delete(copy);
    Files.move(away(copy), copy);
  }

  private Path away(Path copy) {
    return folder.resolve("away-" + copy.getFileName());
  }

  private static TrailEntry refusal(String call) {
    return TrailEntry.of("ada", "here", call).answered(403, null);
  }

  private List<String> calls() throws IOException {
    return entries().stream()
        .filter(it -> !expectsGap || it.missingSince() == null)
        .map(TrailEntry::call)
        .toList();
  }

  private List<Instant> gapsSince() throws IOException {
    return entries().stream().map(TrailEntry::missingSince).filter(Objects::nonNull).toList();
  }

  private List<TrailEntry> entries() throws IOException {
    List<TrailEntry> entries = new ArrayList<>();
    trail.readSince(Instant.EPOCH, entries::add);
    return entries;
  }
}
