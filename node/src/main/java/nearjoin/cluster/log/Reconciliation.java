package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Optional;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * How voters of release 0.5.0 came to agree if their states differed. Their logs still hold these
 * entries, and no later release makes one. The state is frozen, the leader names a donor, and all
 * adopt the donor's state as that logs it. These fields follow from those entries alone, so they
 * are the same on voters that differ in all else.
 */
public final class Reconciliation {
  @JsonProperty("frozen")
  private boolean frozen;

  @JsonProperty("donor")
  private @Nullable Donor donor;

  @JsonProperty("arriving")
  private Restoration arriving = new Restoration();

  @JsonProperty("adopted")
  private long adopted;

  /**
   * The voter whose state all are to adopt.
   *
   * @param token new at each naming, so that a delayed part of an older state is refused
   */
  public record Donor(@JsonProperty("voter") String voter, @JsonProperty("token") long token) {}

  public boolean isUnderWay() {
    return frozen;
  }

  public Optional<Donor> donor() {
    return Optional.ofNullable(donor);
  }

  /** Changes with each adoption, after which nothing that was derived from the state holds. */
  public long lastAdopted() {
    return adopted;
  }

  void requireAllowed(Entry entry) {
    if (frozen
        && !(entry instanceof Entry.Barrier
            || entry instanceof Entry.Reconcile
            || entry instanceof Entry.Adopt)) {
      // This code has the sender try again.
      throw new NearjoinException(
          ErrorCode.NOT_LEADER, "The voters are bringing their states into agreement.");
    }
  }

  void begin(Entry.Reconcile entry) {
    if (entry.donor() == null) {
      frozen = true;
    } else if (frozen) {
      donor = entry.donor();
      arriving = new Restoration();
    }
  }

  /** Returns the donor's whole snapshot with its last part. */
  Optional<byte[]> add(Entry.Adopt entry) {
    if (!entry.donor().equals(donor)) {
      throw new NearjoinException(ErrorCode.SUPERSEDED, "That voter's state is not wanted now.");
    }
    return arriving.add(entry.part());
  }

  void finish(Donor from) {
    frozen = false;
    donor = null;
    arriving = new Restoration();
    adopted = from.token();
  }
}
