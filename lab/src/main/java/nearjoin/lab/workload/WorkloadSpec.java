package nearjoin.lab.workload;

import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * All that a workload depends on.
 *
 * @param records how many there are on day 0
 * @param stormSize the members of each of the storm's two clusters on day 0
 * @param days the days after day 0
 * @param equalOffices whether all offices start with as many records, instead of spreading 32-fold
 * @param noticeWords the length of a notice day's notice
 */
public record WorkloadSpec(
    long records,
    int offices,
    Profile profile,
    long seed,
    int stormSize,
    List<DayKind> days,
    boolean equalOffices,
    int noticeWords) {
  public static final int USUAL_NOTICE_WORDS = 30;

  private static final int MAX_NOTICE_WORDS = 1_000;
  private static final long MAX_RECORDS = 10_000_000_000L;

  /** An office numbers its records with an int, and the largest has under 4 times the mean. */
  private static final long MAX_MEAN_OFFICE = 100_000_000;

  private static final int MAX_OFFICES = 10_000;
  private static final int MAX_DAYS = 100;
  private static final int USUAL_STORM_SIZE = 50_000;

  public WorkloadSpec {
    requireWithin("The number of offices", offices, 1, MAX_OFFICES);
    requireWithin(
        "The number of records", records, 0, Math.min(MAX_RECORDS, MAX_MEAN_OFFICE * offices));
    requireWithin("The number of days", days.size(), 0, MAX_DAYS);
    requireWithin("The number of words in a notice", noticeWords, 1, MAX_NOTICE_WORDS);
    requireWithin("The storm size for " + records + " records", stormSize, 0, records / 4);
    if (days.contains(DayKind.ONE_MORE) && profile != Profile.CLUSTERS) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "Only the clusters profile has one-more days; this one is " + profile + ".");
    }
    if (stormSize > 0 && profile == Profile.OWNERS) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "The owners profile has no storm.");
    }
    days = List.copyOf(days);
  }

  /** A workload of day 0 alone. */
  public static WorkloadSpec of(long records, int offices, Profile profile, long seed) {
    int stormSize = profile == Profile.STORM ? (int) Math.min(USUAL_STORM_SIZE, records / 20) : 0;
    return new WorkloadSpec(
        records, offices, profile, seed, stormSize, List.of(), false, USUAL_NOTICE_WORDS);
  }

  public WorkloadSpec withDays(List<DayKind> laterDays) {
    return new WorkloadSpec(
        records, offices, profile, seed, stormSize, laterDays, equalOffices, noticeWords);
  }

  /** With so many later days, whose kinds go round the cycle. */
  public WorkloadSpec withDays(int count, List<DayKind> cycle) {
    requireWithin("The number of days", count, 0, MAX_DAYS);
    return withDays(
        IntStream.range(0, count).mapToObj(day -> cycle.get(day % cycle.size())).toList());
  }

  public WorkloadSpec withStormSize(int members) {
    return new WorkloadSpec(
        records, offices, profile, seed, members, days, equalOffices, noticeWords);
  }

  public WorkloadSpec withEqualOffices(boolean equal) {
    return new WorkloadSpec(records, offices, profile, seed, stormSize, days, equal, noticeWords);
  }

  public WorkloadSpec withNoticeWords(int words) {
    return new WorkloadSpec(records, offices, profile, seed, stormSize, days, equalOffices, words);
  }

  private static void requireWithin(String what, long found, long least, long most) {
    if (found < least || found > most) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "%s must be from %d to %d; found %d.".formatted(what, least, most, found));
    }
  }
}
