package nearjoin.history;

import static nearjoin.history.Violation.Kind.WRONG_ENTITIES;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import nearjoin.client.Target;

/**
 * An auditor who judges pairs distinct, withdraws some of that, and lists the entities in conflict.
 * The pairs are of small families of copies, which are added and rewritten each evening.
 */
final class Separator implements FeatureUser {
  private static final String PREFIX = Auditors.LEFT_ALONE + "family-";
  private static final int FAMILIES_A_DAY = 12;
  private static final int WORDS = 30;

  /** It is in {@link Edit#part}, so it changes a record under every rule. */
  private static final String AMENDMENT = "AMENDMENTA";

  /** The records of all entities of a run, and of those that are said to be in conflict. */
  record Conflicts(long run, Collection<List<String>> all, Collection<List<String>> listed) {}

  private final Clients clients;
  private final History history;
  private final Api api;
  private final Separations separations;
  private final Random random;
  private final Map<Links.Ends, Long> revisions = new ConcurrentHashMap<>();
  private final List<Conflicts> conflicts = new CopyOnWriteArrayList<>();

  /** Above those of any script, and apart from the other users'. */
  private int serial = 1_500_000_000;

  Separator(Clients clients, History history, Api api, Separations separations, Random random) {
    this.clients = clients;
    this.history = history;
    this.api = api;
    this.separations = separations;
    this.random = random;
  }

  @Override
  public boolean writesToVoters() {
    return true;
  }

  @Override
  public void use() throws InterruptedException {
    List<Links.Ends> standing = List.copyOf(revisions.keySet());
    int draw = random.nextInt(8);
    if (draw == 0 && !standing.isEmpty()) {
      withdraw(standing.get(random.nextInt(standing.size())));
    } else if (draw < 4) {
      var _ = judge();
    }
  }

  @Override
  public void evening() {
    Day day = new Day(Map.of(), () -> serial++);
    List<String> offices = new ArrayList<>(history.members());
    for (String office : offices) {
      for (Edit old : new TreeMap<>(history.live(office)).values()) {
        if (old.id().startsWith(PREFIX) && random.nextInt(5) == 0) {
          List<String> words = new ArrayList<>(old.tokens().reversed());
          if (random.nextBoolean() && !words.remove(AMENDMENT)) {
            words.add(AMENDMENT);
          }
          day.putFirst(office, old.id(), words);
        }
      }
    }
    for (int i = 0; i < FAMILIES_A_DAY; i++) {
      int family = serial;
      Collections.shuffle(offices, random);
      offices.stream()
          .limit(random.nextInt(2, 5))
          .forEach(it -> day.putFirst(it, PREFIX + family, Texts.unique(family, WORDS)));
    }
    clients.write(day.edits, Duration.ZERO).join();
  }

  /** Some verdicts are sure to stand before the next run, however short the calm is. */
  @Override
  public void morning() throws InterruptedException {
    long run = history.newestSeen();
    for (String voter : run == History.NO_RUN ? List.<String>of() : clients.voters()) {
      clients.insist("judge a pair distinct", this::judge);
      conflicts.add(clients.insist("list the conflicts at " + voter, () -> conflicts(voter, run)));
    }
  }

  @Override
  public List<Violation> check(RightRuns runs) {
    return conflicts.stream().flatMap(it -> check(runs, separations, it).stream()).toList();
  }

  static List<Violation> check(RightRuns runs, Separations separations, Conflicts read) {
    RightRuns.Run run = runs.complete.get(read.run());
    List<Violation> violations = new ArrayList<>();
    for (List<String> entity : read.all()) {
      Set<String> records = Set.copyOf(entity);
      Stream<Links.Ends> judged =
          separations.verdicts.keySet().stream().filter(it -> it.areIn(records));
      boolean listed = read.listed().contains(entity);
      if (listed
          ? judged.noneMatch(it -> separations.perhapsParts(it, run, runs))
          : judged.anyMatch(it -> separations.surelyParts(it, run, runs))) {
        violations.add(
            new Violation(
                WRONG_ENTITIES,
                "run %d has %s conflict in %s".formatted(read.run(), listed ? "a" : "no", entity)));
      }
    }
    return violations;
  }

  @Override
  public Map<String, Integer> counts() {
    return Map.of(
        "distinct verdicts", separations.verdicts.size(), "lists of conflicts", conflicts.size());
  }

  private Conflicts conflicts(String voter, long run) throws InterruptedException {
    return new Conflicts(
        run,
        FeedFollower.entities(api, voter, run, false).values(),
        FeedFollower.entities(api, voter, run, true).values());
  }

  /** Returns whether a pair was left to judge. */
  private boolean judge() throws InterruptedException {
    Optional<History.Read> read = history.lastRead();
    List<Pair> open =
        read.stream()
            .flatMap(it -> it.pairs().stream())
            .filter(it -> Pair.idOf(it.first()).startsWith(PREFIX))
            .filter(it -> !separations.verdicts.containsKey(Links.Ends.of(it.first(), it.second())))
            .toList();
    if (open.isEmpty()) {
      return false;
    }
    Pair pair = open.get(random.nextInt(open.size()));
    Links.Ends ends = Links.Ends.of(pair.first(), pair.second());
    Links.Life life = new Links.Life(history.moment(), history.newestSeen());
    var verdict = new Separations.Verdict(read.get().run(), pair.rule(), life);
    String voter = clients.anyVoter();
    long revision = api.get(voter, target(ends, verdict)).path("revision").asLong();
    if (separations.verdicts.putIfAbsent(ends, verdict) == null) {
      Target target = target(ends, verdict).with("revision", revision);
      JsonNode saved = api.send(voter, "PUT", target, Map.of("finding", "distinct"));
      life.saved = history.moment();
      revisions.put(ends, saved.required("revision").asLong());
    }
    return true;
  }

  private void withdraw(Links.Ends ends) throws InterruptedException {
    Separations.Verdict verdict = separations.verdicts.get(ends);
    Target target = target(ends, verdict).with("revision", revisions.remove(ends));
    verdict
        .life()
        .withdraw(history, () -> api.send(clients.anyVoter(), "DELETE", target, new byte[0]));
  }

  private static Target target(Links.Ends ends, Separations.Verdict verdict) {
    return ends.at("verdicts")
        .with("run", verdict.run())
        .with("rule", verdict.rule().isEmpty() ? null : verdict.rule());
  }
}
