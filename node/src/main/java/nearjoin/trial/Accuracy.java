package nearjoin.trial;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How well rules agree with the labels.
 *
 * @param labelsUsed those whose two records were found
 * @param labelsLeftOut the others
 * @param randomLabels whether the labelled duplicates are a random sample of all. If not, each
 *     recall's range begins at 0
 * @param precision of all rules together. Each band of scores weighs by its pairs, however many
 *     labels it has
 * @param recall the share of all duplicates that any rule finds
 * @param thresholds for each rule, its own and some around it, ascending
 */
public record Accuracy(
    int labelsUsed,
    int labelsLeftOut,
    boolean randomLabels,
    @Nullable Share precision,
    @Nullable Share recall,
    Map<String, List<Row>> thresholds) {
  /**
   * One rule at one threshold.
   *
   * @param largestCluster a drawn record with its partners. Chains can make a cluster far larger
   */
  public record Row(
      String threshold,
      Range pairs,
      @Nullable Share precision,
      @Nullable Share recall,
      long largestCluster) {}
}
