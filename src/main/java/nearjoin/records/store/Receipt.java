package nearjoin.records.store;

/**
 * The acknowledgement of one change.
 *
 * @param sequence every snapshot from this number on shows the change, until a later one. For a put
 *     it names the version, even if that was there already
 * @param changed false if the record already had this content, or was already absent
 */
public record Receipt(long sequence, boolean changed) {}
