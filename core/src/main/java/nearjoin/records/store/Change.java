package nearjoin.records.store;

import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.ValidRecord;

/**
 * A put or a delete, validated, measured and hashed on the caller's thread instead of the writer's.
 */
public final class Change {
  private final String id;
  private final byte[] fields;
  private final int valueBytes;
  private final long idHash;
  private final long fieldsHash;
  private final boolean once;
  private final boolean exclusive;

  private Change(String id, byte[] fields, int valueBytes, boolean once) {
    this(id, fields, valueBytes, once, false);
  }

  private Change(String id, byte[] fields, int valueBytes, boolean once, boolean exclusive) {
    this.exclusive = exclusive;
    this.once = once;
    this.id = id;
    this.fields = fields;
    this.valueBytes = valueBytes;
    idHash = Positions.hash(id);
    fieldsHash = Fields.digest(fields);
  }

  public static Change put(ValidRecord record) {
    return new Change(record.id(), record.fields(), record.valueBytes(), false);
  }

  public static Change delete(String id) {
    return new Change(ValidRecord.checkId(id), new byte[0], 0, false);
  }

  /** For a step that is repeated. It is not logged if the log has the id as deleted already. */
  public static Change deleteOnce(String id) {
    return new Change(ValidRecord.checkId(id), new byte[0], 0, true);
  }

  /** The same, but left out if an equal change has come since its guard's {@code after}. */
  public Change exclusive() {
    return new Change(id, fields, valueBytes, once, true);
  }

  /** Equal changes have the same. */
  public long digest() {
    return 31 * idHash + fieldsHash;
  }

  boolean isExclusive() {
    return exclusive;
  }

  public String id() {
    return id;
  }

  /** No record is without bytes: the least is an empty JSON object. */
  boolean isDelete() {
    return fields.length == 0;
  }

  boolean isOnce() {
    return once;
  }

  byte[] fields() {
    return fields;
  }

  int valueBytes() {
    return valueBytes;
  }

  long idHash() {
    return idHash;
  }

  long fieldsHash() {
    return fieldsHash;
  }
}
