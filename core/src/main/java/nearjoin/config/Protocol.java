package nearjoin.config;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Arrays;
import java.util.Locale;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** How a cluster finds its pairs. Both ways give the same result. */
public enum Protocol {
  /** One short signature a record, to one owner. Runs overlap, and give interim results. */
  @JsonProperty("signatures")
  SIGNATURES,

  /**
   * Each prefix token to an owner of its own. It spreads links and CPU evenly over the owners, and
   * moves fewer bytes where offices share almost no words. It is off because it moves two to four
   * times as much on other data, and needs every office at every step. Turn it on if no office can
   * own the largest cell; see journal/signature-protocol.md.
   */
  @JsonProperty("postings")
  POSTINGS;

  /** Whether a run may begin while earlier ones wait for offices. */
  public boolean overlapsRuns() {
    return this == SIGNATURES;
  }

  /** The posting protocol's owners are offices. */
  public void requireHubsAllowed() {
    requireSignatures("Hubs need the protocol 'signatures'; 'postings' knows none.");
  }

  public void requireRulesAllowed() {
    requireSignatures("Rules need the protocol 'signatures'; 'postings' knows none.");
  }

  public void requirePlannedSizeAllowed() {
    requireSignatures("A size to plan for needs the protocol 'signatures'.");
  }

  private void requireSignatures(String refusal) {
    if (this != SIGNATURES) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, refusal);
    }
  }

  public static Protocol parse(String name) {
    return Arrays.stream(values())
        .filter(protocol -> protocol.toString().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new NearjoinException(
                    ErrorCode.BAD_INPUT,
                    "A protocol is 'signatures' or 'postings'; found '" + name + "'."));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
