package nearjoin.cluster.log.witnessing;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import nearjoin.cluster.history.LogMark;
import nearjoin.cluster.history.MarkRegister;
import nearjoin.cluster.log.Call;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.net.transport.Route;

/** The messages between the voters and the run log's witnesses. */
public final class MarkCalls {

  private static final String PHASE = "run-log";

  /** The leader sends a chain of marks. The member saves the last, and answers with its others. */
  public static final Route HOLD = new Route(130, PHASE);

  /** The leader asks a member for its marks. */
  public static final Call<Call.Nothing, Shown> SHOW =
      new Call<>(148, PHASE, Call.Nothing.class, Shown.class);

  /** A member shows a voter its marks, and gets one that follows from them all. */
  public static final Call<MarkRegister, LogMark> PRESENT =
      new Call<>(149, PHASE, MarkRegister.class, LogMark.class);

  /**
   * A member's marks.
   *
   * @param ranOn whether its process has had an answer to {@link #PRESENT} since it last stood
   *     still, and so cannot have forgotten any
   */
  public record Shown(
      @JsonProperty("marks") List<LogMark> marks, @JsonProperty("ranOn") boolean ranOn) {}

  private MarkCalls() {}

  public static byte[] encode(List<LogMark> marks) {
    ByteWriter out = new ByteWriter();
    return out.list(marks, mark -> mark.write(out)).toBytes();
  }

  public static List<LogMark> decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return in.list(() -> LogMark.read(in));
  }
}
