package nearjoin.server.node.voter;

import java.util.Set;

/**
 * Where a node is in its life as a voter.
 *
 * <pre>
 * from, to    NO_VOTER  OPENING  UNFOUNDED  BARRED  RUNNING  HALTED
 * NO_VOTER                  x                                     x
 * OPENING        x                    x        x        x        x
 * UNFOUNDED      x         x                                     x
 * BARRED         x         x                                     x
 * RUNNING        x         x                   x                 x
 * HALTED
 * </pre>
 */
enum VoterState {
  /** The roster gives it no vote. */
  NO_VOTER,
  /** It is about to open its log, or tries that again. */
  OPENING,
  /** It is the only voter and has no log, which would elect it as soon as it was opened. */
  UNFOUNDED,
  /** It is the only voter, and fails the {@link OnlyVoterCheck}. */
  BARRED,
  /** Its log is open, though that may still be catching up, or waiting to be founded. */
  RUNNING,
  /** It cannot read its log, differs from the leader, or is outdated. Only a restart ends this. */
  HALTED;

  /** Returns the next state. Throws if the table has no such transition. */
  VoterState to(VoterState next) {
    Set<VoterState> allowed =
        switch (this) {
          case NO_VOTER -> Set.of(OPENING, HALTED);
          case OPENING -> Set.of(NO_VOTER, UNFOUNDED, BARRED, RUNNING, HALTED);
          case UNFOUNDED, BARRED -> Set.of(NO_VOTER, OPENING, HALTED);
          case RUNNING -> Set.of(NO_VOTER, OPENING, BARRED, HALTED);
          case HALTED -> Set.of();
        };
    if (!allowed.contains(next)) {
      throw new IllegalStateException("A voter cannot go from " + this + " to " + next + ".");
    }
    return next;
  }
}
