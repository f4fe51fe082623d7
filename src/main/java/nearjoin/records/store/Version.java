package nearjoin.records.store;

/**
 * One immutable version of a record, named by the sequence number of its write.
 *
 * @param fields a UTF-8 JSON object with every field but the id
 */
public record Version(long sequence, String id, byte[] fields) {}
