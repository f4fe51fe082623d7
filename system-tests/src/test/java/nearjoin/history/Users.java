package nearjoin.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import nearjoin.common.error.NearjoinException;

/** Some features' users, who work beside the nights. */
public class Users {
  private static final int LONGEST_REST = 8;

  final Clients clients;
  final History history;
  final List<FeatureUser> users = new ArrayList<>();
  private final ReadWriteLock writesToVoters = new ReentrantReadWriteLock(true);
  private List<CompletableFuture<FeatureUser>> work = List.of();
  private volatile boolean finished;

  Users(Clients clients, History history) {
    this.clients = clients;
    this.history = history;
  }

  /** One auditor, who only searches. */
  public static Users searching(
      Clients clients, History history, SearchService service, long seed) {
    Users one = new Users(clients, history);
    one.users.add(new Searcher(clients, history, service, new Random(seed)));
    return one;
  }

  /** Readers go on. Writers rest, since a restore loses what came after its backup. */
  public void whileVotersAreRestored(Clients.Call<?> backUpAndRestore) throws InterruptedException {
    writesToVoters.writeLock().lockInterruptibly();
    try {
      var _ = backUpAndRestore.make();
    } finally {
      writesToVoters.writeLock().unlock();
    }
    for (FeatureUser user : users) {
      user.afterVotersAreRestored();
    }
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
        use(user);
      } catch (NearjoinException refused) {
        // A node may always refuse. Only what it does say is judged.
      }
      clients.rest(LONGEST_REST);
    }
    return user;
  }

  private void use(FeatureUser user) throws InterruptedException {
    if (!user.writesToVoters()) {
      user.use();
      return;
    }
    writesToVoters.readLock().lockInterruptibly();
    try {
      user.use();
    } finally {
      writesToVoters.readLock().unlock();
    }
  }
}
