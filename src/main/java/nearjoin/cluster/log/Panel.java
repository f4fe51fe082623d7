package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * One office's witnesses: the nodes that hold its position before it acknowledges a write.
 *
 * @param named in the order in which the office prefers them
 * @param needed how many of them must hold it
 */
public record Panel(@JsonProperty("named") List<String> named, @JsonProperty("needed") int needed) {
  public static final Panel NONE = new Panel(List.of(), 0);

  public Panel {
    if (needed < 0 || needed > named.size()) {
      throw new IllegalArgumentException(named + " cannot supply " + needed + " witnesses.");
    }
  }

  /** Any so many of the named include one that holds each acknowledged write. */
  public int readQuorum() {
    return named.size() - needed + 1;
  }

  /**
   * Whether any two writes share a witness, which then refuses the later if it forks the history.
   */
  public boolean writeQuorumsMeet() {
    return 2 * needed > named.size();
  }

  /**
   * How many are sent each position. Where one is enough, the spare shows if that one goes back.
   */
  public int wanted() {
    return writeQuorumsMeet() ? needed : named.size();
  }
}
