package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.function.Predicate;
import nearjoin.entities.Link;
import nearjoin.entities.Links;

/**
 * The run log's copy of the links that runs have taken in, so that they outlast the loss of a
 * table.
 *
 * @param run that of the table which has these links
 * @param whole false while that table has links from before cluster version 4 which it lacks
 * @param encoded each a {@link Link}, whose state means nothing
 */
public record LinkCopy(
    @JsonProperty("run") long run,
    @JsonProperty("whole") boolean whole,
    @JsonProperty("encoded") List<byte[]> encoded) {
  static final LinkCopy EMPTY = new LinkCopy(0, false, List.of());

  public Links links() {
    return new Links(encoded.stream().map(Link::decode).toList());
  }

  LinkCopy with(long newRun, boolean isWhole, List<Link> changes) {
    return new LinkCopy(
        newRun,
        isWhole,
        changes.isEmpty()
            ? encoded
            : links().with(changes).all().stream().map(Link::encode).toList());
  }

  LinkCopy keeping(Predicate<byte[]> stays) {
    return new LinkCopy(run, whole, encoded.stream().filter(stays).toList());
  }
}
