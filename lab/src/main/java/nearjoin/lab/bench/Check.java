package nearjoin.lab.bench;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** How a result is compared with the oracle. */
public enum Check {
  /** Every pair is streamed from the cluster, and wrong ones are named. */
  PAIRS,
  /** The same, but the oracle waits for the cluster's memory, and so can name no pairs. */
  PAIRS_ORACLE_LAST,
  /** For results too large to stream: the cluster's own count and checksum. The oracle is last. */
  OWN_CHECKSUM;

  /** The name that users type. */
  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
