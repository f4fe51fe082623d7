package nearjoin.join.postings.messages;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.store.Position;

/**
 * One office's part in a run.
 *
 * @param isFresh nothing of the office carries over from the base run, so all its records are new
 * @param baseSequence versions after this one are new
 */
public record OfficePlan(String name, Position cutoff, boolean isFresh, long baseSequence) {
  public void write(ByteWriter out) {
    cutoff.write(out.text(name).flag(isFresh).number(baseSequence));
  }

  public static OfficePlan read(ByteReader in) {
    String name = in.text();
    boolean isFresh = in.flag();
    long baseSequence = in.number();
    return new OfficePlan(name, Position.read(in), isFresh, baseSequence);
  }

  public boolean isNew(long sequence) {
    return sequence > baseSequence;
  }

  /** The width in which this office sends a sequence number. */
  public int sequenceBits() {
    return Long.SIZE - Long.numberOfLeadingZeros(cutoff.sequence());
  }
}
