package nearjoin.join.signatures.messages;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.roles.ColumnMap;
import nearjoin.records.store.Position;
import org.jspecify.annotations.Nullable;

/**
 * Asks an office to make its batches for the open runs, and to say what it owes.
 *
 * @param newestRun the newest run that has begun, by which a former leader is told from the present
 * @param planSource the node to fetch the plan from, so that the leader's link need not carry it
 * @param ownedCells a bit for each cell that this office owns; it drops the state of any other
 * @param baseRun the latest published run, or 0 if nothing carries over from it
 * @param baseHash the {@link CutStatement#hash} under which that run has this office's records
 * @param known the {@link CutStatement#mark} of the last cut that the leader has, or 0
 * @param cuts one for each open run that the office has cut for, oldest first
 * @param liveSlots a bit for each slot that has a rule; the office drops the state of any other. It
 *     is left out if it is 1
 * @param map the office's, under a rule by roles. Version 1 of the message has none
 * @param publishedUpTo no later run has been published. Only version 3, for cluster version 4,
 *     tells it from {@code newestRun}
 */
public record PrepareRequest(
    long newestRun,
    long planDigest,
    String planSource,
    long ownedCells,
    long baseRun,
    long baseHash,
    long known,
    List<LoggedCutoff> cuts,
    long liveSlots,
    @Nullable ColumnMap map,
    long publishedUpTo) {

  public Holdings holdings() {
    return new Holdings(newestRun, baseRun, planDigest, ownedCells, 0, liveSlots);
  }

  public byte[] encode() {
    ByteWriter out =
        publishedUpTo == newestRun
            ? Versioned.writer(map == null ? 1 : 2)
            : Versioned.writer(3).number(publishedUpTo).flag(map != null);
    if (map != null) {
      map.write(out);
    }
    out.number(newestRun).fixed(planDigest, Long.BYTES).text(planSource);
    out.number(ownedCells).number(baseRun).fixed(baseHash, Long.BYTES).fixed(known, Long.BYTES);
    out.list(cuts, cut -> cut.position().write(out.number(cut.run())));
    return (liveSlots == 1 ? out : out.number(liveSlots)).toBytes();
  }

  public static PrepareRequest decode(byte[] message) {
    boolean second = Versioned.is(message, 2);
    boolean third = Versioned.is(message, 3);
    ByteReader in = Versioned.reader(message, third ? 3 : second ? 2 : 1, PrepareRequest.class);
    long publishedUpTo = third ? in.number() : 0;
    ColumnMap map = second || (third && in.flag()) ? ColumnMap.read(in) : null;
    long newestRun = in.number();
    PrepareRequest request =
        new PrepareRequest(
            newestRun,
            in.fixed(Long.BYTES),
            in.text(),
            in.number(),
            in.number(),
            in.fixed(Long.BYTES),
            in.fixed(Long.BYTES),
            in.list(() -> new LoggedCutoff(in.number(), Position.read(in))),
            in.remaining() == 0 ? 1 : in.number(),
            map,
            third ? publishedUpTo : newestRun);
    if (request.cuts.isEmpty()) {
      throw ByteReader.malformed("a request to prepare for no run");
    }
    return request;
  }
}
