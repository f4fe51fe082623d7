package nearjoin.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import nearjoin.cluster.webhook.Receiver;
import nearjoin.common.error.NearjoinException;

/** Users of entities, links, the feed, search, the webhook and {@code load}. */
public final class FeatureUsers {
  private static final int LONGEST_REST = 8;

  private final Clients clients;
  private final History history;
  private final List<FeatureUser> users;
  private List<CompletableFuture<FeatureUser>> work = List.of();
  private volatile boolean finished;

  public FeatureUsers(
      Clients clients, History history, Api api, LoadService loads, Receiver receiver, long seed) {
    this.clients = clients;
    this.history = history;
    Random seeds = new Random(seed);
    Links links = new Links();
    users =
        List.of(
            new Linker(clients, history, api, links, new Random(seeds.nextLong())),
            new FeedFollower(clients, history, api, links),
            new Searcher(clients, history, api, new Random(seeds.nextLong())),
            new WebhookListener(clients, api, receiver),
            new FileLoader(clients, history, api, loads, new Random(seeds.nextLong())));
  }

  /** They work until {@link #finish}, or until the clients are closed. */
  public void begin() throws InterruptedException {
    for (FeatureUser user : users) {
      user.begin();
    }
    work = users.stream().map(user -> clients.start(() -> keepUsing(user))).toList();
  }

  public void evening() throws InterruptedException {
    for (FeatureUser user : users) {
      user.evening();
    }
  }

  public void morning() throws InterruptedException {
    for (FeatureUser user : users) {
      user.morning();
    }
  }

  /** Call it after a run that met no fault. Returns the broken promises. */
  public List<Violation> finish() throws InterruptedException {
    finished = true;
    work.forEach(CompletableFuture::join);
    for (FeatureUser user : users) {
      user.finish();
    }
    RightRuns runs = new RightRuns(history);
    Map<Violation.Kind, Integer> shown = new HashMap<>();
    return users.stream()
        .flatMap(user -> user.check(runs).stream())
        .distinct()
        .filter(it -> shown.merge(it.kind(), 1, Integer::sum) <= Checker.EXAMPLES)
        .toList();
  }

  public Map<String, Integer> counts() {
    Map<String, Integer> all = new TreeMap<>();
    users.forEach(user -> all.putAll(user.counts()));
    return all;
  }

  private FeatureUser keepUsing(FeatureUser user) throws InterruptedException {
    while (!finished) {
      try {
        user.use();
      } catch (NearjoinException refused) {
        // A node may always refuse. Only what it does say is judged.
      }
      clients.rest(LONGEST_REST);
    }
    return user;
  }
}
