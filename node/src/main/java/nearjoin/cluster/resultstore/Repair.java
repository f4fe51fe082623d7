package nearjoin.cluster.resultstore;

import java.util.Optional;
import java.util.function.Supplier;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Replaces a stored file that is absent or cannot be opened. The second may be intact, so it is
 * never reported as absent.
 */
final class Repair {
  private Repair() {}

  /** Stores another copy of the file, if there is one. */
  interface Replacement<T, E extends Exception> {
    Optional<T> store() throws E;
  }

  static <T, E extends Exception> Optional<T> readOrReplace(
      Supplier<Optional<T>> read, Replacement<T, E> replacement) throws E {
    Optional<T> found;
    try {
      found = read.get();
    } catch (NearjoinException e) {
      if (e.code() != ErrorCode.DISK_FAILED) {
        throw e;
      }
      return Optional.of(replacement.store().orElseThrow(() -> e));
    }
    return found.isPresent() ? found : replacement.store();
  }
}
