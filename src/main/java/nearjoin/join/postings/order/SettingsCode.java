package nearjoin.join.postings.order;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.Tokeniser;

/**
 * Match settings on the wire, with a mark of the rules by which the writer makes and orders tokens.
 */
public final class SettingsCode {
  /**
   * Change this with anything that moves a token's precedence, key or bucket, or a level's bits.
   */
  private static final String PROTOCOL = "prefix-ladder-6";

  private static final int MARK_BYTES = 4;
  private static final long RULES_MARK =
      Hashes.digest(new ByteWriter().text(PROTOCOL).text(Tokeniser.version()).toBytes()) >>> 32;

  private SettingsCode() {}

  public static ByteWriter write(ByteWriter out, MatchSettings settings) {
    out.fixed(RULES_MARK, MARK_BYTES).number(settings.threshold().p());
    out.number(settings.threshold().q()).text(settings.tokeniser());
    return out.list(settings.fields(), out::text);
  }

  public static MatchSettings read(ByteReader in) {
    if (in.fixed(MARK_BYTES) != RULES_MARK) {
      throw new NearjoinException(
          ErrorCode.ORDER_MISMATCH,
          "This node orders tokens by other rules than the leader ("
              + PROTOCOL
              + ", "
              + Tokeniser.version()
              + "). Run one release of nearjoin, on one Java release, on every node.");
    }
    Threshold threshold = new Threshold(in.smallNumber(), in.smallNumber());
    return new MatchSettings(threshold, in.text(), in.list(in::text));
  }
}
