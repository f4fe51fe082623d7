package nearjoin.trial;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How well rules agree with the labels.
 *
 * @param labelsUsed those whose two records were found
 * @param precision of all rules together, among the labelled pairs that they find
 * @param recall the share of the pairs labelled as the same that any rule finds
 * @param thresholds for each rule, its own and some around it, ascending
 */
public record Accuracy(
    int labelsUsed,
    @Nullable Share precision,
    @Nullable Share recall,
    Map<String, List<Row>> thresholds) {
  /**
   * One rule at one threshold.
   *
   * @param precision each band of scores weighs by its pairs, however many labels it has
   * @param largestCluster a drawn record with its partners. Chains can make a cluster far larger
   */
  public record Row(
      String threshold,
      Range pairs,
      @Nullable Share precision,
      @Nullable Share recall,
      long largestCluster) {}
}
