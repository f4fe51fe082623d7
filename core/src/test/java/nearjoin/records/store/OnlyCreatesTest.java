package nearjoin.records.store;

import static nearjoin.records.store.StoreFixture.put;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the store takes from a writer that must show a fencing token, and shows none. */
class OnlyCreatesTest {
  private static final WriteGuard NO_TOKEN = guard(OptionalLong.empty(), Long.MAX_VALUE);

  @TempDir Path root;

  @Test
  void itStopsBeforeAChangeThatReplacesDeletesOrRevives() {
    try (RecordStore store = StoreFixture.in(root).open()) {
      store.write(List.of(put("live", "x"), put("gone", "x"), delete("gone"), delete("never")));
      long writes = 5;
      for (Change late :
          List.of(put("live", "y"), delete("live"), put("gone", "x"), put("never", "x"))) {
        List<Change> changes =
            List.of(put("new", "x"), put("live", "x"), delete("gone"), late, put("after", "x"));
        assertThat(store.write(changes, NO_TOKEN)).hasSize(3);
        assertThat(store.position().sequence()).isEqualTo(++writes);
      }
      assertThat(store.write(List.of(put("a", "1"), put("a", "2")), NO_TOKEN)).hasSize(1);
      assertThat(store.write(List.of(delete("b"), put("b", "2")), NO_TOKEN)).hasSize(1);
    }
  }

  @Test
  void aDeletionHoldsThroughAnErasureAndARestart() {
    StoreFixture office = StoreFixture.in(root);
    try (RecordStore store = office.open()) {
      store.write(List.of(put("erased", "x"), delete("erased"), delete("never")));
      assertThat(store.erase("erased", 2)).isEqualTo(1);
    }
    try (RecordStore store = office.open()) {
      assertThat(store.write(List.of(put("erased", "x")), NO_TOKEN)).isEmpty();
      assertThat(store.write(List.of(put("never", "x")), NO_TOKEN)).isEmpty();
    }
  }

  @Test
  void aDeletionHoldsThroughCompactionsAndRestarts() {
    StoreFixture office = StoreFixture.in(root);
    try (RecordStore store = office.open()) {
      store.write(List.of(put("gone", "x"), put("erased", "x"), delete("gone"), put("live", "x")));
      store.write(List.of(delete("never"), delete("erased")));
      assertThat(store.erase("erased", 6)).isEqualTo(1);
    }
    for (String round : List.of("1", "2", "3")) {
      try (RecordStore store = office.open()) {
        for (String id : List.of("gone", "never", "erased")) {
          assertThat(store.write(List.of(put(id, "x")), NO_TOKEN)).as(id).isEmpty();
        }
        store.write(List.of(put("live", round)));
        assertThat(store.retainFrom(store.position())).isTrue();
        assertThat(store.write(List.of(put(round, "x")), NO_TOKEN)).hasSize(1);
        assertThat(store.retainFrom(store.position())).as("tombstones alone").isFalse();
      }
    }
  }

  @Test
  void onceADeletionIsForgottenEachCreateTakesAToken() {
    try (RecordStore store = StoreFixture.in(root).open()) {
      store.write(
          IntStream.rangeClosed(0, Tombstone.KEPT).mapToObj(id -> delete("" + id)).toList());
      assertThat(store.retainFrom(store.position())).isTrue();
    }
    try (RecordStore store = StoreFixture.in(root).open()) {
      assertThat(store.write(List.of(put("0", "x")), NO_TOKEN)).isEmpty();
      WriteGuard withToken = guard(OptionalLong.of(store.fencingToken()), Long.MAX_VALUE);
      assertThat(store.write(List.of(put("0", "x")), withToken)).hasSize(1);
    }
  }

  @Test
  void aRepeatedDeletionStopsAWriteThatLookedBeforeIt() {
    try (RecordStore store = StoreFixture.in(root).open()) {
      store.write(List.of(put("gone", "x"), delete("gone")));
      store.write(List.of(delete("gone")));
      WriteGuard looked = guard(OptionalLong.of(store.fencingToken()), 2);
      assertThat(store.write(List.of(put("gone", "x")), looked))
          .singleElement()
          .matches(Receipt::left);
    }
  }

  @Test
  void theRetryOfAConditionalDeletionIsNotLogged() {
    try (RecordStore store = StoreFixture.in(root).open()) {
      store.write(List.of(put("gone", "x"), delete("gone")));
      store.write(List.of(delete("gone")), guard(OptionalLong.empty(), 1));
      assertThat(store.position().sequence()).isEqualTo(2);
    }
  }

  @Test
  void theErasureOfADeletedRecordStopsAWriteThatLookedBeforeIt() {
    try (RecordStore store = StoreFixture.in(root).open()) {
      store.write(List.of(put("gone", "x"), delete("gone")));
      store.erase("gone", store.write(List.of(Change.deleteOnce("gone"))).getFirst().sequence());
      store.write(List.of(put("gone", "x")), guard(OptionalLong.of(store.fencingToken()), 2));
      assertThat(store.get("gone")).isEmpty();
    }
  }

  @Test
  void aWriteOfTheSameTextStopsADeletionThatLookedBeforeIt() {
    try (RecordStore store = StoreFixture.in(root).open()) {
      store.write(List.of(put("a", "x")));
      store.write(List.of(put("a", "x")));
      store.write(List.of(delete("a")), guard(OptionalLong.of(store.fencingToken()), 1));
      assertThat(store.get("a")).isPresent();
    }
  }

  @Test
  void aRepeatedStepOfOneErasureIsLoggedOnce() {
    try (RecordStore store = StoreFixture.in(root).open()) {
      store.write(List.of(put("gone", "x"), Change.deleteOnce("gone")));
      assertThat(store.retainFrom(store.position())).isTrue();
      store.write(List.of(Change.deleteOnce("gone")));
      assertThat(store.position().sequence()).isEqualTo(2);
    }
  }

  @Test
  void theDeletionOfAnAbsentIdLeavesNoIdToEraseAndNoVersion() {
    try (RecordStore store = StoreFixture.in(root).open()) {
      store.write(List.of(put("a", "x")));
      Position base = store.position();
      store.write(List.of(delete("never")));

      List<String> deleted = new ArrayList<>();
      assertThat(store.deletedAfter(0, deleted::add)).isTrue();
      assertThat(deleted).isEmpty();
      assertThat(Tombstone.of(2, "never").id()).isEmpty();
      assertThat(store.deadVersionsOf("never")).isZero();
      assertThat(store.at(store.position()).diedAfter(base.sequence())).isEmpty();
      assertThat(store.position().records()).isEqualTo(1);
    }
  }

  @Test
  void aChangeThatWasStoppedOvertakesNoToken() {
    try (RecordStore store = StoreFixture.in(root).open()) {
      store.write(List.of(put("a", "old")));
      WriteGuard waiting = guard(OptionalLong.of(store.fencingToken()), Long.MAX_VALUE);
      assertThat(store.write(List.of(put("a", "stopped")), NO_TOKEN)).isEmpty();
      assertThat(store.write(List.of(put("a", "new")), waiting))
          .containsExactly(new Receipt(2, true));
    }
  }

  @Test
  void aChangeThatIsLeftOutNeedsNoToken() {
    try (RecordStore store = StoreFixture.in(root).open()) {
      store.write(List.of(put("a", "x"), delete("never")));
      List<Change> changes = List.of(put("a", "y"), put("never", "y"));
      assertThat(store.write(changes, guard(OptionalLong.empty(), 0)))
          .hasSize(2)
          .allMatch(Receipt::left);
    }
  }

  private static Change delete(String id) {
    return Change.delete(id);
  }

  private static WriteGuard guard(OptionalLong token, long after) {
    return new WriteGuard(
        token,
        token.isEmpty(),
        Optional.empty(),
        () -> false,
        after,
        after == Long.MAX_VALUE ? Long.MAX_VALUE : 0,
        WriteGuard.NO_SOURCE,
        _ -> false);
  }
}
