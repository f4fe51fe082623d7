package nearjoin.join;

import java.util.List;
import java.util.Optional;
import nearjoin.records.store.Position;

/** Finds the partners of unsaved records, at the office that is about to file them. */
public interface RecordChecks {
  /**
   * Takes each record's {@link nearjoin.records.tokens.ValidRecord#fields}. Throws {@code
   * NOT_FOUND} before the first run, and {@code NOT_READY} if no voter has ever said which that is.
   */
  CheckResult check(List<byte[]> records) throws InterruptedException;

  /** What checks need to know of the node and its cluster. */
  interface Context {
    /** By this node's own run log. Throws {@code NOT_READY} without one, or if it may lack runs. */
    JoinedRun joinedRun();

    /** Empty unless this node is a voter that knows one. */
    Optional<String> leader();

    List<String> voters();

    /** Changes whenever the voters may have lost runs. */
    long rosterEpoch();

    /** The other hubs at this node's site. */
    List<String> neighbouringHubs();

    /** Of this office's store, now. */
    Position position();
  }
}
