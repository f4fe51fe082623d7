package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/**
 * One office's witnesses: the nodes that hold its position before it acknowledges a write.
 *
 * @param named in the order in which the office prefers them
 * @param needed how many of them must hold it
 * @param excused those of a former panel that an operator has since replaced as voters
 */
public record Panel(
    @JsonProperty("named") List<String> named,
    @JsonProperty("needed") int needed,
    @JsonProperty("excused") @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> excused) {
  public static final Panel NONE = new Panel(List.of(), 0);

  public Panel {
    if (needed < 0 || needed > named.size()) {
      throw new IllegalArgumentException(named + " cannot supply " + needed + " witnesses.");
    }
    excused = Objects.requireNonNullElse(excused, List.of());
  }

  public Panel(List<String> named, int needed) {
    this(named, needed, List.of());
  }

  Panel excusing(Collection<String> nodes) {
    return new Panel(
        named,
        needed,
        named.stream().filter(it -> excused.contains(it) || nodes.contains(it)).toList());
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
