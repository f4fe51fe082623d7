package nearjoin.join.postings.filters;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;

/**
 * Finds which of one token's postings are still in doubt at a level: those that have an unrefuted
 * partner in another office, one of the two being new.
 *
 * <p>Only the new postings are sorted. The old ones, which are most of a night's, are read once
 * where they lie.
 */
public record CandidateFilter(Bounds bounds, int level, Postings source) {
  /** Both arrays ascend. */
  public int[] inDoubt(int[] handles) {
    int[] newOnes = Handles.where(handles, source::isNew);
    int[] doubted = withPartners(handles, newOnes);
    if (newOnes.length == handles.length) {
      return doubted;
    }
    // A new posting's old partner has just been found to be in doubt itself.
    int[] lonely = Handles.where(newOnes, handle -> Arrays.binarySearch(doubted, handle) < 0);
    int[] rescued = withPartners(lonely, oldWithSlackFor(lonely, doubted));
    return rescued.length == 0 ? doubted : Handles.union(doubted, rescued);
  }

  /** A table is quicker than a search, unless it has more lengths than there are questions. */
  private Partners partnersAmong(int[] handles, int questions) {
    if (level <= RefinementLevels.SIZE && !source.hasWideSketches()) {
      int shortest = Integer.MAX_VALUE;
      int longest = Integer.MIN_VALUE;
      for (int handle : handles) {
        shortest = Math.min(shortest, tailLength(handle));
        longest = Math.max(longest, tailLength(handle));
      }
      if (longest - shortest < 4L * (handles.length + questions)) {
        return new Reach(this, handles, shortest, longest);
      }
    }
    return new PostingList(bounds, level, source, handles);
  }

  private int[] withPartners(int[] handles, int[] partners) {
    return partners.length == 0
        ? partners
        : Handles.whereCostly(handles, partnersAmong(partners, handles.length)::hasPartnerFor);
  }

  private int[] oldWithSlackFor(int[] newOnes, int[] handles) {
    if (newOnes.length == 0) {
      return newOnes;
    }
    long greatest = Long.MIN_VALUE;
    for (int handle : newOnes) {
      greatest = Math.max(greatest, slack(handle));
    }
    IntArrayList old = new IntArrayList();
    for (int handle : handles) {
      if (!source.isNew(handle) && slack(handle) + greatest >= 0) {
        old.add(handle);
      }
    }
    return old.toArray();
  }

  long slack(int handle) {
    return Tail.slackOf(source.lead(handle), source.size(handle), bounds, level);
  }

  int tailLength(int handle) {
    return Tail.lengthOf(source.lead(handle), source.size(handle), bounds, level);
  }
}
