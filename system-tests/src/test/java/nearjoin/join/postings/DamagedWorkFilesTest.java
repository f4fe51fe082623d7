package nearjoin.join.postings;

import static nearjoin.common.disk.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.retry.Backoff;
import nearjoin.faults.Folders;
import nearjoin.join.postings.messages.JoinRoutes;
import nearjoin.join.postings.order.Layout;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Route;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Working files that are not what their node wrote, and failures that no waiting mends. */
@Timeout(120)
class DamagedWorkFilesTest extends OneJoin {
  @Test
  void swappedFoldersOfOfficesWithEqualCountsAreNotUsed() throws Exception {
    start(List.of("a", "b", "c"), 1, Layout.FULL_HASH_BITS);
    for (int deed = 0; deed < 20; deed++) {
      for (String office : List.of("a", "b")) {
        sets.put(office, "deed" + deed, words(office + deed + "x", 0, 20));
      }
    }
    runExactly();
    Path spare = Files.move(rig.work("a"), folder.resolve("spare"));
    Files.move(rig.work("b"), rig.work("a"));
    Files.move(spare, rig.work("b"));
    List.of("a", "b").forEach(rig::restart);
    for (int deed = 0; deed < 20; deed++) {
      sets.put("c", "deed" + deed, words("a" + deed + "x", 0, 20));
    }
    assertThat(runExactly()).hasSize(20);
    assertThat(rig.notes).containsEntry("offices_afresh", "2");
  }

  @ParameterizedTest
  @CsvSource({
    "profiles, 1, false",
    "profiles, 300, false",
    "profiles, 300, true",
    "postings-, 20, false"
  })
  void anIndexDamagedInMidRunIsRecomputed(String name, int flips, boolean restarts)
      throws InterruptedException {
    firstRun();
    AtomicBoolean struck = new AtomicBoolean();
    AtomicBoolean restarted = new AtomicBoolean(!restarts);
    rig.network.intercept(
        (_, to, route) -> {
          if (to.equals("b") && route.equals(JoinRoutes.LEADS) && !struck.getAndSet(true)) {
            flipBits(rig.work("b"), name, flips);
          } else if (to.equals("b")
              && route.equals(JoinRoutes.STATEMENT)
              && !restarted.getAndSet(true)) {
            rig.restart("b");
          }
          return MemoryNetwork.Verdict.DELIVER;
        });
    night();
    assertThat(struck).isTrue();
    assertThat(rig.notes).containsEntry("offices_afresh", "1");
    night();
  }

  /** An index that was built anew in silence would vouch for the damaged one's answers. */
  @Test
  void aDamagedManifestDoesNotHideADamagedIndexAcrossARestart() throws InterruptedException {
    start(OFFICES, 3, Layout.FULL_HASH_BITS);
    sets.randomDay(600, 600);
    AtomicBoolean struck = new AtomicBoolean();
    AtomicBoolean restarted = new AtomicBoolean();
    rig.network.intercept(
        (_, to, route) -> {
          if (to.equals("b") && route.equals(JoinRoutes.LEADS) && !struck.getAndSet(true)) {
            flipBits(rig.work("b"), "profiles", 300);
            flipBits(rig.work("b"), "manifest", 1);
          } else if (to.equals("b")
              && route.equals(JoinRoutes.STATEMENT)
              && !restarted.getAndSet(true)) {
            rig.restart("b");
          }
          return MemoryNetwork.Verdict.DELIVER;
        });
    runExactly();
    assertThat(restarted).isTrue();
  }

  /** An index that is built anew is sound, but the lost one's answers were not. */
  @Test
  void anIndexThatIsDamagedAndThenLostSpoilsNoRun() throws InterruptedException {
    start(OFFICES, 3, Layout.FULL_HASH_BITS);
    sets.randomDay(600, 600);
    AtomicBoolean struck = new AtomicBoolean();
    AtomicBoolean restarted = new AtomicBoolean();
    rig.network.intercept(
        (_, to, route) -> {
          if (to.equals("b") && route.equals(JoinRoutes.LEADS) && !struck.getAndSet(true)) {
            flipBits(rig.work("b"), "profiles", 20);
          } else if (to.equals("b")
              && route.equals(JoinRoutes.STATEMENT)
              && !restarted.getAndSet(true)) {
            Folders.wipe(rig.work("b"));
            rig.restart("b");
          }
          return MemoryNetwork.Verdict.DELIVER;
        });
    runExactly();
    assertThat(restarted).isTrue();
  }

  @Test
  void aFailureThatCannotPassEndsTheRun() throws InterruptedException {
    firstRun();
    AtomicInteger tries = new AtomicInteger();
    rig.tamper(
        "b",
        JoinRoutes.STATEMENT,
        _ -> {
          tries.incrementAndGet();
          throw new NearjoinException(ErrorCode.ORDER_MISMATCH, "It tokenises in another way.");
        });
    assertFails(ErrorCode.ORDER_MISMATCH, "another way", this::night);
    assertThat(tries).hasValue(Backoff.LASTING_TRIES);
  }

  @Test
  void aTaskThatStopsOneOwnerAfterAnotherEndsTheRun() throws InterruptedException {
    start(OFFICES, 3, Layout.FULL_HASH_BITS);
    sets.randomDay(20, 20);
    Route fatal = JoinRoutes.CENSUS;
    rig.network.intercept(
        (owner, to, route) -> {
          if (route.equals(fatal) && owner.equals(to)) {
            rig.restart(owner);
          }
          return route.equals(fatal)
              ? MemoryNetwork.Verdict.LOSE_REQUEST
              : MemoryNetwork.Verdict.DELIVER;
        });
    assertFails(ErrorCode.OVER_LIMIT, "more memory", this::runExactly);
  }

  /** In place, as a failing disk would, so that mappings of the files see it. */
  private static void flipBits(Path work, String name, int flips) {
    Random random = new Random(flips);
    try {
      List<Path> files = Folders.named(work, name);
      assertThat(files).isNotEmpty();
      for (Path file : files) {
        try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
          for (int flip = 0; flip < flips; flip++) {
            long offset = random.nextLong(open.length());
            open.seek(offset);
            int flipped = open.read() ^ (1 << random.nextInt(Byte.SIZE));
            open.seek(offset);
            open.write(flipped);
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
