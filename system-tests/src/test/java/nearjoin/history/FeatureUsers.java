package nearjoin.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import nearjoin.cluster.webhook.Receiver;

/** Users of entities, links, the feed, search, the webhook and {@code load}. */
public final class FeatureUsers extends Users {

  private final Api api;
  private final Random seeds;
  private final Links links = new Links();
  private final Separations separations = new Separations();
  private final FeedFollower follower;
  private final Map<String, TableClerk> tableClerks = new HashMap<>();

  public FeatureUsers(
      Clients clients, History history, Api api, LoadService loads, Receiver receiver, long seed) {
    super(clients, history);
    this.api = api;
    seeds = new Random(seed);
    follower = new FeedFollower(clients, history, api, links, separations);
    users.addAll(
        List.of(
            new Linker(clients, history, api, links, new Random(seeds.nextLong())),
            follower,
            new Searcher(clients, history, api, new Random(seeds.nextLong())),
            new WebhookListener(clients, api, receiver),
            new FileLoader(clients, history, api, loads, new Random(seeds.nextLong()))));
  }

  /** Adds verdicts of <em>distinct</em>, a limited auditor and a followed table. */
  public FeatureUsers withAuditorsAnd(TableService table) {
    users.add(new Separator(clients, history, api, separations, new Random(seeds.nextLong())));
    users.add(
        new LimitedAuditor(clients, history, api, links, follower, new Random(seeds.nextLong())));
    TableClerk clerk = new TableClerk(clients, history, api, table, new Random(seeds.nextLong()));
    // First, so that it meets the evening's faults.
    users.addFirst(clerk);
    tableClerks.put(table.office(), clerk);
    return this;
  }

  public boolean followsATable(String office) {
    return tableClerks.containsKey(office);
  }

  /** It ends once the office has the changes. No other writer may be at work. */
  public CompletableFuture<?> changeTheTableOf(String office) {
    return clients.start(
        () -> {
          tableClerks.get(office).evening();
          return office;
        });
  }
}
