package nearjoin.trial;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import org.jspecify.annotations.Nullable;

/**
 * What a trial expects. With a planned registry, every range is for that.
 *
 * @param loaded the offices that answered, and their records
 * @param dataBytes of the planned registry, if there is one
 * @param absent the offices that did not answer, each with the reason. Their records are left out
 * @param pairs of records, however many rules find each
 * @param pairsOfRules the sum of the rules' pairs, which a run stores
 * @param bottleneck a sentence that says what limits the first run
 * @param bytesMoved by the trial itself, as for {@code seconds}
 * @param accuracy null unless there were labels or questions
 * @param positions where each office's log stood
 */
public record TrialReport(
    long seed,
    Size loaded,
    @Nullable Size planned,
    long dataBytes,
    Map<String, String> absent,
    List<RuleReport> rules,
    Range pairs,
    Range pairsOfRules,
    Cost firstRun,
    Cost night,
    String bottleneck,
    long bytesMoved,
    double seconds,
    @Nullable Accuracy accuracy,
    List<RecordPair> questions,
    @JsonIgnore Map<String, Position> positions,
    @JsonIgnore MatchSettings settings) {

  /** What a run takes. */
  public record Cost(Range bytes, Range seconds) {}

  /**
   * One rule's part.
   *
   * @param rule empty in a cluster without rules
   * @param byRole whether its fields are roles
   * @param same the names of each field that must agree
   * @param records the loaded ones that have tokens under it
   * @param offices how many have such a record
   * @param unseenCluster the most loaded records that a cluster can have, and still escape one
   *     sample in twenty. The range of pairs does not allow for it
   */
  public record RuleReport(
      String rule,
      String threshold,
      String tokeniser,
      List<String> fields,
      boolean byRole,
      List<List<String>> same,
      long records,
      int offices,
      int sampled,
      long sampledWithPartners,
      long mostPartners,
      long unseenCluster,
      Range pairs,
      Range bytes,
      Map<String, Long> bytesByPart,
      List<Example> examples) {}

  /**
   * A pair that a run would report.
   *
   * @param partnersOfA in all offices. Many are the sign of a rule that is too loose
   */
  public record Example(
      String officeA,
      String idA,
      String officeB,
      String idB,
      int overlap,
      int union,
      BigDecimal jaccard,
      long partnersOfA) {}
}
