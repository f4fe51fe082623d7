package nearjoin.history;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One pass through an interim result, with all that it says of itself.
 *
 * @param base the complete run that it builds on, or 0
 * @param cutoffs the sequence number as of which it has each office, if it has it at all
 * @param lackingOwners the owners of the cells that it lacks
 */
public record InterimReading(
    long run,
    long base,
    Map<String, Long> cutoffs,
    Set<String> lackingOffices,
    Set<String> lackingOwners,
    List<Pair> pairs) {

  /** Whether it has all that can be had without these offices. */
  public boolean lacksOnly(Set<String> offices) {
    return offices.containsAll(lackingOffices) && offices.containsAll(lackingOwners);
  }
}
