package nearjoin.cluster.log.ratis;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Comparator;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** A place in the log, ordered as Raft orders candidates: by term, then by index. */
record LogPosition(@JsonProperty("term") long term, @JsonProperty("index") long index)
    implements Comparable<LogPosition> {
  /** Ratis's first term is 1, and a candidate with an empty log sends these zeros. */
  static final LogPosition NONE = new LogPosition(0, 0);

  private static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::term).thenComparingLong(LogPosition::index);

  static LogPosition of(@Nullable TermIndex place) {
    return place == null || place.getTerm() <= 0
        ? NONE
        : new LogPosition(place.getTerm(), place.getIndex());
  }

  long epoch() {
    return Epochs.of(term);
  }

  @Override
  public int compareTo(LogPosition other) {
    return ORDER.compare(this, other);
  }
}
