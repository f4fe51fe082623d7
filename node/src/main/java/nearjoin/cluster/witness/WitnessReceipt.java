package nearjoin.cluster.witness;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.store.BranchPosition;
import org.jspecify.annotations.Nullable;

/** A witness's answer to a {@link WitnessReport}: one byte for its kind, and then its fields. */
public sealed interface WitnessReceipt {
  /**
   * The position is on the witness's disk. Kind 0, or 1 with the tag (4).
   *
   * @param credentials from a voter, the tag of the office's share of them
   */
  record Held(OptionalInt credentials) implements WitnessReceipt {}

  /**
   * The report does not follow what the witness holds. The office must first find these positions
   * in its history. Kind 2, with the register's epoch (4), or 4 with the claimant (8) behind them.
   * Their touches come last.
   *
   * @param claimant the one process that has checked in as the office, 0 for several, or null
   */
  record HoldsOthers(int epoch, List<BranchPosition> positions, @Nullable Long claimant)
      implements WitnessReceipt {}

  /** The office may have moved or retired since its roster was current. Kind 3. */
  record RosterIsOld() implements WitnessReceipt {}

  default byte[] encode() {
    ByteWriter out = new ByteWriter();
    switch (this) {
      case Held(OptionalInt tag) when tag.isEmpty() -> out.oneByte(0);
      case Held(OptionalInt tag) -> out.oneByte(1).fixed(tag.getAsInt(), Integer.BYTES);
      case HoldsOthers others -> {
        out.oneByte(others.claimant() == null ? 2 : 4)
            .fixed(others.epoch(), Integer.BYTES)
            .list(others.positions(), it -> WitnessReport.write(it, out));
        Optional.ofNullable(others.claimant()).ifPresent(it -> out.fixed(it, Long.BYTES));
        WitnessReport.writeTouches(others.positions(), out);
      }
      case RosterIsOld _ -> out.oneByte(3);
    }
    return out.toBytes();
  }

  static WitnessReceipt decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    int kind = in.oneByte();
    return switch (kind) {
      case 0 -> new Held(OptionalInt.empty());
      case 1 -> new Held(OptionalInt.of((int) in.fixed(Integer.BYTES)));
      case 2, 4 -> {
        int epoch = (int) in.fixed(Integer.BYTES);
        List<BranchPosition> positions = in.list(() -> WitnessReport.readPosition(in));
        Long claimant = kind == 4 ? in.fixed(Long.BYTES) : null;
        yield new HoldsOthers(epoch, WitnessReport.readTouches(positions, in), claimant);
      }
      case 3 -> new RosterIsOld();
      default -> throw ByteReader.malformed("an unknown answer from a witness");
    };
  }
}
