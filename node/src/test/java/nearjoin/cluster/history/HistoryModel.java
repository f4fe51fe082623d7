package nearjoin.cluster.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import nearjoin.common.error.NearjoinException;

/**
 * One random history of a run log and its members, on the product's {@link LogHistory}, {@link
 * Quorum} and {@link MarkRegister}. Raft is taken as given: the voters have one log, which a start
 * of most of them may replace by any that they ever had, with a former leader's uncommitted end.
 * Messages arrive one at a time, late or never.
 */
final class HistoryModel {

  /** The rule, and the rule without one of its parts. */
  enum Variant {
    RULE,
    NO_WITNESSES,
    A_RESTARTED_WITNESS_COUNTS,

    A_CHANGE_SKIPS_THE_FORMER_PANEL,
    A_START_ASKS_ONLY_THE_PANEL,
    JOINS_COUNT_AT_ONCE,
    MARKS_HAVE_NO_HASH,
    AN_UPGRADE_IS_NOT_ASKED_ABOUT
  }

  enum Outcome {
    RIGHT,
    /** It served a log that lacks an acknowledged change. */
    WRONG,
    /** Likewise, but the holders had gone back too, and no member that ran on could tell. */
    BEYOND_THE_FAULT_MODEL,
    FALSE_ALARM
  }

  private static final int STEPS = 500;
  private static final List<String> NAMES = List.of("a", "b", "c", "d", "e", "f", "g", "h");

  private static final class State {
    final Set<String> candidates = new TreeSet<>();
    final LogHistory history = new LogHistory();
    final Map<LogMark, Long> changes = new HashMap<>();
    boolean upgraded;
    long epoch;
  }

  private static final class Member {
    final List<MarkRegister> disks = new ArrayList<>(List.of(MarkRegister.EMPTY));
    boolean ranOn;
    int process;
    long wentBackAt;
  }

  private record Report(List<LogMark> chain, Quorum quorum, Map<String, Long> heldSince) {}

  private record Acknowledged(long change, Report report) {}

  private final Variant variant;
  private final Random random;
  private final Map<String, Member> members = new HashMap<>();
  private final List<List<Consumer<State>>> disks = new ArrayList<>();
  private final List<Report> reports = new ArrayList<>();
  private final List<Runnable> answers = new ArrayList<>();
  private final List<Acknowledged> acknowledged = new ArrayList<>();
  private final Set<String> answered = new HashSet<>();
  private final Set<String> ranOn = new HashSet<>();
  private final Set<String> away = new HashSet<>();
  private List<Consumer<State>> log = new ArrayList<>();
  private State state = new State();
  private boolean asksAboutUpgrade;
  private boolean hasGoneBack;
  private long now;
  private Outcome outcome = Outcome.RIGHT;

  int confirmations;
  int lossesFound;

  HistoryModel(Variant variant, long seed) {
    this.variant = variant;
    random = new Random(new SplittableRandom(seed).nextLong());
    NAMES.forEach(name -> members.put(name, new Member()));
  }

  Outcome play() {
    List<String> founders = NAMES.subList(0, 2 + random.nextInt(NAMES.size() - 1));
    append(it -> it.candidates.addAll(founders));
    int faults = 1 + random.nextInt(4);
    while (++now < STEPS && outcome == Outcome.RIGHT) {
      String name = pick(NAMES);
      int die = random.nextInt(100);
      if (die < faults) {
        restartVoters();
      } else if (die < 2 * faults) {
        restart(name);
      } else if (die < 12) {
        away.clear();
        NAMES.stream().filter(_ -> random.nextInt(5) < 2).forEach(away::add);
      } else if (die < 20 && !answers.isEmpty()) {
        answers.remove(random.nextInt(answers.size())).run();
      } else if (die < 35) {
        present(name);
      } else if (state.history.hasLostChanges()) {
        lossesFound++;
        giveUp();
      } else if (asksAboutUpgrade || state.history.doubt().isPresent()) {
        inquire(name);
      } else if (die < 45) {
        change(name);
      } else {
        report(name);
      }
    }
    return outcome;
  }

  private void append(Consumer<State> entry) {
    try {
      entry.accept(state);
      log.add(entry);
      disks.add(List.copyOf(log));
    } catch (NearjoinException _) {
      // The log has refused it.
    }
  }

  /**
   * An upgrade or founding, a join, a retirement, a change of voters or witnesses, or a verdict.
   */
  private void change(String name) {
    int kind = random.nextInt(4);
    List<String> panel = new ArrayList<>(state.candidates);
    Collections.shuffle(panel, random);
    int size = 2 + random.nextInt(2);
    boolean moves =
        kind == 0
            && state.upgraded
            && (state.candidates.size() > 2 || !state.candidates.contains(name));
    long id = random.nextLong();
    append(
        it -> {
          it.history.requireGoing();
          it.upgraded = true;
          if (moves && !it.candidates.remove(name)) {
            it.candidates.add(name);
          } else if (kind == 1) {
            it.history.name(panel.stream().limit(size).toList());
          }
          count(it, id, moves && variant != Variant.JOINS_COUNT_AT_ONCE ? Set.of(name) : Set.of());
        });
  }

  private void count(State it, long id, Set<String> movers) {
    it.history.noteChange(it.epoch, variant == Variant.MARKS_HAVE_NO_HASH ? 0 : id, movers);
    it.changes.put(it.history.last(), id);
  }

  private void report(String name) {
    LogHistory history = state.history;
    if (history.held() < history.last().count() && (reports.isEmpty() || random.nextInt(8) == 0)) {
      reports.add(new Report(history.chain(), quorum(), new HashMap<>()));
    }
    if (reports.isEmpty() || away.contains(name)) {
      return;
    }
    Report report = pick(reports);
    LogMark mark = report.chain().getLast();
    if (report.quorum().members().contains(name) && variant != Variant.NO_WITNESSES) {
      Member member = memberOf(name);
      member.disks.add(member.disks.getLast().told(report.chain()));
      if (agreesWith(member.disks.getLast())) {
        report.heldSince().put(name, now);
      }
    }
    if (variant == Variant.NO_WITNESSES || report.quorum().isHeldBy(report.heldSince().keySet())) {
      reports.remove(report);
      append(it -> it.history.noteHeld(mark));
      Long change = state.changes.get(mark);
      if (change != null && history.held() >= mark.count() && history.whyStopped().isEmpty()) {
        acknowledged.add(new Acknowledged(change, report));
      }
    }
  }

  private Quorum quorum() {
    Quorum whole = state.history.quorum(state.candidates);
    List<Quorum.Group> newest = whole.asked().stream().limit(1).toList();
    return variant == Variant.A_CHANGE_SKIPS_THE_FORMER_PANEL
        ? new Quorum(newest, newest, whole.everyone())
        : whole;
  }

  private boolean agreesWith(MarkRegister register) {
    List<LogMark> lacking = register.marks().stream().filter(state.history::lacks).toList();
    long at = now;
    lacking.forEach(mark -> append(it -> it.history.noteLost(mark, at)));
    if (!lacking.isEmpty() && !hasGoneBack) {
      outcome = Outcome.FALSE_ALARM;
    }
    return lacking.isEmpty();
  }

  private void present(String name) {
    Member member = memberOf(name);
    MarkRegister shown = member.disks.getLast();
    LogHistory history = state.history;

    if (!away.contains(name)
        && state.upgraded
        && history.whyStopped().isEmpty()
        && agreesWith(shown)
        && history.held() == history.last().count()) {
      LogMark mark = history.last();
      int process = member.process;
      answers.addFirst(
          () -> {
            if (member.process == process) {
              member.disks.add(member.disks.getLast().replacing(shown.marks(), mark));
              member.ranOn = true;
            }
          });
      if (random.nextBoolean()) {
        answers.removeFirst().run();
      }
    }
  }

  private void restart(String name) {
    Member member = memberOf(name);
    if (random.nextBoolean()) {
      member.disks.add(pick(member.disks));
      member.wentBackAt = now;
    }
    member.process++;
    member.ranOn = variant == Variant.A_RESTARTED_WITNESS_COUNTS;
  }

  private void restartVoters() {
    if (random.nextBoolean()) {
      hasGoneBack = true;
      log = new ArrayList<>(disks.get(Math.max(0, disks.size() - 1 - random.nextInt(12))));
      state = new State();
      log.forEach(entry -> entry.accept(state));
      for (int uncommitted = state.upgraded ? random.nextInt(3) : 0;
          uncommitted > 0;
          uncommitted--) {
        change(pick(NAMES));
      }
    }
    long epoch = random.nextLong();
    append(
        it -> {
          it.epoch = epoch;
          if (it.upgraded) {
            it.history.beginDoubt(epoch);
          }
        });
    asksAboutUpgrade = !state.upgraded;
    answered.clear();
    ranOn.clear();
  }

  private void inquire(String name) {
    Member member = memberOf(name);
    if (random.nextInt(60) == 0) {
      giveUp();
      return;
    }
    Quorum quorum = quorum();
    if (!away.contains(name) && quorum.members().contains(name) && answered.add(name)) {
      if (!agreesWith(member.disks.getLast())) {
        return;
      } else if (member.ranOn || asksAboutUpgrade) {
        ranOn.add(name);
      }
    }
    boolean isHeard =
        switch (variant) {
          case A_START_ASKS_ONLY_THE_PANEL ->
              quorum.asked().isEmpty()
                  ? quorum.isHeard(answered, ranOn)
                  : quorum.asked().stream().allMatch(it -> it.isHeard(answered, ranOn));
          case AN_UPGRADE_IS_NOT_ASKED_ABOUT -> asksAboutUpgrade || quorum.isHeard(answered, ranOn);
          default -> quorum.isHeard(answered, ranOn);
        };
    if (isHeard) {
      confirmations++;
      long epoch = state.epoch;
      append(it -> it.history.endDoubt(epoch));
      judge(!asksAboutUpgrade && quorum.isHeard(ranOn, ranOn));
      asksAboutUpgrade = false;
    }
  }

  /** The log is about to serve. */
  private void judge(boolean byThoseThatRanOn) {
    for (Acknowledged one : acknowledged) {
      if (!state.changes.containsValue(one.change())) {
        Set<String> wentBack = new HashSet<>(one.report().heldSince().keySet());
        wentBack.removeIf(
            it -> memberOf(it).wentBackAt < one.report().heldSince().getOrDefault(it, 0L));
        Quorum quorum = one.report().quorum();
        boolean isExcused =
            asksAboutUpgrade
                ? !wentBack.isEmpty()
                : Stream.concat(quorum.asked().stream(), Stream.of(quorum.everyone()))
                    .anyMatch(it -> it.isHeldBy(wentBack));
        outcome = isExcused && !byThoseThatRanOn ? Outcome.BEYOND_THE_FAULT_MODEL : Outcome.WRONG;
        return;
      }
    }
  }

  /**
   * An operator trusts the voters, or founds them anew. Their earlier disks are never used again.
   */
  private void giveUp() {
    long at = now;
    if (random.nextBoolean()) {
      append(it -> it.history.accept(null, at));
    } else {
      Set<String> known = Set.copyOf(state.candidates);
      long epoch = random.nextLong();
      log = new ArrayList<>();
      state = new State();
      append(
          it -> {
            it.candidates.addAll(known);
            it.epoch = epoch;
            it.history.beginEra(at);
          });
    }
    long id = random.nextLong();
    disks.clear();
    append(
        it -> {
          it.upgraded = true;
          count(it, id, Set.of());
        });
    acknowledged.clear();
    asksAboutUpgrade = false;
  }

  private Member memberOf(String name) {
    return members.computeIfAbsent(name, _ -> new Member());
  }

  private <T> T pick(List<T> some) {
    return some.get(random.nextInt(some.size()));
  }
}
