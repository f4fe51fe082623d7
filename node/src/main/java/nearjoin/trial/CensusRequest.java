package nearjoin.trial;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.net.transport.Route;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.MatchSettingsCodec;

/**
 * Asks an office where its log stands, and how many records each rule covers. The answer is a
 * {@link CensusAnswer}. It comes first in a trial, and its mark is the version of all the messages.
 */
record CensusRequest(List<MatchSettings> rules) {
  static final Route ROUTE = new Route(122, Trials.PHASE);

  private static final MatchSettingsCodec SETTINGS = new MatchSettingsCodec("trial-1");

  byte[] encode() {
    var out = new ByteWriter();
    return out.list(rules, rule -> SETTINGS.write(out, rule)).toBytes();
  }

  static CensusRequest decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    return new CensusRequest(in.list(() -> SETTINGS.read(in)));
  }
}
