package nearjoin.client.sync.jdbc;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;

/** Names the transactions of some kind that have not ended. */
public interface OpenTransactions {
  /** The pauses double up to this, so they add up to two seconds. */
  int LONGEST_PAUSE_MILLIS = 1024;

  Set<String> list() throws SQLException;

  /** Waits a little for these to end, and returns those that have not. */
  static Set<String> awaitEnd(Set<String> awaited, OpenTransactions open)
      throws SQLException, InterruptedException {
    Set<String> left = new HashSet<>(awaited);
    for (int pause = 4; !left.isEmpty() && pause <= LONGEST_PAUSE_MILLIS; pause *= 2) {
      Thread.sleep(pause);
      left.retainAll(open.list());
    }
    return left;
  }
}
