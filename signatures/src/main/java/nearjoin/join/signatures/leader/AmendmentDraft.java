package nearjoin.join.signatures.leader;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.join.signatures.messages.HoldersRequest;
import nearjoin.join.signatures.messages.RisenWord;
import nearjoin.join.signatures.plan.MovedWords;

/** Weighs what some offices say of their words, and chooses those that are worth moving. */
final class AmendmentDraft {
  private static final int MOST_WORDS = 512;

  /** Of all new records, for a word of a clause and for one by itself. */
  private static final double LEAST_SHARE_IN_CLAUSE = 1.0 / 500;

  private static final double LEAST_SHARE_ALONE = 1.0 / 16;

  /**
   * What moving a word is worth, in records signed again for each new one that has it. A clause
   * makes crowds on every night from now on, and a word by itself only takes up a rank.
   */
  private static final double WORTH_IN_CLAUSE = 2;

  private static final double WORTH_ALONE = 0.25;

  /** An amendment has at most so many records signed again for each of the night's writes. */
  private static final double MOST_SIGNED_AGAIN = 0.5;

  private static final class Evidence {
    int reports;
    double newHolders;
    double newHoldersInClause;
    double signedAtReporters;

    /** The signed records that have it, and no word before it in the shortlist. */
    double furtherHolders;

    boolean inClause() {
      return 2 * newHoldersInClause >= newHolders;
    }
  }

  private final SortedMap<Integer, Evidence> byWord = new TreeMap<>();
  private List<Map.Entry<Integer, Evidence>> shortlist = List.of();
  private final double allWrites;
  private final double allRecords;
  private double reportedWrites;
  private double countedRecords;

  /** Takes the new writes and the records of all offices, asked or not. */
  AmendmentDraft(long allWrites, long allRecords) {
    this.allWrites = (double) allWrites;
    this.allRecords = (double) allRecords;
  }

  void addReport(long writes, List<RisenWord> words) {
    reportedWrites += (double) writes;
    for (RisenWord word : words) {
      Evidence evidence = byWord.computeIfAbsent(word.word(), _ -> new Evidence());
      double holders = word.share() * (double) writes;
      evidence.reports++;
      evidence.signedAtReporters += (double) word.signed();
      evidence.newHolders += holders;
      evidence.newHoldersInClause += word.inClause() ? holders : 0;
    }
  }

  /** Ends the reports. Returns the words that are common enough, the cheapest to move first. */
  int[] shortlist(MovedWords order) {
    shortlist =
        byWord.entrySet().stream()
            .filter(it -> !order.contains(it.getKey()) && isCommon(it.getValue()))
            .sorted(
                Comparator.comparingDouble(
                    it -> (1 + it.getValue().signedAtReporters) / it.getValue().newHolders))
            .limit(Math.clamp(MovedWords.MOST - order.count(), 0, MOST_WORDS))
            .toList();
    return firstWords(shortlist.size());
  }

  /** Takes an office's answer to the {@link HoldersRequest} for the shortlist. */
  void addHolders(long records, List<Long> holders) {
    if (holders.size() == shortlist.size()) {
      countedRecords += (double) records;
      for (int at = 0; at < holders.size(); at++) {
        shortlist.get(at).getValue().furtherHolders += holders.get(at).doubleValue();
      }
    }
  }

  /** The start of the shortlist that gains most. None if no office has said what it would cost. */
  int[] worthMoving() {
    int best = 0;
    double bestGain = 0;
    double worth = 0;
    double cost = 0;
    for (int count = 1; count <= shortlist.size() && countedRecords > 0; count++) {
      Evidence word = shortlist.get(count - 1).getValue();
      worth += newHolders(word) * (word.inClause() ? WORTH_IN_CLAUSE : WORTH_ALONE);
      cost += word.furtherHolders * allRecords / countedRecords;
      if (cost <= MOST_SIGNED_AGAIN * allWrites && worth - cost > bestGain) {
        best = count;
        bestGain = worth - cost;
      }
    }
    return firstWords(best);
  }

  private int[] firstWords(int count) {
    return shortlist.stream().limit(count).mapToInt(Map.Entry::getKey).toArray();
  }

  private boolean isCommon(Evidence word) {
    return newHolders(word)
        >= allWrites * (word.inClause() ? LEAST_SHARE_IN_CLAUSE : LEAST_SHARE_ALONE);
  }

  /** A word that only one office reports may be its own, and says nothing about those not asked. */
  private double newHolders(Evidence word) {
    return word.reports == 1 ? word.newHolders : word.newHolders * allWrites / reportedWrites;
  }
}
