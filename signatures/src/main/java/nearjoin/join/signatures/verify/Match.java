package nearjoin.join.signatures.verify;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * A verified pair.
 *
 * @param run the first in which both ends are alive
 */
public record Match(long idA, long nameA, long idB, long nameB, int overlap, int union, long run) {

  public void write(ByteWriter out) {
    out.number(idA).number(nameA).number(idB).number(nameB);
    out.number(overlap).number(union).number(run);
  }

  public static Match read(ByteReader in) {
    return new Match(
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.smallNumber(),
        in.smallNumber(),
        in.number());
  }
}
