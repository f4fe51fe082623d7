package nearjoin.join.signatures.messages;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.MatchSettingsCodec;

/**
 * Asks an office for its part of the sample from which a plan is learnt.
 *
 * @param question in the code of {@code plan.Sampler}, as is the answer
 */
public record SampleRequest(MatchSettings settings, Position cutoff, byte[] question) {
  private static final MatchSettingsCodec SETTINGS = new MatchSettingsCodec("signatures-1");

  /**
   * Covers all that decides which versions are one record's, and which of them match, but for the
   * offices' maps.
   */
  public static long digestOf(MatchSettings settings) {
    return Hashes.digest(SETTINGS.write(new ByteWriter(), settings.withColumns(null)).toBytes());
  }

  public byte[] encode() {
    return cutoff.write(SETTINGS.write(Versioned.writer(1), settings)).raw(question).toBytes();
  }

  public static SampleRequest decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, SampleRequest.class);
    return new SampleRequest(SETTINGS.read(in), Position.read(in), in.raw(in.remaining()));
  }
}
