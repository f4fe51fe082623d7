package nearjoin.server.node.membership;

/**
 * Whether this process is the one at its office's address, as far as it knows. A dash means that
 * the state stays.
 *
 * <pre>
 *              THIS_ANSWERS  OTHER_ANSWERS  NOBODY_ANSWERS  ADDRESS_CHANGES
 * UNCONFIRMED  CONFIRMED     DUPLICATE      UNREACHED       MOVED
 * CONFIRMED    -             DUPLICATE      -               MOVED
 * MOVED        CONFIRMED     DUPLICATE      UNREACHED       -
 * UNREACHED    CONFIRMED     DUPLICATE      -               -
 * DUPLICATE    CONFIRMED     -              -               -
 * </pre>
 */
enum AddressState {
  /** No observer has answered since the start. It takes writes only on its {@link HomeMachine}. */
  UNCONFIRMED,

  /** An observer has reached it at the office's present address. It takes writes. */
  CONFIRMED,

  /** The roster has a new address for the office, which no observer has tried yet. */
  MOVED,

  /** Nobody answers at the address. The office may be down, and this process its copy. */
  UNREACHED,

  /** Another process answers at the address. This one takes no writes, and does not vote. */
  DUPLICATE;

  /** What an observer finds at the office's address, or what the roster says. */
  enum Event {
    THIS_ANSWERS,
    OTHER_ANSWERS,
    NOBODY_ANSWERS,
    ADDRESS_CHANGES
  }

  /** Whether an observer has tried the address, and not found this process there. */
  boolean isElsewhere() {
    return this == UNREACHED || this == DUPLICATE;
  }

  AddressState on(Event event) {
    return switch (event) {
      case THIS_ANSWERS -> CONFIRMED;
      case OTHER_ANSWERS -> DUPLICATE;
      // A slow observer's failure does not undo another's success.
      case NOBODY_ANSWERS -> this == CONFIRMED || this == DUPLICATE ? this : UNREACHED;
      case ADDRESS_CHANGES -> isElsewhere() ? this : MOVED;
    };
  }
}
