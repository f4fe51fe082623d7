package nearjoin.join.signatures.leader;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.join.signatures.messages.RisenWord;
import nearjoin.join.signatures.plan.MovedWords;

/** Weighs what some offices say of their words, and chooses those that are worth moving. */
final class AmendmentDraft {
  private static final int MOST_WORDS = 512;

  /** Of all new records, for a word of a clause and for one by itself. */
  private static final double LEAST_SHARE_IN_CLAUSE = 1.0 / 500;

  private static final double LEAST_SHARE_ALONE = 1.0 / 16;

  /**
   * The records that may be signed again for each new one that has the word. A clause makes crowds
   * on every night from now on, and a word by itself only takes up a rank.
   */
  private static final double MOST_COST_IN_CLAUSE = 8;

  private static final double MOST_COST_ALONE = 0.25;

  private static final class Evidence {
    int reports;
    double newHolders;
    double newHoldersInClause;
    double signedHolders;

    boolean inClause() {
      return 2 * newHoldersInClause >= newHolders;
    }
  }

  private final SortedMap<Integer, Evidence> byWord = new TreeMap<>();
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
      evidence.newHolders += holders;
      evidence.newHoldersInClause += word.inClause() ? holders : 0;
    }
  }

  /** Ends the reports. Keeps the words that are common enough, and returns them ascending. */
  int[] shortlist(MovedWords order) {
    List<Map.Entry<Integer, Evidence>> kept =
        byWord.entrySet().stream()
            .filter(it -> !order.contains(it.getKey()) && isCommon(it.getValue()))
            .sorted(Comparator.comparingDouble(it -> -newHolders(it.getValue())))
            .limit(Math.clamp(MovedWords.MOST - order.count(), 0, MOST_WORDS))
            .map(Map.Entry::copyOf)
            .toList();
    byWord.clear();
    kept.forEach(it -> byWord.put(it.getKey(), it.getValue()));
    return byWord.keySet().stream().mapToInt(Integer::intValue).toArray();
  }

  /** Takes how many of an office's records have each word of the shortlist. */
  void addHolders(long records, List<Long> holders) {
    if (holders.size() == byWord.size()) {
      countedRecords += (double) records;
      var counts = holders.iterator();
      byWord.values().forEach(evidence -> evidence.signedHolders += counts.next().doubleValue());
    }
  }

  /** Ascending. None if no office has said what they would cost. */
  int[] worthMoving() {
    return byWord.entrySet().stream()
        .filter(it -> countedRecords > 0 && repays(it.getValue()))
        .mapToInt(Map.Entry::getKey)
        .toArray();
  }

  private boolean isCommon(Evidence word) {
    return newHolders(word)
        >= allWrites * (word.inClause() ? LEAST_SHARE_IN_CLAUSE : LEAST_SHARE_ALONE);
  }

  private boolean repays(Evidence word) {
    return word.signedHolders * allRecords / countedRecords
        <= newHolders(word) * (word.inClause() ? MOST_COST_IN_CLAUSE : MOST_COST_ALONE);
  }

  /** A word that only one office reports may be its own, and says nothing about those not asked. */
  private double newHolders(Evidence word) {
    return word.reports == 1 ? word.newHolders : word.newHolders * allWrites / reportedWrites;
  }
}
