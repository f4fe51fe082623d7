package nearjoin.server.review;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import nearjoin.results.segment.LiveSegment;
import nearjoin.verdicts.model.Precedence;

/** What a verdict from before its cluster grew, or on another rule's, says of a record. */
public enum EarlierVerdict {
  @JsonProperty("duplicate")
  DUPLICATE,
  @JsonProperty("distinct")
  DISTINCT,
  @JsonProperty("unsure")
  UNSURE,
  @JsonProperty("pending")
  PENDING;

  /** Empty also once the whole cluster has a verdict. */
  static Optional<EarlierVerdict> on(Review review, int record) {
    LiveSegment home = review.result().segments().ofRecord(record);
    // Under one rule, a part has at least three records, and is not the whole.
    if ((home.clusters().size(home.clusters().of(record - home.firstRecord())) <= 3
            && review.result().rules().size() == 1)
        || review.verdicts().serial() == 0) {
      return Optional.empty();
    }
    return switch (review.verdicts().index().of(home).stateByParts(home, record)) {
      case OPEN ->
          partsAround(review, record).stream()
              .filter(it -> it.has(record - home.firstRecord()))
              .findAny()
              .map(_ -> UNSURE);
      case CONFIRMED -> Optional.of(DUPLICATE);
      case CLEARED -> Optional.of(DISTINCT);
      case PENDING -> Optional.of(PENDING);
    };
  }

  /** How many of a cluster's records have each, among those that the user may see. */
  static SortedMap<EarlierVerdict, Long> countIn(Review review, int[] cluster) {
    return Arrays.stream(cluster)
        .filter(review::sees)
        .boxed()
        .flatMap(record -> on(review, record).stream())
        .collect(Collectors.groupingBy(it -> it, TreeMap::new, Collectors.counting()));
  }

  /** The parts of a record's cluster whose verdicts count for some of its pairs. */
  static List<Precedence.Part> partsAround(Review review, int record) {
    LiveSegment home = review.result().segments().ofRecord(record);
    return review.verdicts().serial() == 0
        ? List.of()
        : review
            .verdicts()
            .index()
            .of(home)
            .precedenceIn(home.clusters().of(record - home.firstRecord()))
            .shown();
  }
}
