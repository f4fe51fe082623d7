package nearjoin.server.review;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import nearjoin.server.review.Window.Page;

/**
 * A page of clusters, with what a write must name to be about this very list.
 *
 * @param digest the result's, within which the clusters keep their numbers
 * @param revision how far the verdicts and assignments had come, for a {@link BulkVerdict}
 */
public record ClusterList(@JsonUnwrapped Page<ClusterRow> page, String digest, long revision) {

  /** Takes a page that was made in this review. */
  public static ClusterList of(Review review, Page<ClusterRow> page) {
    return new ClusterList(page, review.digest(), review.verdicts().serial());
  }
}
