package nearjoin.results.format;

import java.util.List;
import nearjoin.results.RecordDetails;
import nearjoin.results.ResultHeap;
import nearjoin.results.Vocabulary;

/** {@link RecordDetails} in a {@link Scratch} file. */
record PagedDetails(
    List<String> kinds, PackedNumbers kindNumbers, PackedNumbers digests, ByteStrings ids)
    implements RecordDetails {
  static PagedDetails copyOf(RecordDetails details, int size, Scratch scratch) {
    Vocabulary kinds = new Vocabulary();
    PagedReader in =
        scratch.add(
            out ->
                out.numbers(size, at -> kinds.numberOf(details.kind(at)))
                    .numbers(size, details::digest)
                    .strings(size, details::storedId));
    return new PagedDetails(kinds.texts(), in.numbers(), in.numbers(), in.strings());
  }

  @Override
  public byte[] storedId(int place) {
    return ids.get(place);
  }

  @Override
  public int idLength(int place) {
    return ids.length(place);
  }

  @Override
  public String kind(int place) {
    return kinds.get(kindNumbers.getInt(place));
  }

  @Override
  public int digest(int place) {
    return digests.getInt(place);
  }

  @Override
  public long heapBytes() {
    return ResultHeap.bytesFor(kinds);
  }
}
