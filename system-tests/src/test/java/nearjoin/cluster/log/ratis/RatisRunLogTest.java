package nearjoin.cluster.log.ratis;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogSizes;
import nearjoin.cluster.log.LogState;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.concurrent.Replies;
import nearjoin.common.error.NearjoinException;
import nearjoin.faults.Folders;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

@SideBySide
class RatisRunLogTest extends RealVoters {
  private static final List<String> VOTERS = List.of("a", "b", "c");

  @BeforeEach
  void foundThree() throws Exception {
    found(VOTERS);
  }

  @Test
  void anEmptyDiskCatchesUpFromASnapshotThatOutlastsARestart() throws Exception {
    // Enough that the log's start is purged, and that the snapshot travels in several chunks.
    int entries = 2148;
    for (int from = 0; from < entries; from += 100) {
      List<String> keys =
          IntStream.range(from, Math.min(entries, from + 100)).mapToObj(i -> "key" + i).toList();
      persistently(() -> putAll(keys));
    }
    stop("c");
    start("c", "empty");
    assertThat(verdictsAt("c")).hasSize(entries);
    assertThat(files("empty"))
        .filteredOn(file -> file.getFileName().toString().startsWith("snapshot"))
        .anyMatch(file -> file.toFile().length() > 2 * RatisSettings.MAX_ENTRY_BYTES);
    assertThat(files("empty"))
        .noneMatch(file -> file.getFileName().toString().matches("log_(inprogress_)?0.*"));

    stopAll();
    List.of("a", "b").forEach(voter -> start(voter, voter));
    start("c", "empty");
    assertThat(verdictsAt("c")).hasSize(entries);
  }

  @Test
  void readsDoNotRenewALargeSnapshotButDroppingEntriesDoes() throws Exception {
    int usualGap = LogSizes.DEFAULT.entriesBetweenSnapshots();
    for (int from = 0; from < 800; from += 100) {
      List<String> keys = IntStream.range(from, from + 100).mapToObj(i -> "key" + i).toList();
      persistently(() -> putAll(keys));
    }
    List<Path> first = snapshotsAfterDropping();

    for (int read = 0; read < usualGap + 20; read++) {
      verdictsAt("c");
    }

    assertThat(files("c")).filteredOn(SnapshotFile::isSnapshot).isSubsetOf(first);
    assertThat(snapshotsAfterDropping()).isNotEmpty().doesNotContainAnyElementsOf(first);
  }

  private List<Path> snapshotsAfterDropping() throws Exception {
    verdictsAt("c");
    return persistently(
        () -> {
          logs.get("c").dropEntriesUpTo(logs.get("c").applied());
          return files("c").stream().filter(SnapshotFile::isSnapshot).toList();
        });
  }

  @Test
  void aSnapshotThatNeverArrivedWholeGoesWithTheOldEntries() throws Exception {
    verdictsAt("c");
    Path votes = Folders.named(folder.resolve("c"), "raft-meta").getFirst();
    Path failedTry = Files.createDirectories(votes.getParent().resolveSibling("tmp/snapshot-1f"));
    Path half = Files.writeString(failedTry.resolve("snapshot.1_2"), "Mrs Saltwicket");

    snapshotsAfterDropping();

    assertThat(half).doesNotExist();
  }

  @Test
  void aDamagedLogIsMadeGoodByTheOthers() throws Exception {
    persistently(() -> putAll(List.of("one", "two", "three")));
    verdictsAt("c");
    stop("c");
    Path open =
        files("c").stream()
            .filter(file -> file.getFileName().toString().startsWith("log_inprogress"))
            .findAny()
            .orElseThrow();
    try (RandomAccessFile file = new RandomAccessFile(open.toFile(), "rw")) {
      file.seek(file.length() / 2);
      file.writeLong(-1);
    }
    start("c", "c");
    assertThat(verdictsAt("c")).containsOnlyKeys("one", "two", "three");
  }

  @Test
  void aVoterThatWasRemovedAcrossAnElectionCanBeAddedAgain() throws Exception {
    String leader = settledLeader();
    List<String> others = othersThan(leader);
    String removed = others.getLast();
    stop(removed);
    network.partition(List.of(leader), others);
    assertThatThrownBy(() -> logs.get(leader).setVoters(Set.of(leader, others.getFirst())))
        .isInstanceOf(NearjoinException.class);
    network.heal();
    verdictsAt(leader);
    assertThat(logs.get(leader).voters()).doesNotContain(removed);
    start(removed, removed);

    addAgain(removed);
  }

  /** The leader remembers how far this voter once got, and must search below that. */
  @Test
  void anOldDiskWhoseLastEntriesWereSinceReplacedCatchesUp() throws Exception {
    String deposed = settledLeader();
    List<String> others = othersThan(deposed);
    network.partition(List.of(deposed), others);
    Replies<String> uncommitted = Parallel.askEach(VOTERS, key -> appendAt(deposed, key));
    assertThat(uncommitted.answers()).isEmpty();
    // Until the others have a leader of their own, the old one may yet win, and commit its entries.
    assertThat(verdictsAt(others.getFirst())).isEmpty();
    stop(deposed);
    Folders.replace(folder.resolve("old"), folder.resolve(deposed));
    network.heal();
    start(deposed, deposed);
    for (int i = 0; i < 10; i++) {
      verdictsAt(deposed);
    }

    stop(deposed);
    start(deposed, "old");
    assertThat(verdictsAt(deposed)).isEmpty();
  }

  /** It stood for election as it was removed. Ratis heeds no term of a voter that is joining. */
  @Test
  void aFormerVoterWhoseTermIsAboveTheLeadersCanBeAddedAgain() throws Exception {
    String removed = othersThan(settledLeader()).getFirst();
    stop(removed);
    persistently(() -> askLeaderToSet(othersThan(removed)));
    Path meta =
        files(removed).stream().filter(file -> file.endsWith("raft-meta")).findAny().orElseThrow();
    Files.writeString(
        meta,
        Pattern.compile("term=([0-9]+)")
            .matcher(Files.readString(meta))
            .replaceAll(term -> "term=" + (Long.parseLong(term.group(1)) + 1000)));
    start(removed, removed);

    addAgain(removed);
  }

  @Test
  void anIdleLogFallsAlmostSilentAndKeepsItsLeader() throws Exception {
    awaitLull();
    List<String> leaders = leaders();
    long applied = logs.get("a").applied();
    Thread.sleep(TestCluster.TIMING.lull().multipliedBy(2));
    assertThat(leaders()).hasSize(1).isEqualTo(leaders);
    assertThat(logs.get("a").applied()).isEqualTo(applied);
  }

  @Test
  void aFollowerThatNamesItsLeaderDoesNotEndTheLull() throws Exception {
    awaitLull();
    String leader = leaders().getFirst();
    long applied = logs.get(leader).applied();
    long end = System.nanoTime() + TestCluster.TIMING.lull().multipliedBy(2).toNanos();
    while (end - System.nanoTime() > 0) {
      othersThan(leader).forEach(it -> assertThat(logs.get(it).requireLeader()).isEqualTo(leader));
      Thread.sleep(TestCluster.TIMING.pause());
    }
    assertThat(leaders()).containsExactly(leader);
    assertThat(logs.get(leader).applied()).isEqualTo(applied);
  }

  @Test
  void aLeaderThatDiesInALullIsReplacedUnasked() throws Exception {
    awaitLull();
    String dead = leaders().getFirst();
    stop(dead);
    await("another leads", () -> !leaders().isEmpty());
    start(dead, dead);
    assertThat(verdictsAt(dead)).isEmpty();
  }

  @Test
  void aLeaderThatIsCutOffInALullConfirmsNoRead() throws Exception {
    awaitLull();
    String leader = leaders().getFirst();
    network.partition(List.of(leader), othersThan(leader));
    assertThatThrownBy(() -> logs.get(leader).readConfirmed(LogState::verdicts))
        .isInstanceOf(NearjoinException.class);
  }

  /** Without a lull, no voter would bear this silence. */
  private void awaitLull() throws Exception {
    Duration silence = TestCluster.TIMING.election().multipliedBy(3);
    await(
        "no heartbeat is sent",
        () -> {
          long before = network.bytesMoved();
          LockSupport.parkNanos(silence.toNanos());
          return network.bytesMoved() == before && leaders().size() == 1;
        });
  }

  private void addAgain(String removed) throws Exception {
    persistently(
        () -> {
          // Ratis shuts a removed voter down, and its node would start it again.
          if (!logs.get(removed).alive()) {
            stop(removed);
            start(removed, removed);
          }
          return askLeaderToSet(VOTERS);
        });
    verdictsAt(removed);
    assertThat(logs.get(removed).voters()).containsExactlyInAnyOrderElementsOf(VOTERS);
  }

  private List<String> askLeaderToSet(List<String> voters) throws Exception {
    logs.get(awaitLeader()).setVoters(Set.copyOf(voters));
    return voters;
  }

  private String appendAt(String voter, String key) throws InterruptedException {
    logs.get(voter).append(new Entry.PutVerdict(key, key));
    return key;
  }

  private Object putAll(List<String> keys) throws InterruptedException {
    Replies<String> outcome =
        Parallel.askEach(
            keys,
            key -> {
              logs.get("a").submit(new Entry.PutVerdict(key, incompressible(key)));
              return key;
            });
    for (RuntimeException failure : outcome.failures().values()) {
      throw failure;
    }
    return outcome;
  }

  private static String incompressible(String seed) {
    byte[] bytes = new byte[2000];
    new Random(seed.hashCode()).nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }
}
