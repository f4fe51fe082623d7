package nearjoin.verdicts.model;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/** How an office has a once confirmed record at a run's cutoff. Stored by their places here. */
public enum Presence {
  /** The office has yet to tell. */
  UNKNOWN,
  DELETED,
  /** It has been written since it was confirmed, and is still compared. */
  EDITED,
  UNEDITED,
  /** The confirmed rules pass over it, or over a column that they read then. */
  UNREAD,
  /** An accepted loss may have taken the confirmed text. */
  LOST,
  RETIRED;

  static Presence read(ByteReader in) {
    return values()[in.below(values().length)];
  }

  @SuppressWarnings("EnumOrdinal")
  void write(ByteWriter out) {
    out.number(ordinal());
  }
}
