package nearjoin.cluster.coordinator;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Roster;
import nearjoin.common.concurrent.Parallel;

/** The time as most of a few members have it, so that one wrong clock starts no scheduled run. */
public final class MedianClock {
  /** Asks a member for its time, in milliseconds. */
  public static final Call<Call.Nothing, Long> TIME =
      new Call<>(170, "status", Call.Nothing.class, Long.class);

  /** The fewest clocks that outvote a wrong one. */
  private static final int ENOUGH = 3;

  private static final int MOST_OTHERS = 4;
  private static final Duration TOLERANCE = Duration.ofMinutes(1);

  private final VoterContext context;
  private Duration offset = Duration.ZERO;
  private long comparedNanos = System.nanoTime();

  MedianClock(VoterContext context) {
    this.context = context;
  }

  /** Asks nobody, unless this voter's clock was wrong when it was last compared. */
  Instant now() throws InterruptedException {
    if (!offset.isZero()
        && System.nanoTime() - comparedNanos > context.timing().patience().toNanos()) {
      compare();
    }
    return context.clock().instant().plus(offset);
  }

  /**
   * A slow clock sees nothing that is due, so only a regular comparison finds it out. That is left
   * to clusters with enough voters, since idle offices are not to be called.
   */
  void compareIfDue() throws InterruptedException {
    if (System.nanoTime() - comparedNanos > context.timing().lull().toNanos()
        && context.voters().size() >= ENOUGH) {
      compare();
    }
  }

  /** Asks the voters, and some other members if those are too few. */
  void compare() throws InterruptedException {
    Roster roster = context.log().read(LogState::roster);
    List<Duration> offsets = new ArrayList<>(List.of(Duration.ZERO));
    offsets.addAll(ask(roster.voters().stream().filter(it -> !it.equals(context.self())).toList()));
    if (offsets.size() < ENOUGH) {
      offsets.addAll(
          ask(
              roster.members().keySet().stream()
                  .filter(it -> !roster.hasVoter(it))
                  .limit(MOST_OTHERS)
                  .toList()));
    }
    // Of two in the middle the earlier, since a late night costs less than a false one.
    Duration median = offsets.stream().sorted().toList().get((offsets.size() - 1) / 2);
    offset = median.abs().compareTo(TOLERANCE) > 0 ? median : Duration.ZERO;
    comparedNanos = System.nanoTime();
  }

  private List<Duration> ask(List<String> members) throws InterruptedException {
    // A voter that is lost must not hold up every night.
    Duration quiet = context.timing().witnessWait();
    return List.copyOf(
        Parallel.askEachUntilAnswered(members, quiet, this::offsetOf).answers().values());
  }

  private Duration offsetOf(String member) throws InterruptedException {
    long theirs =
        TIME.ask(
            context.transport(), member, Call.Nothing.NOTHING, context.timing().briefPatience());
    return Duration.ofMillis(theirs - context.clock().millis());
  }
}
