package nearjoin.join.signatures.messages;

import java.util.List;
import java.util.Optional;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * What a hub holds of the cells in some {@link CopyOrders}.
 *
 * @param roomBytes how much more of its disk copies may take
 * @param cells by number
 */
public record CopyReport(long roomBytes, List<Cell> cells) {
  /**
   * One cell.
   *
   * @param highestEpoch the highest that the hub has seen
   * @param ticket 0 unless it is a standby
   * @param full whether it has given up its copy for want of room
   */
  public record Cell(long highestEpoch, long ticket, boolean full, Optional<Commit> commit) {}

  /**
   * A state of a cell that its head has committed.
   *
   * @param bytes those of all its files
   */
  public record Commit(long manifestHash, long baseRun, long bytes) {}

  public byte[] encode() {
    ByteWriter out = Versioned.writer(1).number(roomBytes);
    return out.list(cells, cell -> write(cell, out)).toBytes();
  }

  public static CopyReport decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, CopyReport.class);
    return new CopyReport(in.number(), in.list(() -> read(in)));
  }

  private static void write(Cell cell, ByteWriter out) {
    out.number(cell.highestEpoch()).number(cell.ticket()).flag(cell.full());
    out.flag(cell.commit().isPresent());
    cell.commit()
        .ifPresent(
            it -> out.fixed(it.manifestHash(), Long.BYTES).number(it.baseRun()).number(it.bytes()));
  }

  private static Cell read(ByteReader in) {
    return new Cell(
        in.number(),
        in.number(),
        in.flag(),
        in.flag()
            ? Optional.of(new Commit(in.fixed(Long.BYTES), in.number(), in.number()))
            : Optional.empty());
  }
}
