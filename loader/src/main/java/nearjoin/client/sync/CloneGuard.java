package nearjoin.client.sync;

import java.util.List;
import java.util.function.Predicate;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.sources.MachineClaim;
import nearjoin.records.sources.SourceTag;

/**
 * Keeps a cloned machine's copy of a database from passing for the original. A clone has every fact
 * of its original's origin, but other network cards, so the office notes the cards of each source.
 *
 * @param cards the addresses of those that this machine uses
 * @param isThisMachine whether it is the machine that once used those
 */
public record CloneGuard(List<String> cards, Predicate<List<String>> isThisMachine) {
  /** Throws if the source is another machine's. */
  void check(SourceTable source, SourceClient register) throws InterruptedException {
    if (source.database().isKnownByMachine()) {
      requireOwnOrReplaced(source, register.machine(source.name()));
    }
  }

  /** The same, and makes it this machine's. Of two that try at once, one succeeds. */
  void claim(SourceTable source, SourceClient register, boolean adopts)
      throws InterruptedException {
    if (!source.database().isKnownByMachine()) {
      return;
    }
    List<String> noted = register.machine(source.name());
    if (!adopts) {
      requireOwnOrReplaced(source, noted);
    }
    if (noted.isEmpty() ? !cards.isEmpty() : !isThisMachine.test(noted)) {
      requireOwnOrReplaced(source, register.claim(source.name(), new MachineClaim(cards, noted)));
    }
  }

  private void requireOwnOrReplaced(SourceTable source, List<String> noted) {
    String other = SourceTag.text(source.name(), noted);
    if (!isThisMachine.test(noted) && !source.replaces().contains(other)) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          """
          This source was read on a machine with other network cards, so this one may be a clone, and \
          nothing was changed. Keep two databases apart with --id-prefix. If this one takes its place, as \
          after a move, add --replaces %s. If that would recur, as in containers, give it a name with --origin."""
              .formatted(other));
    }
  }
}
