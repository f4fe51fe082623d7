package nearjoin.cluster.log;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import nearjoin.records.store.Position;

/** Entries of a long life, most of which fit the state that they are made for. */
final class RandomEntries {
  private static final Schedule NIGHTLY = new Schedule("02:30", "UTC");
  private static final RunTraffic NO_TRAFFIC =
      new RunTraffic(0, Map.of(), Map.of(), 0, 0, List.of(), 0);

  private final Random random;
  private Attempt attempt = new Attempt(0, "o0", 0);
  private long now;

  RandomEntries(long seed) {
    random = new Random(seed);
  }

  Entry next(LogState state) {
    now += 1000;
    if (!state.founded()) {
      return new Entry.Found(
          IntStream.range(0, 20).mapToObj(RandomEntries::member).toList(), null, settings(), now);
    }
    return random.nextInt(4) == 0 ? aside(state) : ofRuns(state.runs());
  }

  private Entry ofRuns(RunStateMachine runs) {
    if (runs.unfinished().isEmpty() || random.nextInt(30) == 0) {
      Entry.RequestRun request = new Entry.RequestRun("key " + now, now, now + 1000);
      return random.nextInt(12) == 0 ? new Entry.RequestNight(now, request) : request;
    } else if (!runs.underWay() || random.nextInt(20) == 0) {
      long run = pick(runs.unfinished()).run();
      Attempt next = new Attempt(run, office(), now);
      attempt = runs.underWay() && runs.resumable().orElseThrow() != run ? attempt : next;
      return new Entry.Begin(attempt, random.nextBoolean());
    }
    RunReport run = runs.running().getFirst();
    if (run.cutoffs().isEmpty()) {
      Map<String, Position> cutoffs = new TreeMap<>();
      IntStream.range(0, 30).forEach(at -> cutoffs.put("o" + at, position()));
      return new Entry.LogCutoffs(attempt, cutoffs);
    }
    return switch (random.nextInt(12)) {
      case 0 -> new Entry.Fail(run.run(), "It failed.", now);
      case 1 -> new Entry.Decide(attempt, office(), bytes());
      case 2 -> new Entry.Keep(attempt, office(), bytes());
      case 3 -> new Entry.SaveFile(attempt, office(), "file " + now);
      default -> {
        boolean rerun = runs.latestComplete().isPresent() && !runs.isScheduled(run.run());
        RunReport.Published facts =
            new RunReport.Published(0, 0, 0, 0, 0, 0, "of " + now, NO_TRAFFIC, Map.of(), List.of());
        yield new Entry.Publish(attempt, facts, bytes(), List.of(), now, rerun, run.run());
      }
    };
  }

  private Entry aside(LogState state) {
    VerdictLog.Head verdicts = state.verdictLog().head();
    List<RunReport> kept = state.runs().kept();
    return switch (random.nextInt(kept.isEmpty() ? 9 : 14)) {
      case 0 -> new Entry.ChangeSettings(state.settings(), settings(), now);
      case 1 -> new Entry.PutMember(member(random.nextInt(30)));
      case 2 -> new Entry.Retire(office(), now);
      case 3 -> new Entry.Revoke(Long.toHexString(random.nextLong()));
      case 4 -> new Entry.NoteRelease(office(), Release.THIS);
      case 5 -> new Entry.RosterDelivered(Set.of(office()), state.roster().version());
      case 6 -> new Entry.ReportPositions(Map.of(office(), position()), Map.of(office(), 0));
      case 7 -> erasureStep();
      case 8 -> new Entry.EndErasure(office(), "id", now % 3);
      case 9 ->
          new Entry.FlushVerdicts(verdicts.filesVersion(), verdicts.serial(), List.of("f" + now));
      case 10 -> {
        RunReport run = pick(kept);
        RunReport.Published erased = run.facts().withResult("erased " + now, 0, 0, 0, 0);
        yield new Entry.ReplaceResults(
            List.of(new ResultReplacement(run.run(), run.facts().digest(), erased)), now);
      }
      default -> {
        RunReport run = pick(kept);
        JudgedResult judged = new JudgedResult(run.run(), run.facts().digest());
        yield new Entry.AppendVerdicts(
            verdicts.serial(), run.run(), List.of(bytes()), List.of(), judged);
      }
    };
  }

  private Entry erasureStep() {
    return switch (random.nextInt(3)) {
      case 0 -> new Entry.ClaimErasure(random.nextInt(20), random.nextInt(2));
      case 1 -> new Entry.BoundErasure(random.nextInt(20), position());
      default -> new Entry.BeginErasure(office(), "id", now, now % 3, List.of(now % 2));
    };
  }

  private Settings settings() {
    return new Settings(Settings.DEFAULT.match(), NIGHTLY, 2 + random.nextInt(8), 60);
  }

  private static Member member(int number) {
    return new Member("o" + number, "", "", number < 3, true);
  }

  private String office() {
    return "o" + random.nextInt(30);
  }

  private Position position() {
    return new Position(0, now, random.nextLong(), now, now);
  }

  private byte[] bytes() {
    byte[] bytes = new byte[16];
    random.nextBytes(bytes);
    return bytes;
  }

  private <T> T pick(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }
}
