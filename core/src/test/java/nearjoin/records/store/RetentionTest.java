package nearjoin.records.store;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.records.store.StoreFixture.logIn;
import static nearjoin.records.store.StoreFixture.puts;
import static nearjoin.records.store.StoreFixture.scan;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import nearjoin.common.disk.FaultyDisk;
import nearjoin.common.error.ErrorCode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetentionTest {
  private static final int RECORDS = 2000;
  @TempDir Path root;
  private StoreFixture fixture;
  private Position first;

  @BeforeEach
  void writeTheFirstDay() {
    fixture = StoreFixture.in(root);
    first = fixture.fill(0, RECORDS, "day 0");
  }

  @Test
  void diskUseLevelsOff() throws IOException {
    long firstSize = Files.size(logIn(fixture.store()));
    try (RecordStore store = fixture.open()) {
      for (int day = 1; day <= 60; day++) {
        Position yesterday = store.position();
        int from = day % 10 * RECORDS / 10;
        store.write(puts(from, from + RECORDS / 10, "day " + day));
        store.retainFrom(yesterday);
        assertThat(Files.size(logIn(fixture.store()))).isLessThan(2 * firstSize);
      }
    }
  }

  @Test
  void soItDoesIfTheSameRecordsAreSentEveryDay() throws IOException {
    long firstSize = Files.size(logIn(fixture.store()));
    long lastTouch = 0;
    for (int day = 1; day <= 20; day++) {
      try (RecordStore store = fixture.open()) {
        assertThat(store.lastTouch()).isEqualTo(lastTouch);
        store.write(puts(0, RECORDS, day < 10 ? "day 0" : "day 10"));
        lastTouch = store.lastTouch();
        store.retainFrom(store.position());
        assertThat(Files.size(logIn(fixture.store()))).isLessThan(2 * firstSize);
        assertThat(scan(store.at(store.position()))).hasSize(RECORDS);
      }
    }
  }

  @Test
  void aFewDeadVersionsAreNotWorthARewrite() {
    try (RecordStore store = fixture.open()) {
      store.write(puts(0, RECORDS / 20, "day 1"));
      assertThat(store.retainFrom(store.position())).isFalse();
    }
  }

  @Test
  void aScanUnderWayFinishesAndALaterOneIsRefused() {
    try (RecordStore store = fixture.open()) {
      store.write(puts(0, RECORDS, "day 1"));
      Snapshot old = store.at(first);
      List<Version> seen = new ArrayList<>();
      old.scanAfter(
          0,
          sequence -> true,
          version -> {
            assertThat(store.retainFrom(store.position())).isEqualTo(seen.isEmpty());
            seen.add(version);
          });
      assertThat(seen).hasSize(RECORDS).allMatch(version -> version.sequence() <= RECORDS);
      assertThat(store.version(1)).isEmpty();
      assertFails(ErrorCode.STATE_LOST, "retention", () -> scan(old));
      assertFails(ErrorCode.STATE_LOST, "retention", () -> store.at(first));
      Snapshot latest = store.at(store.position());
      assertFails(ErrorCode.STATE_LOST, "retention", () -> latest.diedAfter(RECORDS));
    }
  }

  @Test
  void writesDuringCompactionsAreKept() {
    Position end;
    try (RecordStore store = fixture.open()) {
      CompletableFuture<?> writes =
          CompletableFuture.runAsync(
              () -> puts(RECORDS, RECORDS + 500, "new").forEach(put -> store.write(List.of(put))));
      for (int round = 1; round == 1 || !writes.isDone(); round++) {
        store.write(puts(0, RECORDS, "round " + round));
        assertThat(store.retainFrom(store.position())).isTrue();
      }
      writes.join();
      end = store.position();
    }
    try (RecordStore store = fixture.open()) {
      assertThat(scan(store.at(end))).hasSize(RECORDS + 500);
    }
  }

  @Test
  void aCompactionWithoutRoomGivesItsSpaceBack() {
    FaultyDisk disk = new FaultyDisk(1);
    try (RecordStore store = fixture.open(disk)) {
      store.write(puts(0, RECORDS, "day 1"));
      disk.limitRoom(fixture.store(), 5000);
      assertFails(ErrorCode.DISK_FAILED, "No space", () -> store.retainFrom(store.position()));
      store.write(puts(0, 100, "day 2"));
      assertThat(scan(store.at(first))).hasSize(RECORDS);
    }
  }
}
