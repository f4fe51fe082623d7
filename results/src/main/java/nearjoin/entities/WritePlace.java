package nearjoin.entities;

import com.fasterxml.jackson.annotation.JsonProperty;

/** A place among one office's writes. Sequence numbers can repeat after an accepted loss. */
public record WritePlace(
    @JsonProperty("incarnation") int incarnation, @JsonProperty("sequence") long sequence) {
  boolean follows(WritePlace other) {
    return incarnation != other.incarnation
        ? incarnation > other.incarnation
        : sequence > other.sequence;
  }
}
