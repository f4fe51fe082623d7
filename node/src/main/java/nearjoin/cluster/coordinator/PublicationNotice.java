package nearjoin.cluster.coordinator;

import nearjoin.cluster.log.RunDoubt;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.net.transport.Route;

/**
 * Tells the offices that a run is about to be published, so that they can show its loss to voters
 * that have gone back. Their cutoffs cannot, since an old log may have the run as unfinished. The
 * answer is the highest run that the office had heard of before the doubt.
 *
 * @param doubt the epoch of the log's present {@link RunDoubt}, or 0
 */
public record PublicationNotice(long run, long doubt) {
  public static final Route ROUTE = new Route(146, "publication");

  /** How many of the offices that do not vote must have saved it. */
  public static int needed(int offices) {
    return Math.ceilDiv(offices, 2);
  }

  public static PublicationNotice decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new PublicationNotice(in.number(), in.number());
  }

  public byte[] encode() {
    return new ByteWriter().number(run).number(doubt).toBytes();
  }
}
