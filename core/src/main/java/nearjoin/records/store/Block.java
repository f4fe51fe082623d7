package nearjoin.records.store;

import java.util.ArrayList;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * Some consecutive writes, and the position after them. The entries stand outside the compressed
 * part, so that a start can rebuild the index, and a scan skip a block, without unpacking it.
 *
 * <pre>
 * end       incarnation, sequence, running hash (8), records, data bytes
 * horizon   0 or 1
 * entries   count, then each: end's sequence - sequence, sequence - target (or 0), kind, hash of
 *           the id (4). Kinds 2 and 3 go on: 1 and the source (8), or 0 for the block's last source
 * text      its length, then its zstd form. Each entry: length, id, length, fields
 * </pre>
 *
 * The kinds are 0 for a put, 1 for a deletion, and from release 0.5.0 on, 2 for a source's put and
 * 3 for a claim. Numbers without a size are LEB128. In a block that ends at 7, the entry {@code 01
 * 04 00 ...} is write 6, a put that replaces version 2. A deletion without a target is a {@link
 * Tombstone}.
 *
 * @param horizon whether the log up to here is compacted: it holds only what is live at {@code
 *     end}, and tombstones
 */
record Block(Position end, boolean horizon, List<Entry> entries, int textBytes, byte[] packedText) {
  /** The text at which a block is full. Larger blocks shrink more, but slow scattered reads. */
  static final int TARGET_TEXT_BYTES = 8 << 10;

  private static final Kind[] KINDS = Kind.values();

  /** What a write does. The log holds the ordinal. */
  enum Kind {
    PUT,
    DELETION,
    SOURCE_PUT,
    /** Gives a live version to a source, and changes no record. */
    CLAIM;

    boolean hasSource() {
      return this == SOURCE_PUT || this == CLAIM;
    }
  }

  /**
   * One write.
   *
   * @param target the version that this write ends or claims, or 0
   */
  record Entry(long sequence, long target, Kind kind, int idHash, long source) {
    static Entry put(long sequence, long replaced, int idHash, long source) {
      Kind kind = source == WriteGuard.NO_SOURCE ? Kind.PUT : Kind.SOURCE_PUT;
      return new Entry(sequence, replaced, kind, idHash, source);
    }

    boolean makesVersion() {
      return kind == Kind.PUT || kind == Kind.SOURCE_PUT;
    }
  }

  @SuppressWarnings("EnumOrdinal")
  byte[] encode() {
    ByteWriter out = end.write(new ByteWriter()).flag(horizon).number(entries.size());
    long source = WriteGuard.NO_SOURCE;
    for (Entry entry : entries) {
      out.number(end.sequence() - entry.sequence())
          .number(entry.target() == 0 ? 0 : entry.sequence() - entry.target())
          .number(entry.kind().ordinal())
          .fixed(entry.idHash(), Integer.BYTES);
      if (entry.kind().hasSource()) {
        out.flag(entry.source() != source);
        if (entry.source() != source) {
          source = entry.source();
          out.fixed(source, Long.BYTES);
        }
      }
    }
    return out.number(textBytes).raw(packedText).toBytes();
  }

  static Block decode(Frame frame) {
    ByteReader in = frame.reader();
    Position end = Position.read(in);
    boolean horizon = in.flag();
    List<Entry> entries = readEntries(in, end);
    return new Block(end, horizon, entries, in.below(Frame.MAX_BYTES), in.raw(in.remaining()));
  }

  static void appendText(ByteWriter text, Version version) {
    text.text(version.id()).bytes(version.fields());
  }

  /** One version for each entry. A deletion's has no fields, and a claim's has its source. */
  List<Version> versions(byte[] text) {
    ByteReader in = new ByteReader(text);
    List<Version> versions = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      versions.add(new Version(entry.sequence(), in.text(), in.bytes()));
    }
    return versions;
  }

  private static List<Entry> readEntries(ByteReader in, Position end) {
    List<Entry> entries = new ArrayList<>();
    long lastSource = WriteGuard.NO_SOURCE;
    for (int left = in.count(); left > 0; left--) {
      long sequence = end.sequence() - in.number();
      long distance = in.number();
      Kind kind = KINDS[in.below(KINDS.length)];
      int idHash = (int) in.fixed(Integer.BYTES);
      if (kind.hasSource() && in.flag()) {
        lastSource = in.fixed(Long.BYTES);
      }
      long source = kind.hasSource() ? lastSource : WriteGuard.NO_SOURCE;
      entries.add(
          new Entry(sequence, distance == 0 ? 0 : sequence - distance, kind, idHash, source));
    }
    return entries;
  }
}
