package nearjoin.join.signatures.plan;

import nearjoin.records.store.Position;
import nearjoin.records.store.Snapshot;
import nearjoin.records.tokens.MatchSettings;

/** Answers the learner's questions at an office. It keeps nothing between them. */
public final class Sampler {
  private Sampler() {}

  public static byte[] answer(
      Snapshot records, Position at, MatchSettings settings, byte[] question) {
    return new byte[0];
  }
}
