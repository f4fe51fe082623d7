package nearjoin.join.signatures.messages;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * Tells a hub who holds each cell. It answers with a {@link CopyReport}.
 *
 * @param newestRun with the base run, it tells a former leader from the present
 * @param cells by number
 */
public record CopyOrders(long newestRun, long baseRun, long planDigest, List<Cell> cells) {
  /**
   * One cell's hubs.
   *
   * @param paused whether the head must send nothing, since it may hold an erased record
   * @param standbys each with the ticket that it has reported, or 0
   * @param remote those of them that are not at the head's site
   */
  public record Cell(
      long epoch,
      String head,
      boolean paused,
      SortedMap<String, Long> standbys,
      List<String> remote,
      Limit limit) {}

  /** What the head may send to each standby, from the start of this run to that of the next. */
  public record Limit(long run, long bytes) {}

  public byte[] encode() {
    ByteWriter out =
        Versioned.writer(1).number(newestRun).number(baseRun).fixed(planDigest, Long.BYTES);
    return out.list(cells, cell -> write(cell, out)).toBytes();
  }

  public static CopyOrders decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, CopyOrders.class);
    return new CopyOrders(in.number(), in.number(), in.fixed(Long.BYTES), in.list(() -> read(in)));
  }

  private static void write(Cell cell, ByteWriter out) {
    out.number(cell.epoch()).text(cell.head()).flag(cell.paused()).list(cell.remote(), out::text);
    out.number(cell.limit().run()).number(cell.limit().bytes());
    out.list(cell.standbys().entrySet(), it -> out.text(it.getKey()).number(it.getValue()));
  }

  private static Cell read(ByteReader in) {
    Cell cell =
        new Cell(
            in.number(),
            in.text(),
            in.flag(),
            new TreeMap<>(),
            in.list(in::text),
            new Limit(in.number(), in.number()));
    for (int left = in.count(); left > 0; left--) {
      cell.standbys().put(in.text(), in.number());
    }
    return cell;
  }
}
