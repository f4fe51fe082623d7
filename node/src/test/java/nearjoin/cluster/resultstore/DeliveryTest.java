package nearjoin.cluster.resultstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.common.disk.Disk;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.results.ListedPairs;
import nearjoin.results.OfficeRecords;
import nearjoin.results.RecordRef;
import nearjoin.results.RecordTable;
import nearjoin.results.ResultDelta;
import nearjoin.results.query.Result;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A large result's ways to the other voters. At one site it goes as files, and at three coded. */
class DeliveryTest {
  private static final List<String> VOTERS = List.of(LoneVoter.NAME, "second", "third");
  private static final int PAIRS = Delivery.MANY_RECORDS / 2;
  private static final long MUCH_DATA = 1L << 40;

  private interface Hook {
    void beforeSaving(String file) throws IOException;
  }

  @TempDir Path folder;
  private final MemoryNetwork network = new MemoryNetwork(1);

  @ParameterizedTest
  @CsvSource({"1, 1000000000, true", "1, 10000000, false", "2, 1000000000, false"})
  void filesTravelOnlyWithinASiteAndIfTheyAreSmallBesideTheData(
      int sites, long dataBytes, boolean asFiles) throws Exception {
    AtomicBoolean copied = new AtomicBoolean();
    network.intercept(
        (_, _, route) -> {
          copied.compareAndSet(false, route.equals(ResultFiles.PAGES));
          return MemoryNetwork.Verdict.DELIVER;
        });

    assertAllHave(leader(sites, dataBytes, _ -> {}).publish(delta()));
    assertThat(copied.get()).isEqualTo(asFiles);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void votersBeginBeforeTheLeaderHasEnded(int sites) throws Exception {
    AtomicBoolean began = new AtomicBoolean();
    AtomicInteger blobs = new AtomicInteger();
    Hook atTheManifest =
        file -> {
          // A coded update has one part before it.
          if (file.matches("[0-9a-f]+") && blobs.incrementAndGet() == (sites == 1 ? 1 : 2)) {
            for (int tries = 0; tries < 6000 && filesOf("second").isEmpty(); tries++) {
              LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
            }
            began.set(!filesOf("second").isEmpty());
          }
        };

    assertAllHave(leader(sites, MUCH_DATA, atTheManifest).publish(delta()));
    assertThat(began).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 1", "3, 0", "3, 1"})
  void aVoterThatLosesTheFeedStillGetsTheResult(int sites, int answered) throws Exception {
    AtomicInteger asked = new AtomicInteger();
    network.intercept(
        (from, _, route) ->
            from.equals("second")
                    && route.equals(BuildFeeds.NEXT.route())
                    && asked.getAndIncrement() >= answered
                ? MemoryNetwork.Verdict.LOSE_REQUEST
                : MemoryNetwork.Verdict.DELIVER);
    LoneVoter leader = leader(sites, MUCH_DATA, _ -> {});
    network.down("third");

    assertThat(filesOf(leader.publish(delta()))).isEqualTo(filesOf("second"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aTryThatFailsOnTheLeadersDiskLetsItsFollowersGo(int sites) throws Exception {
    AtomicInteger saved = new AtomicInteger();
    LoneVoter leader =
        leader(
            sites,
            MUCH_DATA,
            _ -> {
              if (saved.incrementAndGet() == 3) {
                throw new IOException("No space left on device");
              }
            });

    assertThatThrownBy(() -> leader.publish(delta())).hasMessageContaining("No space");
    assertAllHave(leader.publish(delta()));
  }

  private LoneVoter leader(int sites, long dataBytes, Hook hook) {
    MemoryLog log = LoneVoter.among(VOTERS, sites);
    for (String voter : VOTERS.subList(1, VOTERS.size())) {
      var _ = new LoneVoter(network.join(voter), log, Disk.REAL, folder.resolve(voter));
    }
    Disk disk =
        new Disk() {
          @Override
          public void rename(Path from, Path to) throws IOException {
            hook.beforeSaving(to.getFileName().toString());
            Disk.REAL.rename(from, to);
          }
        };
    LoneVoter leader =
        new LoneVoter(network.join(LoneVoter.NAME), log, disk, folder.resolve(LoneVoter.NAME));
    leader.dataBytes = dataBytes;
    return leader;
  }

  private void assertAllHave(Result result) {
    assertThat(result.summary().pairs()).isEqualTo(PAIRS);
    VOTERS.forEach(voter -> assertThat(filesOf(voter)).isEqualTo(filesOf(result)));
  }

  private Set<String> filesOf(String voter) {
    return new Sweeper(Disk.REAL, folder.resolve(voter, "results")).list();
  }

  private static Set<String> filesOf(Result result) {
    return Stream.concat(
            Stream.of(result.digest()),
            result.segments().manifests().files().stream().map(PagedStore::fileName))
        .collect(Collectors.toSet());
  }

  private static ResultDelta delta() {
    ListedPairs.Builder pairs =
        new ListedPairs.Builder(RecordTable.of(List.of(records("a"), records("b"))));
    for (int pair = 0; pair < PAIRS; pair++) {
      pairs.add(pair, PAIRS + pair, 9, 10);
    }
    return new ResultDelta(true, Set.of(), Map.of(), pairs.build(), List.of());
  }

  private static OfficeRecords records(String office) {
    OfficeRecords.Builder records = new OfficeRecords.Builder(office);
    for (int at = 1; at <= PAIRS; at++) {
      records.add(new RecordRef(office, at, "deed-" + at, ""));
    }
    return records.build();
  }
}
