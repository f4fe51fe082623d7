package nearjoin.records.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import nearjoin.common.disk.FaultyDisk;
import nearjoin.common.disk.Folders;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Several lives of one store, from one seed. Each life writes and compacts through full disks and
 * failing syncs until the power goes; between lives, one copy may be wiped, rolled back or damaged.
 */
final class StoreSimulation {
  private static final int LIVES = 8;
  private static final int LIVES_WITHOUT_BRANCHES = 2;
  private static final int STEPS_A_LIFE = 10;
  private static final int IDS = 60;

  private final Random random;
  private final Path root;
  private final StoreFixture fixture;
  private final Consumer<FaultyDisk> sabotage;
  private final StoreModel model = new StoreModel();
  private final List<Position> retained = new ArrayList<>(List.of(Positions.START));
  private final List<BranchPosition> acknowledgedHeads = new ArrayList<>();
  private FaultyDisk disk;

  /** A batch that failed, of which a crash may keep any first part. */
  private List<Change> inDoubt = List.of();

  StoreSimulation(long seed, Path root, Consumer<FaultyDisk> sabotage) {
    this.random = new Random(seed);
    this.root = root;
    this.fixture = StoreFixture.in(root);
    this.sabotage = sabotage;
    this.disk = new FaultyDisk(seed);
  }

  void run() throws IOException {
    for (int life = 0; life < LIVES; life++) {
      sabotage.accept(disk);
      disk.crashAfter(random.nextInt(200));
      boolean opened = live(life >= LIVES_WITHOUT_BRANCHES);
      disk = disk.restarted();
      if (opened) {
        spoilOneCopy();
      }
    }
    try (RecordStore store = fixture.open(disk)) {
      checkRecovered(store);
      write(store);
    }
    assertThat(StoreFixture.logIn(fixture.store()))
        .hasSameBinaryContentAs(StoreFixture.logIn(fixture.mirror()));
  }

  /** Returns whether the store opened, and so had two whole copies. */
  private boolean live(boolean branching) {
    boolean opened = false;
    try (RecordStore store = fixture.open(disk)) {
      opened = true;
      if (branching) {
        store.allowBranches();
      }
      checkRecovered(store);
      for (int step = 0; step < STEPS_A_LIFE; step++) {
        step(store);
      }
      disk.crash();
    } catch (NearjoinException e) {
      if (!disk.hasCrashed() || e.code() != ErrorCode.DISK_FAILED) {
        throw e;
      }
    }
    return opened;
  }

  private void checkRecovered(RecordStore store) {
    long acknowledged = model.sequence();
    model.apply(inDoubt);
    inDoubt = List.of();
    assertThat(acknowledgedHeads).allMatch(store::holds);
    assertThat(store.position().sequence()).isBetween(acknowledged, model.sequence());
    model.keepUpTo(store.position().sequence());
    retained.add(store.position());
    model.assertShows(store, store.position(), retained.getFirst(), random);
  }

  private void step(RecordStore store) {
    switch (random.nextInt(8)) {
      case 0 -> underFault(store, () -> write(store));
      case 1 -> underFault(store, () -> compact(store));
      case 2 -> compact(store);
      default -> write(store);
    }
    int cutoff = random.nextInt(retained.size());
    model.assertShows(
        store, retained.get(cutoff), retained.get(random.nextInt(cutoff + 1)), random);
    model.assertGets(store, randomId());
  }

  private void underFault(RecordStore store, Runnable action) {
    if (random.nextBoolean()) {
      disk.limitRoom(randomFolder(), random.nextInt(2000));
    } else {
      disk.failSyncs(random.nextInt(6), 1 + random.nextInt(4));
    }
    try {
      action.run();
    } catch (NearjoinException e) {
      if (disk.hasCrashed() || e.code() != ErrorCode.DISK_FAILED) {
        throw e;
      }
    }
    disk.heal();
    // An empty commit settles the failed one, so only one batch is ever in doubt.
    store.write(List.of());
    inDoubt = List.of();
    assertThat(store.position().sequence()).isEqualTo(model.sequence());
  }

  private void write(RecordStore store) {
    List<Change> batch = new ArrayList<>();
    for (int left = 1 + random.nextInt(30); left > 0; left--) {
      batch.add(random.nextInt(5) == 0 ? Change.delete(randomId()) : randomPut());
    }
    inDoubt = batch;
    List<Receipt> receipts = store.write(batch);
    inDoubt = List.of();
    assertThat(receipts).isEqualTo(model.apply(batch));
    acknowledgedHeads.add(store.head());
    retained.add(store.position());
  }

  private void compact(RecordStore store) {
    retained.subList(0, random.nextInt(retained.size())).clear();
    store.retainFrom(retained.getFirst());
  }

  private void spoilOneCopy() throws IOException {
    Path folder = randomFolder();
    Path old = root.resolve("old-" + folder.getFileName());
    switch (random.nextInt(6)) {
      case 0 -> Folders.delete(folder);
      case 1 -> {
        if (Files.exists(old)) {
          StoreFixture.copy(old, folder);
        }
      }
      case 2 -> {
        // A copy that held a doubtful write, later given up, would rightly be named as diverged.
        if (inDoubt.isEmpty()) {
          StoreFixture.copy(folder, old);
        }
      }
      case 3 -> damageFiles(folder);
      default -> {}
    }
  }

  private void damageFiles(Path folder) throws IOException {
    for (String name : Arrays.stream(folder.toFile().list()).sorted().toList()) {
      Path file = folder.resolve(name);
      if (Files.isRegularFile(file) && Files.size(file) > 0) {
        StoreFixture.flipByte(file, random.nextLong(Files.size(file)));
      }
    }
  }

  private Change randomPut() {
    int variant = random.nextInt(4);
    return StoreFixture.put(randomId(), ("parcelle n°" + variant).repeat(1 + variant * 100));
  }

  private String randomId() {
    return "id" + random.nextInt(IDS);
  }

  private Path randomFolder() {
    return fixture.folders().get(random.nextInt(2));
  }
}
