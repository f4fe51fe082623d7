package nearjoin.history;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import nearjoin.common.error.NearjoinException;

/** Writers, readers and an operator who ask again until they are answered, and record it all. */
public final class Clients implements AutoCloseable {
  /**
   * How the clients behave.
   *
   * @param pause between two tries, and between two writes or reads of the background load
   * @param patience how long one operation may be refused before the cluster counts as stuck
   */
  public record Pace(int editsAWrite, Duration pause, Duration patience) {}

  /** Something to ask of the cluster. */
  public interface Call<T> {
    T make() throws InterruptedException;
  }

  private static final int LONGEST_READER_REST = 2;
  private static final int MOST_LATE_EDITS = 200;

  private final Service service;
  private final History history;
  private final Pace pace;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  public Clients(Service service, History history, Pace pace) {
    this.service = service;
    this.history = history;
    this.pace = pace;
  }

  /**
   * Saves most of a day's edits, then asks for a run while the rest trickle in, with readers at
   * every voter throughout.
   */
  public RunFacts night(Map<String, List<Edit>> day, Duration deadline) {
    return night(day, deadline, () -> {});
  }

  /** The same, for a caller that acts at the moment when the run is asked for. */
  public RunFacts night(Map<String, List<Edit>> day, Duration deadline, Runnable onAsking) {
    Map<String, List<Edit>> before = new TreeMap<>();
    Map<String, List<Edit>> during = new TreeMap<>();
    day.forEach(
        (office, edits) -> {
          int split = edits.size() - Math.min(edits.size() / 4, MOST_LATE_EDITS);
          before.put(office, edits.subList(0, split));
          during.put(office, edits.subList(split, edits.size()));
        });
    CompletableFuture<RunFacts> work =
        write(before, Duration.ZERO)
            .thenRun(onAsking)
            .thenCompose(
                _ -> run(deadline).thenCombine(write(during, pace.pause()), (run, _) -> run));
    readDuring(work).join();
    return work.join();
  }

  /** Sets three rules, or changes one of those that there are. No run may be open. */
  public List<ModelRule> changeRules(Random random) throws InterruptedException {
    return setRules(ModelRule.after(history.rules(), random));
  }

  /** Sets a rule by roles, or changes one office's map. Placeholders are drawn from the records. */
  public List<ModelRule> changeMap(Random random) throws InterruptedException {
    List<String> offices = history.members();
    List<String> keys =
        offices.stream()
            .flatMap(it -> history.live(it).values().stream())
            .map(Edit::key)
            .filter(it -> !it.isEmpty())
            .sorted()
            .toList();
    return setRules(ModelRule.byRoleAfter(history.rules(), offices, keys, random));
  }

  private List<ModelRule> setRules(List<ModelRule> rules) throws InterruptedException {
    history.rulesSet(
        insist(
            "set the rules " + rules,
            () -> {
              service.setRules(ModelRule.json(rules));
              return rules;
            }));
    return rules;
  }

  /** Starts one writer an office. Those of an earlier call must have finished. */
  public CompletableFuture<Void> write(Map<String, List<Edit>> edits, Duration pauseAfterEach) {
    return CompletableFuture.allOf(
        edits.entrySet().stream()
            .map(
                office -> start(() -> writeAll(office.getKey(), office.getValue(), pauseAfterEach)))
            .toArray(CompletableFuture[]::new));
  }

  /** Asks for a run, and follows it to its end. */
  private CompletableFuture<RunFacts> run(Duration deadline) {
    History.Request request = history.asking();
    long moment = history.moment();
    String key = UUID.randomUUID().toString();
    return start(
        () -> {
          long run = insist("start a run", () -> service.startRun(key, deadline));
          history.started(run, request);
          history.askedAt.put(run, moment);
          RunFacts outcome = insistOnValue("finish run " + run, () -> service.outcome(run));
          history.finished(outcome);
          return outcome;
        });
  }

  /** Reads from each voter, again and again, for as long as the work lasts. */
  CompletableFuture<Void> readDuring(CompletableFuture<?> work) {
    return CompletableFuture.allOf(
        service.voters().stream()
            .map(voter -> start(() -> keepReading(voter, work)))
            .toArray(CompletableFuture[]::new));
  }

  public void readFromEveryVoter() throws InterruptedException {
    for (String voter : service.voters()) {
      insist("read from " + voter, () -> read(voter));
    }
  }

  /** Demands a complete run of the healed cluster, and then fetches all that it holds. */
  public void finish() throws InterruptedException {
    night(Map.of(), pace.patience()).requireComplete();
    readFromEveryVoter();
    audit();
  }

  /** Fetches all records of every member. No writer may be at work. */
  public void audit() {
    Map<String, CompletableFuture<Map<String, String>>> fetches = new TreeMap<>();
    for (String office : history.members()) {
      fetches.put(office, start(() -> insist("list " + office, () -> service.records(office))));
    }
    fetches.forEach((office, records) -> history.audited(office, records.join()));
  }

  List<String> voters() {
    return service.voters();
  }

  String anyVoter() {
    List<String> voters = voters();
    return voters.get(ThreadLocalRandom.current().nextInt(voters.size()));
  }

  /** Up to this many of the pace's pauses. */
  void rest(int pauses) throws InterruptedException {
    Thread.sleep(ThreadLocalRandom.current().nextLong(pace.pause().toMillis() * pauses + 1));
  }

  public <T> T insist(String aim, Call<T> call) throws InterruptedException {
    return insistOnValue(aim, () -> Optional.of(call.make()));
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  private int writeAll(String office, List<Edit> edits, Duration pause)
      throws InterruptedException {
    boolean forRules = !history.rules().isEmpty();
    for (List<Edit> batch :
        batches(forRules ? edits.stream().map(Edit::withFieldsForRules).toList() : edits)) {
      long expected = history.sending(office, batch);
      Runnable inDoubt = () -> history.unanswered(office, batch);
      long found = insist("write to " + office, () -> service.write(office, batch, inDoubt));
      history.acknowledged(office, expected, found);
      Thread.sleep(pause);
    }
    return edits.size();
  }

  /** A batch names an id once, so repeating one that was saved in part or whole changes no more. */
  private List<List<Edit>> batches(List<Edit> edits) {
    List<List<Edit>> batches = new ArrayList<>();
    Set<String> ids = new HashSet<>();
    for (Edit edit : edits) {
      if (batches.isEmpty()
          || ids.size() == pace.editsAWrite()
          || ids.contains(edit.id())
          || batches.getLast().getLast().deletes() != edit.deletes()) {
        batches.add(new ArrayList<>());
        ids.clear();
      }
      batches.getLast().add(edit);
      ids.add(edit.id());
    }
    return batches;
  }

  private String keepReading(String voter, CompletableFuture<?> work) throws InterruptedException {
    while (!work.isDone()) {
      tryToRead(voter);
      // At random, so that the readers drift across the steps of a run.
      Thread.sleep(
          pace.pause().multipliedBy(ThreadLocalRandom.current().nextInt(LONGEST_READER_REST + 1)));
    }
    // The new run is known and no fault is healed yet, so a stale answer would show now.
    tryToRead(voter);
    return voter;
  }

  private void tryToRead(String voter) throws InterruptedException {
    try {
      read(voter);
    } catch (NearjoinException refused) {
      // A voter may always refuse. Only what it does say is judged.
    }
  }

  private long read(String voter) throws InterruptedException {
    long newestSeen = history.newestSeen();
    History.Erased erased = history.erased();
    Service.Reading reading =
        service.readLatest(voter).orElse(new Service.Reading(History.NO_RUN, List.of()));
    history.read(voter, newestSeen, erased, reading);
    return reading.run();
  }

  public <T> T insistOnValue(String aim, Call<Optional<T>> call) throws InterruptedException {
    long giveUp = System.nanoTime() + pace.patience().toNanos();
    NearjoinException refusal = null;
    while (System.nanoTime() - giveUp < 0) {
      try {
        Optional<T> answer = call.make();
        if (answer.isPresent()) {
          return answer.get();
        }
        refusal = null;
      } catch (NearjoinException e) {
        refusal = e;
        Thread.sleep(pace.pause());
      }
    }
    throw new AssertionError(
        "Could not %s within %s: %s".formatted(aim, pace.patience(), refusal), refusal);
  }

  public <T> CompletableFuture<T> start(Call<T> call) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return call.make();
          } catch (InterruptedException e) {
            throw new CompletionException(e);
          }
        },
        threads);
  }
}
