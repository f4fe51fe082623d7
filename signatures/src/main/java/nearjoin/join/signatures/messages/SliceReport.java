package nearjoin.join.signatures.messages;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * Where a cell's slices stand, for people. Both lists are empty if the cell is whole.
 *
 * @param present the hubs that share its joins
 * @param absent those that it is doing without
 */
public record SliceReport(List<String> present, List<String> absent) {
  public static final SliceReport WHOLE = new SliceReport(List.of(), List.of());

  public boolean isSliced() {
    return !equals(WHOLE);
  }

  /** Such as "hub-1, hub-2 (without hub-3)". */
  public String describe() {
    return String.join(", ", present)
        + (absent.isEmpty() ? "" : " (without " + String.join(", ", absent) + ")");
  }

  void write(ByteWriter out) {
    out.list(present, out::text).list(absent, out::text);
  }

  static SliceReport read(ByteReader in) {
    return new SliceReport(in.list(in::text), in.list(in::text));
  }
}
