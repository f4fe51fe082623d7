package nearjoin.join.signatures.messages;

import nearjoin.records.store.Position;

/**
 * An office's logged cutoff.
 *
 * @param run the first run for which it holds; it holds until the office's next cut
 */
public record LoggedCutoff(long run, Position position) {}
