package nearjoin.join.signatures.messages;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * An owner's answer to a {@link Poll}.
 *
 * @param stamp changes whenever the leader should hear of the status at once
 * @param token that of the {@link Assignment} which the status accounts for
 * @param firstUndecided every pair of the cell that is alive in an open run before this one is in
 *     the findings delivered so far, or in the base; 0 while the owner has work that it can do
 * @param lost offices whose chain is not the one that they promised, and which must prepare again
 */
public record CellStatus(
    long stamp,
    long token,
    long firstUndecided,
    CellProgress progress,
    List<String> lost,
    Findings findings,
    SlowSenders slowSenders) {

  /**
   * The findings after those that the leader has.
   *
   * @param restart those that the leader has are void
   * @param head the hash after these
   * @param pages encoded {@link FindingsPage}s
   */
  public record Findings(boolean restart, long head, List<byte[]> pages) {}

  /** See {@link Poll#version}. */
  public byte[] encode(int version) {
    ByteWriter out = Versioned.writer(version).number(stamp).number(token).number(firstUndecided);
    progress.write(out, version >= 2);
    out.list(lost, out::text).flag(findings.restart()).number(findings.head());
    out.list(findings.pages(), out::bytes);
    if (version >= 3) {
      slowSenders.write(out);
    }
    return out.toBytes();
  }

  public static CellStatus decode(byte[] message) {
    int version = Versioned.upTo(Poll.NEWEST, message);
    ByteReader in = Versioned.reader(message, version, CellStatus.class);
    return new CellStatus(
        in.number(),
        in.number(),
        in.number(),
        CellProgress.read(in, version >= 2),
        in.list(in::text),
        new Findings(in.flag(), in.number(), in.list(in::bytes)),
        version >= 3 ? SlowSenders.read(in) : SlowSenders.NONE);
  }
}
