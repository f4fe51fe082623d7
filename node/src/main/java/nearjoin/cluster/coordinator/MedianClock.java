package nearjoin.cluster.coordinator;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Roster;
import nearjoin.common.concurrent.Parallel;
import org.jspecify.annotations.Nullable;

/** The time as most of a few members have it, so that one wrong clock does no harm. */
public final class MedianClock {
  /** Asks a member for its time, in milliseconds. */
  public static final Call<Call.Nothing, Long> TIME =
      new Call<>(170, "status", Call.Nothing.class, Long.class);

  /** The fewest clocks that outvote a wrong one. */
  private static final int ENOUGH = 3;

  private static final int MOST_OTHERS = 4;
  private static final Duration TOLERANCE = Duration.ofSeconds(10);

  private final VoterContext context;
  private Duration offset = Duration.ZERO;
  private long comparedNanos = System.nanoTime();

  /** The time at which {@link System#nanoTime} was 0, by the last clocks that agreed. */
  private @Nullable Instant agreedOrigin;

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
   * The time by which to date an entry that sets a deadline or a schedule. This voter's own stands,
   * unless enough others outvote it.
   */
  public static long agreedMillis(VoterContext context) throws InterruptedException {
    MedianClock clock = new MedianClock(context);
    if (clock.firstOffset().filter(MedianClock::isLarge).isEmpty() || clock.compare() < ENOUGH) {
      return context.clock().millis();
    }
    return clock.now().toEpochMilli();
  }

  /** A slow clock sees nothing that is due, so only a regular comparison finds it out. */
  void compareIfDue() throws InterruptedException {
    if (System.nanoTime() - comparedNanos > context.timing().lull().toNanos()) {
      compare();
    }
  }

  /** Asks the voters, and other members while those are too few. Returns the number of clocks. */
  int compare() throws InterruptedException {
    Roster roster = context.log().read(LogState::roster);
    List<Duration> offsets = new ArrayList<>(List.of(Duration.ZERO));
    offsets.addAll(ask(roster.voters().stream().filter(it -> !it.equals(context.self())).toList()));
    List<String> others = othersIn(roster).limit(MOST_OTHERS).toList();
    for (int asked = 0; offsets.size() < ENOUGH && asked < others.size(); ) {
      int next = Math.min(others.size(), asked + ENOUGH - offsets.size());
      offsets.addAll(ask(others.subList(asked, next)));
      asked = next;
    }
    List<Duration> answered = List.copyOf(offsets);
    Instant ownOrigin = context.clock().instant().minusNanos(System.nanoTime());
    if (answered.size() == 2 && agreedOrigin != null) {
      // The time that has passed since they agreed shows which of the two has jumped.
      offsets.add(Duration.between(ownOrigin, agreedOrigin));
    } else if (answered.size() == 2) {
      // A clock that has not reached the schedule's last start is slow, if the other has.
      Instant logged = Instant.ofEpochMilli(context.log().read(LogState::coveredUntilMillis));
      Duration least = Duration.between(context.clock().instant(), logged).minus(TOLERANCE);
      if (answered.stream().anyMatch(it -> it.compareTo(least) >= 0)) {
        offsets.removeIf(it -> it.compareTo(least) < 0);
      }
    }
    // Of two in the middle the earlier, since a late night costs less than a false one.
    Duration median = offsets.stream().sorted().toList().get((offsets.size() - 1) / 2);
    offset = isLarge(median) ? median : Duration.ZERO;
    comparedNanos = System.nanoTime();
    if (answered.stream().filter(it -> !isLarge(it.minus(median))).count() > 1) {
      agreedOrigin = ownOrigin.plus(median);
    }
    return answered.size();
  }

  /** Of the member that answers first. If that agrees, this voter's is not the one wrong clock. */
  private Optional<Duration> firstOffset() throws InterruptedException {
    Roster roster = context.log().read(LogState::roster);
    List<String> members =
        Stream.concat(roster.voters().stream(), othersIn(roster))
            .filter(it -> !it.equals(context.self()))
            .limit(ENOUGH - 1)
            .toList();
    if (members.size() < ENOUGH - 1) {
      return Optional.empty();
    }
    return Parallel.askEachUntilAnswered(members, Duration.ZERO, this::offsetOf)
        .answers()
        .values()
        .stream()
        .findAny();
  }

  private static Stream<String> othersIn(Roster roster) {
    return roster.members().keySet().stream().filter(it -> !roster.hasVoter(it));
  }

  private static boolean isLarge(Duration offset) {
    return offset.abs().compareTo(TOLERANCE) > 0;
  }

  private List<Duration> ask(List<String> members) throws InterruptedException {
    // A voter that is lost must not hold up every night.
    Duration quiet = context.timing().witnessWait();
    return List.copyOf(
        Parallel.askEachUntilQuiet(members, quiet, this::offsetOf).answers().values());
  }

  private Duration offsetOf(String member) throws InterruptedException {
    long theirs =
        TIME.ask(context.transport(), member, Call.Nothing.NOTHING, context.timing().witnessWait());
    return Duration.ofMillis(theirs - context.clock().millis());
  }
}
