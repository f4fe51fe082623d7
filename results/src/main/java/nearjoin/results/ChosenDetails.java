package nearjoin.results;

import java.util.Arrays;
import java.util.List;

/**
 * The details of some records of several sources, which stay where they are.
 *
 * @param starts where each source begins, if all are laid end to end. None is empty
 * @param offsets for each place, how much later its record comes among them. That rarely changes,
 *     and so takes next to no room
 */
@SuppressWarnings("ArrayRecordComponent")
record ChosenDetails(List<RecordDetails> sources, int[] starts, NumberColumn offsets)
    implements RecordDetails {
  @Override
  public byte[] storedId(int place) {
    int at = place + offsets.getInt(place);
    int source = sourceOf(at);
    return sources.get(source).storedId(at - starts[source]);
  }

  @Override
  public int idLength(int place) {
    int at = place + offsets.getInt(place);
    int source = sourceOf(at);
    return sources.get(source).idLength(at - starts[source]);
  }

  @Override
  public String kind(int place) {
    int at = place + offsets.getInt(place);
    int source = sourceOf(at);
    return sources.get(source).kind(at - starts[source]);
  }

  @Override
  public int digest(int place) {
    int at = place + offsets.getInt(place);
    int source = sourceOf(at);
    return sources.get(source).digest(at - starts[source]);
  }

  @Override
  public long heapBytes() {
    return sources.stream().mapToLong(RecordDetails::heapBytes).sum();
  }

  private int sourceOf(int at) {
    int found = Arrays.binarySearch(starts, at);
    return found >= 0 ? found : -found - 2;
  }
}
