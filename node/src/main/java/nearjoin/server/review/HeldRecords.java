package nearjoin.server.review;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Position;
import nearjoin.records.store.Version;
import nearjoin.server.node.office.RecordsAtCutoff;
import org.jspecify.annotations.Nullable;

/**
 * Records of one office as they were in a run, fetched from their home.
 *
 * @param versions by id; a record that the run did not hold is left out
 * @param failure why the office could not tell, as a sentence
 */
record HeldRecords(Map<String, Version> versions, @Nullable String failure) {

  /** {@code onlyFields} is null for whole records. */
  static HeldRecords fetch(
      Review review, String office, List<String> ids, @Nullable List<String> onlyFields)
      throws InterruptedException {
    return fetch(review, office, review.pinned().report().cutoffs().get(office), ids, onlyFields);
  }

  /** As of another cutoff, for a pair that an interim result has from an earlier run. */
  static HeldRecords fetch(
      Review review,
      String office,
      @Nullable Position cutoff,
      List<String> ids,
      @Nullable List<String> onlyFields)
      throws InterruptedException {
    if (cutoff == null) {
      return new HeldRecords(Map.of(), office + " is not in this run.");
    }
    return fetch(review, office, new RecordsAtCutoff(ids, cutoff, onlyFields));
  }

  /** Not as it was in the run, but as it is now. */
  static HeldRecords fetchLatest(Review review, String office, String id)
      throws InterruptedException {
    return fetch(review, office, new RecordsAtCutoff(List.of(id), null, null));
  }

  private static HeldRecords fetch(Review review, String office, RecordsAtCutoff request)
      throws InterruptedException {
    try {
      List<Version> found = review.control().fetchRecords(office, request);
      return new HeldRecords(found.stream().collect(Collectors.toMap(Version::id, it -> it)), null);
    } catch (NearjoinException e) {
      return new HeldRecords(Map.of(), explain(office, e));
    }
  }

  static String explain(String office, NearjoinException failure) {
    return failure.code() == ErrorCode.UNREACHABLE
        ? office + " is down or cut off, so its records cannot be shown now."
        : office + " cannot show its records of this run: " + failure.getMessage();
  }
}
