package nearjoin.cluster.coordinator;

import java.util.List;
import nearjoin.join.Join;
import nearjoin.join.OverlappingJoin;

/** A node's part in each protocol. */
public record Joins(Join postings, OverlappingJoin signatures) implements AutoCloseable {
  @Override
  public void close() throws Exception {
    for (Object join : List.of(signatures, postings)) {
      if (join instanceof AutoCloseable closeable) {
        closeable.close();
      }
    }
  }
}
