package nearjoin.lab.workload;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** When each record of one office was added, corrected and deleted. Indexes are never reused. */
final class OfficeHistory {
  /** One day's changes. It adds the indexes from firstAdded up to end; the arrays ascend. */
  private record Day(int firstAdded, int end, int[] corrected, int[] deleted) {}

  private final List<Day> days = new ArrayList<>();
  private final IntIntHashMap deletionDays = new IntIntHashMap();

  OfficeHistory(int initialRecords) {
    days.add(new Day(0, initialRecords, new int[0], new int[0]));
  }

  /** Appends a day. Corrections and deletions touch distinct records that lived the day before. */
  void addDay(DayKind kind, int changes, Dice dice) {
    int end = days.getLast().end();
    int deletions = Math.min(round(changes * kind.deletions, dice), liveAtEnd());
    int corrections =
        Math.min(
            round(changes * kind.corrections, dice), Math.min(changes, liveAtEnd()) - deletions);
    int[] touched =
        IntStream.generate(() -> dice.below(end))
            .filter(index -> !deletionDays.containsKey(index))
            .distinct()
            .limit(deletions + corrections)
            .toArray();
    int[] deleted = Arrays.stream(touched, 0, deletions).sorted().toArray();
    int[] corrected = Arrays.stream(touched, deletions, touched.length).sorted().toArray();
    for (int index : deleted) {
      deletionDays.put(index, days.size());
    }
    days.add(new Day(end, end + changes - touched.length, corrected, deleted));
  }

  int liveAtEnd() {
    return days.getLast().end() - deletionDays.size();
  }

  /** How many indexes were given out up to and on the day. */
  int end(int day) {
    return days.get(day).end();
  }

  int firstAdded(int day) {
    return days.get(day).firstAdded();
  }

  int dayAdded(int index) {
    int day = 0;
    while (index >= end(day)) {
      day++;
    }
    return day;
  }

  boolean isLive(int index, int day) {
    return index < end(day) && deletionDays.getOrDefault(index, Integer.MAX_VALUE) > day;
  }

  boolean isCorrectedOn(int index, int day) {
    return Arrays.binarySearch(days.get(day).corrected(), index) >= 0;
  }

  IntStream written(int day) {
    Day changes = days.get(day);
    return IntStream.concat(
        Arrays.stream(changes.corrected()), IntStream.range(changes.firstAdded(), changes.end()));
  }

  IntStream deleted(int day) {
    return Arrays.stream(days.get(day).deleted());
  }

  /** Rounds at random, so that small offices get their share of rare changes too. */
  private static int round(double expected, Dice dice) {
    return (int) (expected + dice.unit());
  }
}
