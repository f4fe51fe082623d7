package nearjoin.results;

/** What counting and listing a block's pairs needs to know of its records. */
public interface RecordOffices {
  /** Equal for records of one office. */
  int officeNumber(int record);

  /** The record's factor in a {@link PairChecksum}. */
  long checksum(int record);
}
