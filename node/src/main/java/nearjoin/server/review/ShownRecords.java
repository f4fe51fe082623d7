package nearjoin.server.review;

import java.util.List;
import java.util.Optional;
import nearjoin.cluster.entities.LinkBook;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.entities.EntityTable;
import nearjoin.entities.Link;
import nearjoin.entities.Links;
import nearjoin.entities.RecordName;

/**
 * The records that a user may name in a link or comparison. Of other offices, a limited auditor may
 * name only those that their pairs or links show. Any answer but one refusal would tell whether an
 * office has some other id.
 */
public record ShownRecords(Review review, KeptResults kept) {
  /** Opens every result that can still be read, as the same user may see it. */
  public interface KeptResults {
    List<Review> open() throws InterruptedException;
  }

  boolean has(RecordName name) throws InterruptedException {
    if (review.sees(name.office()) || isPairedWithOwn(name, review)) {
      return true;
    }
    List<Review> results = kept.open();
    if (results.stream().anyMatch(it -> isPairedWithOwn(name, it))
        || isLinkedToOwn(name, new LinkBook(review.control().entities()).all())) {
      return true;
    }
    for (Review result : results) {
      Optional<EntityTable> table = review.control().entities().ofRun(result.run());
      if (table.isPresent() && isLinkedToOwn(name, table.get().links())) {
        return true;
      }
    }
    return false;
  }

  RecordName require(RecordName name) throws InterruptedException {
    if (has(name)) {
      return name;
    }
    throw new NearjoinException(
        ErrorCode.NOT_ALLOWED,
        "%s At %s it reaches only the records in its pairs and links. Ask an auditor of both offices."
            .formatted(review.beyondScope().getMessage(), name.office()));
  }

  private static boolean isPairedWithOwn(RecordName foreign, Review in) {
    return in.versions(foreign.office(), foreign.id())
        .anyMatch(
            record -> in.result().partners(record).stream().anyMatch(it -> in.sees(it.record())));
  }

  private boolean isLinkedToOwn(RecordName foreign, Links links) {
    return links.all().stream()
        .map(Link::ends)
        .anyMatch(
            ends -> ends.has(foreign) && ends.both().anyMatch(it -> review.sees(it.office())));
  }
}
