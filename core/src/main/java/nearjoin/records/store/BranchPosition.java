package nearjoin.records.store;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * A position, with the {@link Branch} of its last write. A store can always say whether its history
 * passes through one. As JSON it is a {@link Position} with one more field, so each reads as the
 * other.
 *
 * @param touches how many commits of {@link Touches} have followed that write. Only witnesses are
 *     told of them, so the binary form leaves them out
 */
public record BranchPosition(
    @JsonUnwrapped Position position,
    @JsonProperty("branch") @JsonInclude(JsonInclude.Include.NON_DEFAULT) long branch,
    @JsonProperty("touches") @JsonInclude(JsonInclude.Include.NON_DEFAULT) long touches) {
  public static final Comparator<BranchPosition> ORDER =
      Comparator.comparing(BranchPosition::position, Positions.ORDER)
          .thenComparingLong(BranchPosition::touches);

  public BranchPosition(Position position, long branch) {
    this(position, branch, 0);
  }

  /** Without the counts of records and bytes, on which no check of a history rests. */
  public static BranchPosition of(int incarnation, long sequence, long runningHash, long branch) {
    return new BranchPosition(new Position(incarnation, sequence, runningHash, 0, 0), branch);
  }

  /** Under the same keys. */
  public static Map<String, Position> positionsOf(Map<String, BranchPosition> all) {
    Map<String, Position> positions = new TreeMap<>();
    all.forEach((key, it) -> positions.put(key, it.position));
    return positions;
  }

  /** Under the same keys, for those that are in a branch. */
  public static Map<String, Long> branchesOf(Map<String, BranchPosition> all) {
    Map<String, Long> branches = new TreeMap<>();
    all.forEach((key, it) -> branches.put(key, it.branch));
    branches.values().removeIf(branch -> branch == Branch.NONE);
    return branches;
  }

  public BranchPosition withTouches(long count) {
    return new BranchPosition(position, branch, count);
  }

  public int incarnation() {
    return position.incarnation();
  }

  public long sequence() {
    return position.sequence();
  }

  public ByteWriter write(ByteWriter out) {
    return position.write(out).fixed(branch, Long.BYTES);
  }

  public static BranchPosition read(ByteReader in) {
    return new BranchPosition(Position.read(in), in.fixed(Long.BYTES));
  }
}
