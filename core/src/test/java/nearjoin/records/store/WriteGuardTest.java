package nearjoin.records.store;

import static nearjoin.records.store.StoreFixture.put;
import static nearjoin.records.store.StoreFixture.puts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WriteGuardTest {
  @TempDir Path root;

  @Test
  void anOlderTokenUndoesNoLaterWriteEvenOneThatChangedNothing() {
    List<Change> laterWrites =
        List.of(put("a", "new"), put("a", "old"), Change.delete("a"), Change.delete("absent"));
    try (RecordStore store = StoreFixture.in(root).open()) {
      for (Change later : laterWrites) {
        store.write(List.of(put("a", "old")));
        long token = store.fencingToken();
        store.write(List.of(later));
        Position acknowledged = store.position();

        List<Change> late = List.of(put("other", "late"), put(later.id(), "late"));
        assertThatThrownBy(() -> store.write(late, under(token))).hasMessageContaining("later");
        assertThat(store.position()).isEqualTo(acknowledged);
      }
    }
  }

  @Test
  void aTokenOutlivesWritesOfOtherRecordsAndWritesUnderOlderTokens() {
    try (RecordStore store = StoreFixture.in(root).open()) {
      long older = store.fencingToken();
      long token = store.fencingToken();
      store.write(List.of(put("a", "first")), under(older));
      store.write(List.of(put("b", "other")));
      assertThat(store.write(List.of(put("a", "second")), under(token)))
          .containsExactly(new Receipt(3, true));
    }
  }

  @Test
  void aTokenLapsesWithTheMemoryOfWhatCameAfterIt() {
    Fence fence = new Fence();
    long token = fence.issue();
    fence.note(OptionalLong.empty(), List.of(put("a", "later")));
    fence.note(OptionalLong.empty(), puts(0, Fence.MAX_REMEMBERED_IDS, "many"));
    assertThat(fence.admits(OptionalLong.of(token), List.of(put("a", "late")))).isFalse();
    assertThat(new Fence().admits(OptionalLong.of(token), List.of(put("a", "late")))).isFalse();
  }

  @Test
  void anOldWriteWithoutATokenIsRefusedOnceWhatCameAfterItIsForgotten() {
    ArrivalOrder order = new ArrivalOrder();
    long longAgo = System.nanoTime() - 2 * ArrivalOrder.SUSPECT_AGE.toNanos();
    List<Change> late = List.of(put("a", "late"));
    order.note(longAgo + 1, List.of(put("b", "other")));
    assertThat(order.isOvertaken(new Arrival(longAgo, longAgo, Arrival.Part.WHOLE), late))
        .isFalse();

    order.note(longAgo + 1, List.of(put("a", "later")));
    order.note(longAgo + 2, puts(0, 3 * ArrivalOrder.REMEMBERED_IDS, "many"));
    assertThat(order.isOvertaken(new Arrival(longAgo, longAgo, Arrival.Part.WHOLE), late)).isTrue();
    assertThat(order.isOvertaken(new Arrival(longAgo + 3, longAgo + 3, Arrival.Part.WHOLE), late))
        .isFalse();
  }

  @Test
  void aLongWritesOwnLinesDoNotPushOutTheLaterWritesThatItWouldUndo() {
    ArrivalOrder order = new ArrivalOrder();
    long head = System.nanoTime();
    OptionalLong stall = OptionalLong.of(head + 1);
    order.note(head + 2, List.of(put("a", "corrected")));
    order.note(head, puts(0, 6 * ArrivalOrder.REMEMBERED_IDS, "its own"));

    Arrival fixed = new Arrival(head, head, Arrival.Part.OF_FIXED_BODY, stall);
    Arrival stream = new Arrival(head, head, Arrival.Part.OF_STREAM, stall);
    assertThat(order.isOutdated(fixed, put("a", "late"))).isTrue();
    assertThat(order.isOvertaken(fixed, List.of(put("a", "late")))).isFalse();
    assertThat(order.isOvertaken(stream, List.of(put("a", "late")))).isTrue();
    assertThat(order.isOvertaken(stream, List.of(put("b", "late")))).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"OF_FIXED_BODY", "OF_STREAM"})
  void aLongWriteIsRefusedOnceWritesSinceItsStallAreForgotten(Arrival.Part part) {
    ArrivalOrder order = new ArrivalOrder();
    long head = System.nanoTime();
    order.note(head + 2, List.of(put("a", "corrected")));
    order.note(head + 3, puts(0, 3 * ArrivalOrder.REMEMBERED_IDS, "a load"));

    Arrival steady = new Arrival(head, head, part);
    List<Change> late = List.of(put("a", "late"));
    assertThat(order.isOvertaken(steady.stalledAt(OptionalLong.of(head + 1)), late)).isTrue();
    assertThat(order.isOvertaken(steady, late)).isFalse();
  }

  @Test
  void aPastSequenceNumberCoversEveryWriteFromBeforeItsTime() {
    long step = RecentSequences.STEP.toNanos();
    RecentSequences past = new RecentSequences();
    past.beforeCommit(10 * step, 0);
    past.beforeCommit(10 * step + 2, 1);
    past.beforeCommit(20 * step, 2);

    assertThat(past.at(0)).hasValue(0);
    assertThat(past.at(10 * step + 1)).hasValue(2);
    assertThat(past.at(20 * step + 1)).isEmpty();
  }

  @Test
  void aVersionKeepsItsSourceThroughClaimsErasureCompactionAndRestart() {
    StoreFixture office = StoreFixture.in(root);
    try (RecordStore store = office.open()) {
      store.write(List.of(put("by hand", "x"), put("claimed", "x"), put("taken over", "x")));
      store.write(List.of(put("claimed", "x"), put("taken over", "x"), put("gone", "x")), of(-11));
      store.write(List.of(put("written", "x"), put("corrected", "x")), of(-13));
      store.write(List.of(put("corrected", "y"), Change.delete("gone")));
      Position horizon = store.position();
      assertThat(store.write(List.of(put("taken over", "x")), of(-13)))
          .containsExactly(new Receipt(3, false));
      assertThat(store.erase("gone", horizon.sequence())).isEqualTo(1);
      assertThat(store.retainFrom(horizon)).isTrue();
    }
    try (RecordStore store = office.open()) {
      assertThat(StoreFixture.scan(store.at(store.position())))
          .extracting(version -> version.id() + " " + store.sourceOf(version.sequence()))
          .containsExactly(
              "by hand 0", "claimed -11", "taken over -13", "written -13", "corrected 0");
    }
  }

  @Test
  void anIdKeepsItsOwnerThroughEditsByHandUntilItIsDeleted() {
    StoreFixture office = StoreFixture.in(root);
    try (RecordStore store = office.open()) {
      store.write(List.of(put("early", "x"), put("late", "x"), put("anew", "x")), of(-11));
      store.write(List.of(put("early", "y"), put("early", "z"), Change.delete("anew")));
      store.write(List.of(put("anew", "x")));
      Position horizon = store.position();
      store.write(List.of(put("late", "x")));
      assertThat(store.retainFrom(horizon)).isTrue();
    }
    try (RecordStore store = office.open()) {
      List<Version> live = StoreFixture.scan(store.at(store.position()));
      assertThat(live)
          .extracting(version -> version.id() + " " + store.ownerOf(version.sequence()))
          .containsExactly("early -11", "anew 0", "late -11");
      assertThat(live).allMatch(it -> store.sourceOf(it.sequence()) == WriteGuard.NO_SOURCE);
      assertThat(store.recordsBySource()).doesNotContainKey(-11L);
    }
  }

  @Test
  void aSourceNeitherReplacesNorDeletesNorClaimsAnothersVersion() {
    try (RecordStore store = StoreFixture.in(root).open()) {
      store.write(List.of(put("a", "x")), of(-11));
      var guard = new WriteGuard(OptionalLong.empty(), () -> false, 1, -13, Set.of(-11L));
      assertThat(store.write(List.of(put("a", "x"), put("a", "y"), Change.delete("a")), guard))
          .containsOnly(new Receipt(1, false, true));
    }
  }

  @Test
  void aDeletionIsANewerWriteAlsoWithinOneCommit() {
    try (RecordStore store = StoreFixture.in(root).open()) {
      store.write(List.of(put("before", "x"), put("since", "x"), put("now", "x")));
      long seen = store.write(List.of(Change.delete("before"))).getFirst().sequence();
      store.write(List.of(Change.delete("since")));
      var guard =
          new WriteGuard(OptionalLong.empty(), () -> false, seen, WriteGuard.NO_SOURCE, Set.of());
      List<Change> changes =
          List.of(put("before", "y"), put("since", "y"), Change.delete("now"), put("now", "y"));
      assertThat(store.write(changes, guard))
          .extracting(Receipt::left)
          .containsExactly(false, true, false, true);
    }
  }

  @Test
  void aDeletionSparesItsRecordAndLeavesOthersInDoubtThroughCompactionsErasureAndRestart() {
    StoreFixture office = StoreFixture.in(root);
    var guard =
        new WriteGuard(OptionalLong.empty(), () -> false, 2, WriteGuard.NO_SOURCE, Set.of());
    List<Change> revival = List.of(put("gone", "y"), put("unknown", "y"));
    try (RecordStore store = office.open()) {
      store.write(List.of(put("kept", "x"), put("gone", "x"), Change.delete("gone")));
      assertThat(store.erase("gone", 3)).isEqualTo(1);
      for (String text : List.of("y", "z")) {
        store.write(List.of(put("kept", text)));
        assertThat(store.retainFrom(store.position())).isTrue();
        assertThat(store.write(revival, guard))
            .allMatch(Receipt::left)
            .extracting(Receipt::inDoubt)
            .containsExactly(false, true);
      }
    }
    try (RecordStore store = office.open()) {
      assertThat(store.write(revival, guard))
          .allMatch(Receipt::left)
          .extracting(Receipt::inDoubt)
          .containsExactly(false, true);
      assertThat(store.get("gone")).isEmpty();
    }
  }

  private static WriteGuard under(long token) {
    return new WriteGuard(
        OptionalLong.of(token), () -> false, Long.MAX_VALUE, WriteGuard.NO_SOURCE, Set.of());
  }

  private static WriteGuard of(long source) {
    return new WriteGuard(OptionalLong.empty(), () -> false, Long.MAX_VALUE, source, Set.of());
  }
}
