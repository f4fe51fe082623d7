package nearjoin.server.node;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.common.disk.Disk;
import nearjoin.records.store.Change;
import nearjoin.records.store.RecordStore;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The office b goes back to old disks and backups again and again, between runs, compactions,
 * erasures and restores of the voter. A model knows each history by its writes, and so what every
 * loss took. Takes {@code -Drollback.seeds} and {@code -Dfirst.seed}.
 */
@SideBySide
class RollbacksTest {
  private static final int ROUNDS = 4;

  @TempDir Path folder;
  private final List<String> taken = new ArrayList<>();
  private final List<Saved> disks = new ArrayList<>();
  private final List<AcceptedLoss> losses = new ArrayList<>();
  private TestCluster cluster;
  private Operator operator;
  private Random random;
  private @Nullable Saved backup;

  /** A number for each write in b's store, which no other write has. */
  private List<Integer> writes = new ArrayList<>();

  private int lastNumber;

  private record Saved(Path place, int incarnation, List<Integer> writes) {}

  static LongStream seeds() {
    long first = Long.getLong("first.seed", 1);
    return LongStream.range(first, first + Integer.getInteger("rollback.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyLossIsSeenAndNoneIsStatedTooSmall(long seed) {
    random = new Random(new Random(seed).nextLong());
    try (TestCluster started = new TestCluster(folder, 2, 1)) {
      cluster = started.up().awaitBranches();
      operator = new Operator(cluster, folder.resolve("voters.zip"));
      operator.backUp("a");
      copyDisks();
      for (int round = 0; round < ROUNDS; round++) {
        for (int step = 2 + random.nextInt(4); step > 0; step--) {
          write();
          takeStep();
        }
        goBack();
      }
      assertThat(operator.runAtMostTwice("a").facts().losses()).isEqualTo(losses);
    } catch (Exception | AssertionError e) {
      throw new AssertionError("Seed " + seed + " failed at the last of " + taken, e);
    }
  }

  private void takeStep() throws Exception {
    switch (random.nextInt(7)) {
      case 0, 1 -> copyDisks();
      case 2 -> {
        taken.add("back up the records");
        operator.backUpRecords("b");
        backup = new Saved(folder, losses.size(), List.copyOf(writes));
      }
      case 3 -> {
        taken.add("run and compact");
        operator.runAtMostTwice("a");
        var _ = store().retainFrom(store().position());
      }
      case 4 -> {
        taken.add("erase");
        operator.erase("a", "b", write());
        noteWrites();
      }
      case 5 -> {
        taken.add("back up the voter");
        Files.delete(operator.backupFile());
        operator.backUp("a");
      }
      default -> {
        taken.add("restore the voter");
        operator.emptyDataDisks(List.of("a"));
        operator.restore("a");
        cluster.stop("b");
        cluster.up();
      }
    }
  }

  private void goBack() throws Exception {
    write();
    List<Integer> lost = writes;
    Saved saved = backup != null && random.nextBoolean() ? backup : any(disks);
    taken.add("go back to " + saved + " from " + lost);
    cluster.stop("b");
    cluster.wipe("b");
    if (saved.equals(backup)) {
      operator.restoreRecords("b", cluster.parts("b").cluster(), Disk.REAL);
    } else {
      PathUtils.copyDirectory(saved.place(), cluster.folder("b"));
    }
    writes = new ArrayList<>(saved.writes());
    writeWhileCutOff(random.nextBoolean() ? 0 : random.nextInt(lost.size() + 2));

    await("b finds out", () -> cluster.node("b").problem().orElse("").contains("accept the loss"));
    String reason = "Loss " + losses.size();
    AcceptedLoss loss = persistently(() -> cluster.control("a").acceptLoss("b", reason));

    int shared = 0;
    while (shared < writes.size() && writes.get(shared).equals(lost.get(shared))) {
      shared++;
    }
    assertThat(loss.loggedSequence()).isEqualTo(lost.size());
    // Of a disk from before an earlier loss, no more counts than survived that one.
    long survived =
        losses.stream()
            .skip(saved.incarnation())
            .mapToLong(AcceptedLoss::survivingSequence)
            .reduce(shared, Math::min);
    assertThat(loss.survivingSequence()).isEqualTo(survived);
    losses.add(loss);
    // The office keeps the loss for voters who forget it, before its next disks are copied.
    cluster.stop("b");
    cluster.up();
  }

  /** Such writes are saved under the numbers of lost ones, whether or not they are acknowledged. */
  private void writeWhileCutOff(int count) throws Exception {
    taken.add(count + " writes while cut off");
    cluster.isolate("b");
    cluster.start("b");
    for (int left = count; left > 0; left--) {
      store().write(List.of(Change.delete("never written " + lastNumber)));
      noteWrites();
    }
    if (count > 0 && random.nextBoolean()) {
      cluster.stop("b");
      cluster.start("b");
    }
    cluster.network.heal();
  }

  private void copyDisks() throws Exception {
    taken.add("copy the disks");
    cluster.stop("b");
    disks.add(new Saved(cluster.copy("b"), losses.size(), List.copyOf(writes)));
    cluster.up();
  }

  /** Returns the record's id. */
  private String write() throws Exception {
    String id = "id" + random.nextInt(3);
    persistently(
        () -> {
          cluster.write("b", id, lastNumber);
          cluster.node("b").awaitReported();
          return null;
        });
    noteWrites();
    return id;
  }

  private void noteWrites() {
    while (writes.size() < store().position().sequence()) {
      writes.add(++lastNumber);
    }
  }

  private RecordStore store() {
    return cluster.node("b").store();
  }

  private <T> T any(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }
}
