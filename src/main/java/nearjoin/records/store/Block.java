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
 * entries   count, then each: end's sequence - sequence, sequence - replaced (or 0), 0 or 1 for
 *           a deletion, hash of the id (4)
 * text      its length, then its zstd form. Each entry: length, id, length, fields
 * </pre>
 *
 * Numbers without a size are LEB128. In a block that ends at 7, the entry {@code 01 04 00 ...} is
 * write 6, a put that replaces version 2.
 *
 * @param horizon whether the log up to here is compacted: it holds only what is live at {@code end}
 */
record Block(Position end, boolean horizon, List<Entry> entries, int textBytes, byte[] packedText) {
  /** The text at which a block is full. Larger blocks shrink more, but slow scattered reads. */
  static final int TARGET_TEXT_BYTES = 8 << 10;

  /**
   * One write.
   *
   * @param replaced the version that this write ends, or 0
   */
  record Entry(long sequence, long replaced, boolean deletion, int idHash) {}

  byte[] encode() {
    ByteWriter out = end.write(new ByteWriter()).flag(horizon);
    out.list(
        entries,
        entry ->
            out.number(end.sequence() - entry.sequence())
                .number(entry.replaced() == 0 ? 0 : entry.sequence() - entry.replaced())
                .flag(entry.deletion())
                .fixed(entry.idHash(), Integer.BYTES));
    return out.number(textBytes).raw(packedText).toBytes();
  }

  static Block decode(Frame frame) {
    ByteReader in = frame.reader();
    Position end = Position.read(in);
    boolean horizon = in.flag();
    List<Entry> entries = in.list(() -> readEntry(in, end));
    return new Block(end, horizon, entries, in.below(Frame.MAX_BYTES), in.raw(in.remaining()));
  }

  static void appendText(ByteWriter text, Version version) {
    text.text(version.id()).bytes(version.fields());
  }

  /** One version for each entry. A deletion's has no fields. */
  List<Version> versions(byte[] text) {
    ByteReader in = new ByteReader(text);
    List<Version> versions = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      versions.add(new Version(entry.sequence(), in.text(), in.bytes()));
    }
    return versions;
  }

  private static Entry readEntry(ByteReader in, Position end) {
    long sequence = end.sequence() - in.number();
    long distance = in.number();
    long replaced = distance == 0 ? 0 : sequence - distance;
    return new Entry(sequence, replaced, in.flag(), (int) in.fixed(Integer.BYTES));
  }
}
