package nearjoin.join.postings.order;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.MatchSettingsCodec;

/** Match settings on the wire, marked with the version of the postings protocol. */
public final class SettingsCode {
  /**
   * Change the name with anything that moves a token's precedence, key or bucket, or a level's
   * bits.
   */
  private static final MatchSettingsCodec CODEC = new MatchSettingsCodec("prefix-ladder-6");

  private SettingsCode() {}

  public static ByteWriter write(ByteWriter out, MatchSettings settings) {
    return CODEC.write(out, settings);
  }

  public static MatchSettings read(ByteReader in) {
    return CODEC.read(in);
  }
}
