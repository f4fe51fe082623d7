package nearjoin.cluster.resultstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import nearjoin.common.disk.Failures;
import nearjoin.common.error.ErrorCode;
import nearjoin.config.Timing;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Route;
import org.junit.jupiter.api.Test;

class BlobFetcherTest {
  private static final Route ROUTE = new Route(127, "test");
  private static final byte[] CONTENT = {1, 2, 3};
  private static final BlobFetcher.Source ALL = (_, _, _) -> Optional.of(CONTENT);
  private static final BlobFetcher.Source NONE = (_, _, _) -> Optional.empty();

  private final MemoryNetwork network = new MemoryNetwork(1);
  private final MemoryLog log = LoneVoter.among(List.of("a", "b", "c", LoneVoter.NAME), 1);
  private final BlobFetcher fetcher = start(LoneVoter.NAME, NONE);

  @Test
  void noFileIsAwaitedFromASilentVoterWhileAnotherHasIt() throws Exception {
    List<String> askedOfTheSilent = new CopyOnWriteArrayList<>();
    start(
        "a",
        (digest, _, _) -> {
          askedOfTheSilent.add(digest);
          return Optional.empty();
        });
    start("b", NONE);
    start("c", ALL);
    network.intercept(
        (_, to, _) ->
            to.equals("a") ? MemoryNetwork.Verdict.LOSE_ANSWER : MemoryNetwork.Verdict.DELIVER);

    List<String> files = List.of("one", "two", "three");
    for (String file : files) {
      assertThat(fetcher.fromAnyVoter(file, _ -> true)).contains(CONTENT);
    }

    assertThat(askedOfTheSilent).doesNotContainAnyElementsOf(files);
  }

  @Test
  void aFileIsNotGivenUpWhileAVoterIsAbsent() throws Exception {
    start("a", ALL);
    start("b", NONE);
    start("c", NONE);
    network.down("a");
    Failures.assertFails(
        ErrorCode.NOT_READY, "needs a ", () -> fetcher.fromAnyVoter("one", _ -> true));

    start("a", ALL);

    assertThat(fetcher.fromAnyVoter("one", _ -> true)).contains(CONTENT);
  }

  private BlobFetcher start(String voter, BlobFetcher.Source files) {
    return new BlobFetcher(
        new StoreContext(network.join(voter), log, Timing.DEFAULT), ROUTE, files);
  }
}
