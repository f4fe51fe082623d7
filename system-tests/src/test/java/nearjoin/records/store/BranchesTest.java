package nearjoin.records.store;

import static nearjoin.records.store.StoreFixture.put;
import static nearjoin.records.store.StoreFixture.puts;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import nearjoin.cluster.log.ControlCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BranchesTest {
  @TempDir Path root;

  /** A position, and the text of every write up to it. No text is written twice. */
  private record Seen(BranchPosition position, List<String> writes) {
    int sharedWith(List<String> others) {
      int shared = 0;
      while (shared < Math.min(writes.size(), others.size())
          && writes.get(shared).equals(others.get(shared))) {
        shared++;
      }
      return shared;
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aStoreKnowsItsPastThroughRestoresCompactionsAndErasures(long seed) throws IOException {
    Random random = new Random(seed);
    StoreFixture fixture = StoreFixture.in(root);
    List<Seen> seen = new ArrayList<>();
    List<List<String>> backups = new ArrayList<>();
    Set<Branch> known = new HashSet<>();
    List<String> writes = new ArrayList<>();
    for (int life = 0; life < 8; life++) {
      try (RecordStore store = fixture.open()) {
        store.allowBranches();
        known.addAll(store.branches());
        for (int step = random.nextInt(8); step > 0; step--) {
          String id = "id" + random.nextInt(3);
          String text = life + " " + step;
          store.write(List.of(put(id, text)));
          writes.add(text);
          store.noteWitnessed(writes.size());
          seen.add(new Seen(store.head(), List.copyOf(writes)));
          switch (random.nextInt(6)) {
            case 0, 1 -> store.retainFrom(store.position());
            case 2 -> {
              store.erase(id, store.write(List.of(Change.delete(id))).getFirst().sequence());
              writes.add("deleted " + text);
              store.noteWitnessed(writes.size());
            }
            case 3, 4 -> {
              StoreFixture.backUp(store, root.resolve("backup" + backups.size()));
              backups.add(List.copyOf(writes));
            }
            default -> {}
          }
        }
        for (Seen other : seen) {
          int shared = other.sharedWith(writes);
          List<Branch> some = known.stream().filter(_ -> random.nextBoolean()).toList();
          assertThat(store.holds(other.position())).isEqualTo(shared == other.writes().size());
          assertThat(store.lastSurviving(other.position(), known, List.of(store.position())))
              .isEqualTo(shared);
          assertThat(store.lastSurviving(other.position(), some, List.of())).isIn(0L, 0L + shared);
        }
      }
      if (!backups.isEmpty() && random.nextBoolean()) {
        int backup = random.nextInt(backups.size());
        fixture.restore().from(root.resolve("backup" + backup), Restore.Mode.REPLACE);
        writes = new ArrayList<>(backups.get(backup));
      }
    }
  }

  @Test
  void noBranchIsLoggedUntilThatIsAllowedAndThenEachProcessHasOne() {
    StoreFixture fixture = StoreFixture.in(root);
    try (RecordStore store = fixture.open()) {
      store.write(puts(0, 2, "old"));
      assertThat(store.branches()).isEmpty();
      store.allowBranches();
      assertThat(store.head().branch()).isEqualTo(Branch.NONE);
      store.write(puts(2, 4, "new"));
    }
    fixture.open().close();
    fixture.fill(4, 5, "new");

    try (RecordStore store = fixture.open()) {
      assertThat(store.branches()).extracting(Branch::after).containsExactly(2L, 4L, 5L);
    }
  }

  @Test
  void aStartWithoutAWriteLeavesALaterBackupAbleToContinueTheLog() throws IOException {
    StoreFixture fixture = StoreFixture.in(root);
    Position later;
    try (RecordStore store = fixture.open()) {
      store.allowBranches();
      store.write(puts(0, 2, "first"));
      StoreFixture.backUp(store, root.resolve("old"));
      store.write(puts(2, 4, "second"));
      later = StoreFixture.backUp(store, root.resolve("later")).position();
    }
    fixture.restore().from(root.resolve("old"), Restore.Mode.REPLACE);
    try (RecordStore store = fixture.open()) {
      store.write(puts(0, 2, "first"));
      store.endUnwitnessedBranch();
    }

    assertThat(fixture.restore().from(root.resolve("later"), Restore.Mode.MERGE)).isEqualTo(later);
  }

  @Test
  void writesFromBeforeTheFirstBranchSurviveOnlyAsFarAsAHashShows() {
    try (RecordStore store = StoreFixture.in(root).open()) {
      store.write(puts(0, 2, "kept"));
      Position cutoff = store.position();
      store.write(puts(2, 3, "perhaps another"));
      BranchPosition lost = BranchPosition.of(0, 9, 99, Branch.NONE);
      Position otherThird = new Position(0, 3, 33, 3, 30);

      assertThat(store.lastSurviving(lost, List.of(), List.of())).isZero();
      assertThat(store.lastSurviving(lost, List.of(), List.of(cutoff, otherThird))).isEqualTo(2);
    }
  }

  /** The lost positions are those of the same process, before it went back to write 3. */
  @Test
  void soDoThoseOfAProcessThatWasResumedFromASnapshotOfItsMemory() {
    StoreFixture fixture = StoreFixture.in(root);
    long branch;
    fixture.fill(0, 1, "before");
    try (RecordStore store = fixture.open()) {
      store.allowBranches();
      store.write(puts(1, 3, "witnessed"));
      store.noteWitnessed(3);
      store.write(puts(1, 3, "again"));
      branch = store.head().branch();
      assertThat(store.lastSurviving(BranchPosition.of(0, 5, 55, branch), List.of(), List.of()))
          .isEqualTo(3);
      assertThat(store.lastSurviving(BranchPosition.of(0, 3, 33, branch), List.of(), List.of()))
          .isOne();
      store.endUnwitnessedBranch();
      assertThat(store.retainFrom(store.position())).isTrue();
    }
    fixture.fill(5, 6, "after a restart");

    try (RecordStore store = fixture.open()) {
      assertThat(store.lastSurviving(BranchPosition.of(0, 9, 99, branch), List.of(), List.of()))
          .isEqualTo(3);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"killed", "backed up", "killed, and its notes are lost"})
  void alsoIfItNeverEndedItsBranch(String fate) throws IOException {
    StoreFixture fixture = StoreFixture.in(root);
    BranchPosition lost;
    fixture.fill(0, 1, "before");
    try (RecordStore store = fixture.open()) {
      store.allowBranches();
      store.write(puts(1, 3, "witnessed"));
      store.noteWitnessed(3);
      store.write(puts(1, 3, "again"));
      lost = BranchPosition.of(0, 9, 99, store.head().branch());
      if (fate.equals("backed up")) {
        StoreFixture.backUp(store, root.resolve("backup"));
        store.noteWitnessed(5);
      }
    }
    if (fate.equals("backed up")) {
      fixture.restore().from(root.resolve("backup"), Restore.Mode.REPLACE);
    } else if (fate.endsWith("lost")) {
      for (Path folder : fixture.folders()) {
        Files.deleteIfExists(folder.resolve("witnessed"));
      }
    }

    for (int life = 0; life < 3; life++) {
      try (RecordStore store = fixture.open()) {
        assertThat(store.lastSurviving(lost, List.of(), List.of()))
            .isEqualTo(fate.endsWith("lost") ? 1 : 3);
        store.write(puts(0, life, "life " + life));
      }
    }
  }

  @Test
  void writesAfterASalvageDoNotPassForThoseThatItGaveUp() throws IOException {
    StoreFixture fixture = StoreFixture.in(root);
    BranchPosition lost;
    try (RecordStore store = fixture.open()) {
      store.allowBranches();
      store.write(puts(0, 2, "kept"));
      store.write(List.of(Change.delete("id0")));
      store.noteWitnessed(3);
      store.erase("id0", 3);
      lost = store.head();
    }
    for (Path folder : fixture.folders()) {
      Path log = StoreFixture.logIn(folder);
      StoreFixture.flipByte(log, Files.size(log) - 1);
    }
    fixture.restore().withoutBackup(Restore.Mode.SALVAGE);
    fixture.fill(1, 2, "changed");

    try (RecordStore store = fixture.open()) {
      assertThat(store.retainFrom(store.position())).isTrue();
      assertThat(store.holds(lost)).isFalse();
      assertThat(store.lastSurviving(lost, List.of(), List.of())).isEqualTo(2);
    }
  }

  @Test
  void aCompactedLogThatIsCutBeforeItsHorizonProvesOnlyItsUnbrokenStart() throws IOException {
    StoreFixture fixture = StoreFixture.in(root);
    BranchPosition lost;
    try (RecordStore store = fixture.open()) {
      store.allowBranches();
      store.write(puts(0, 3000, "first"));
      store.write(puts(10, 500, "corrected"));
      store.noteWitnessed(store.position().sequence());
      assertThat(store.retainFrom(store.position())).isTrue();
      lost = store.head();
    }
    for (Path folder : fixture.folders()) {
      Path log = StoreFixture.logIn(folder);
      StoreFixture.flipByte(log, Files.size(log) - 1);
    }
    assertThat(fixture.restore().withoutBackup(Restore.Mode.SALVAGE).sequence()).isGreaterThan(510);

    try (RecordStore store = fixture.open()) {
      assertThat(store.lastSurviving(lost, List.of(), List.of())).isEqualTo(10);
    }
  }

  @Test
  void inJsonAPositionReadsWithOrWithoutItsBranch() {
    Position position = new Position(1, 7, 99, 5, 80);
    BranchPosition bare = new BranchPosition(position, Branch.NONE);
    BranchPosition whole = new BranchPosition(position, -4);

    assertThat(ControlCodec.encode(bare)).isEqualTo(ControlCodec.encode(position));
    assertThat(ControlCodec.decode(ControlCodec.encode(position), BranchPosition.class))
        .isEqualTo(bare);
    assertThat(ControlCodec.decode(ControlCodec.encode(whole), Position.class)).isEqualTo(position);
    assertThat(ControlCodec.decode(ControlCodec.encode(whole), BranchPosition.class))
        .isEqualTo(whole);
  }
}
