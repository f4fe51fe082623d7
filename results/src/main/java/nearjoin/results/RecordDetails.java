package nearjoin.results;

/** All but the sequence numbers of some {@link OfficeRecords}, by their places. */
public interface RecordDetails {
  /** In the form of {@link StoredIds}. */
  byte[] storedId(int place);

  int idLength(int place);

  String kind(int place);

  int digest(int place);

  /** About what they take, beyond the share of the heap that scratch files have. */
  long heapBytes();
}
