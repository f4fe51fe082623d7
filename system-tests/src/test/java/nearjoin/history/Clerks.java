package nearjoin.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Clerks who check near-copies of saved records at any office, all the time. Each answer is held
 * against brute force as of the run that it names, but for what it says that it lacks.
 */
public final class Clerks implements AutoCloseable {
  public static final Duration USUAL_PAUSE = Duration.ofMillis(15);

  /** The asking office's own records were those of some write from the first to the last. */
  private record Asked(
      String office,
      Edit unsaved,
      long firstWrite,
      long lastWrite,
      Set<String> erased,
      CheckService.Answer answer) {}

  private final CheckService service;
  private final History history;
  private final Clients clients;
  private final Duration pause;
  private final Random random;
  private final List<Asked> asked = new CopyOnWriteArrayList<>();
  private final FutureTask<Void> work = new FutureTask<>(this::work);
  private volatile boolean closed;

  public Clerks(CheckService service, History history, Clients clients, long seed) {
    this(service, history, clients, USUAL_PAUSE, seed);
  }

  public Clerks(CheckService service, History history, Clients clients, Duration pause, long seed) {
    this.pause = pause;
    this.service = service;
    this.history = history;
    this.clients = clients;
    random = new Random(new SplittableRandom(~seed).nextLong());
    Thread.ofPlatform().daemon().start(work);
  }

  /** After a calm run, every office must get whole answers as of it. */
  public void finish() throws InterruptedException {
    closed = true;
    try {
      work.get();
    } catch (ExecutionException e) {
      throw new AssertionError("A check broke down.", e);
    }
    requireWholeAnswers();
    List<String> wrong = new ArrayList<>();
    synchronized (history) {
      asked.forEach(it -> judge(it, what -> wrong.add("%s, in %s".formatted(what, it))));
    }
    assertThat(wrong.stream().limit(Checker.EXAMPLES)).as("wrong answers to checks").isEmpty();
  }

  /** At every office, and as of the newest run. */
  public void requireWholeAnswers() throws InterruptedException {
    for (String office : history.members()) {
      clients.insist("get a whole answer at " + office, () -> requireWhole(office));
    }
  }

  @Override
  public void close() {
    closed = true;
    work.cancel(true);
  }

  private Void work() throws InterruptedException {
    while (!closed) {
      List<String> offices = history.members();
      try {
        var _ = ask(offices.get(random.nextInt(offices.size())));
      } catch (NearjoinException refused) {
        assertThat(refused.code()).as("%s", refused).isNotEqualTo(ErrorCode.INTERNAL);
      }
      Thread.sleep(pause);
    }
    return null;
  }

  private CheckService.Answer requireWhole(String office) throws InterruptedException {
    CheckService.Answer answer = ask(office);
    if (!answer.missing().isEmpty() || answer.run() < history.newestSeen()) {
      throw new NearjoinException(ErrorCode.NOT_READY, "It got " + answer);
    }
    return answer;
  }

  private CheckService.Answer ask(String office) throws InterruptedException {
    Edit unsaved = nearCopy();
    long first = history.asking().acknowledged().getOrDefault(office, 0L);
    Set<String> erased = history.erased().surely();
    CheckService.Answer answer = service.check(office, unsaved);
    synchronized (history) {
      asked.add(new Asked(office, unsaved, first, history.sent.get(office).size(), erased, answer));
    }
    return answer;
  }

  /** Of a record that may have been replaced, deleted or erased since. */
  private Edit nearCopy() {
    List<Edit> puts;
    synchronized (history) {
      puts =
          history.sent.values().stream().flatMap(List::stream).filter(it -> !it.deletes()).toList();
    }
    List<Edit> erasable = puts.stream().filter(it -> Erasures.isOwn(it.id())).toList();
    List<Edit> choices = erasable.isEmpty() || random.nextInt(5) > 0 ? puts : erasable;
    if (choices.isEmpty()) {
      throw new NearjoinException(ErrorCode.NOT_READY, "Nothing is written yet.");
    }
    Edit original = choices.get(random.nextInt(choices.size()));
    List<String> tokens = new ArrayList<>(original.tokens());
    for (int edits = random.nextInt(tokens.size() / 4 + 1); edits > 0; edits--) {
      if (random.nextBoolean()) {
        tokens.remove(random.nextInt(tokens.size()));
      } else {
        tokens.add("unsaved" + Texts.letters(edits).toLowerCase(Locale.ROOT));
      }
    }
    return new Edit(original.serial(), "unsaved", false, tokens, original.forRules());
  }

  private void judge(Asked check, Consumer<String> report) {
    CheckService.Answer answer = check.answer();
    answer.partners().stream()
        .filter(it -> check.erased().contains(Pair.name(it.office(), it.id())))
        .forEach(it -> report.accept("the erased " + it));
    History.Request request = history.requests.get(answer.run());
    if (!answer.compared()
        && request != null
        && rulesOf(request).stream()
            .anyMatch(
                it ->
                    it.covers(check.unsaved())
                        && !it.tokensAt(check.office(), check.unsaved()).isEmpty())) {
      report.accept("nothing compared");
    }
    Optional<Map<String, Long>> cutoffs =
        history.completeRuns().stream()
            .filter(it -> it.run() == answer.run())
            .map(RunFacts::cutoffs)
            .findAny()
            .or(answer::cutoffs);
    if (cutoffs.isEmpty()) {
      return;
    }
    for (ModelRule rule : rulesOf(request)) {
      BigDecimal threshold =
          rule.threshold() == null ? request.threshold() : new BigDecimal(rule.threshold());
      for (String office : history.sent.keySet()) {
        List<CheckService.Partner> found =
            answer.partners().stream()
                .filter(it -> it.rule().equals(rule.name()) && it.office().equals(office))
                .toList();
        boolean mayLack =
            answer.cut()
                || answer.missing().contains(List.of(rule.name(), office))
                || answer.missing().contains(List.of(rule.name(), ""));
        boolean own = office.equals(check.office());
        long first =
            own
                ? check.firstWrite()
                : answer.behind().getOrDefault(office, cutoffs.get().getOrDefault(office, 0L));
        Map<String, CheckService.Partner> right = new HashMap<>();
        BooleanSupplier agrees =
            () -> right.values().containsAll(found) && (mayLack || right.size() == found.size());
        boolean agreed = first == 0 && agrees.getAsBoolean();
        for (int write = 1; write <= (own ? check.lastWrite() : first); write++) {
          Edit saved = history.sent.get(office).get(write - 1);
          right.compute(saved.id(), (_, _) -> match(check, office, saved, rule, threshold));
          agreed |= write >= first && agrees.getAsBoolean();
        }
        if (!agreed || Set.copyOf(found).size() < found.size()) {
          report.accept("%s instead of %s".formatted(found, right.values()));
        }
      }
    }
    history.checks++;
    history.wholeChecks += answer.missing().isEmpty() && !answer.partners().isEmpty() ? 1 : 0;
  }

  private static List<ModelRule> rulesOf(History.Request request) {
    return request.rules().isEmpty() ? List.of(ModelRule.NONE) : request.rules();
  }

  /** Null unless they match. */
  private static CheckService.Partner match(
      Asked check, String office, Edit saved, ModelRule rule, BigDecimal threshold) {
    if (saved.deletes() || !rule.covers(saved) || !rule.covers(check.unsaved())) {
      return null;
    }
    Set<String> sought = Set.copyOf(rule.tokensAt(check.office(), check.unsaved()));
    List<String> tokens = rule.tokensAt(office, saved);
    int overlap = (int) tokens.stream().filter(sought::contains).count();
    int union = sought.size() + tokens.size() - overlap;
    return overlap > 0
            && BigDecimal.valueOf(overlap).compareTo(threshold.multiply(BigDecimal.valueOf(union)))
                >= 0
        ? new CheckService.Partner(rule.name(), office, saved.id(), overlap, union)
        : null;
  }
}
