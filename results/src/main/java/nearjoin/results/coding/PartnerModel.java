package nearjoin.results.coding;

import static nearjoin.common.codec.MixingCoder.magnitude;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.MixingCoder;

/**
 * Codes which of an office's versions, among those not met so far, is a record's partner. Offices
 * load records in some order, such as by date or district, so partners tend to lie near an
 * <em>anchor</em>: the record's own sequence number, the office's last partner, or other recent
 * ones. Any other is one of equally likely choices.
 */
final class PartnerModel {
  private static final int FAR = 0;
  private static final int OWN = 1;
  private static final int OFFICES_LAST = 2;
  private static final int FIRST_RECENT = 3;
  private static final int ANCHORS = 32;

  /** An anchor is worth naming if it leaves this small a part of the choices. */
  private static final int NEAR = 128;

  private final MixingCoder coder;
  private final Versions versions;
  private final Unmet unmet;
  private final long[] anchors = new long[ANCHORS];
  private final long[] lastByOffice;
  private int lastAnchor;
  private int lastOffset;

  PartnerModel(MixingCoder coder, Versions versions) {
    this.coder = coder;
    this.versions = versions;
    unmet = new Unmet(versions.size());
    lastByOffice = new long[versions.offices()];
  }

  void meet(int version) {
    unmet.meet(version);
  }

  /**
   * @param nth how many new partners the record has had before this one
   */
  int code(int record, int nth, int office, int partner) {
    int first = unmet.rank(versions.starts()[office]);
    int choices = unmet.rank(versions.starts()[office + 1]) - first;
    anchors[OWN] = versions.sequences()[record];
    anchors[OFFICES_LAST] = lastByOffice[office];
    int rank = coder.isWriter() ? unmet.rank(partner) : 0;
    int anchor = coder.isWriter() ? bestAnchor(office, partner, rank, choices) : FAR;
    coder.field(Fields.ANCHOR).given(Math.min(nth, 3), lastAnchor).given(magnitude(choices));
    anchor = coder.given(nth > 0 ? 1 : 0, lastAnchor, lastOffset).below(ANCHORS, anchor);
    if (anchor == FAR) {
      rank = first + coder.uniform(choices, rank - first);
    } else {
      int from = rankAt(office, anchor);
      coder.field(Fields.FROM_ANCHOR).given(anchor).given(Math.min(anchor, 4), lastOffset, nth);
      long offset = coder.signed(rank - from);
      if (offset < first - from || offset >= first + choices - from) {
        throw ByteReader.malformed("a partner beyond its office's versions");
      }
      rank = from + (int) offset;
      lastOffset = magnitude(Math.abs(offset));
    }
    int found = unmet.select(rank);
    remember(office, anchor, versions.sequences()[found]);
    return found;
  }

  private int bestAnchor(int office, int partner, int rank, int choices) {
    int best = OWN;
    long least = Long.MAX_VALUE;
    for (int anchor = OWN; anchor < ANCHORS; anchor++) {
      // Later anchors take more bits to name.
      long cost = (Math.abs(anchors[anchor] - versions.sequences()[partner]) + 2) * (anchor + 1);
      if (cost < least) {
        least = cost;
        best = anchor;
      }
    }
    return (Math.abs(rank - rankAt(office, best)) + 1L) * NEAR <= choices ? best : FAR;
  }

  private int rankAt(int office, int anchor) {
    return unmet.rank(versions.firstFrom(office, anchors[anchor]));
  }

  private void remember(int office, int anchor, long sequence) {
    lastAnchor = anchor;
    lastByOffice[office] = sequence;
    int dropped = anchor == FAR ? ANCHORS - 1 : anchor;
    if (dropped >= FIRST_RECENT) {
      System.arraycopy(anchors, FIRST_RECENT, anchors, FIRST_RECENT + 1, dropped - FIRST_RECENT);
      anchors[FIRST_RECENT] = sequence;
    }
  }
}
