package nearjoin.join.postings.office;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.procedures.IntProcedure;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.join.postings.filters.AnonymousPostings;
import nearjoin.join.postings.filters.Bounds;
import nearjoin.join.postings.filters.Posting;
import nearjoin.join.postings.filters.PostingList;
import nearjoin.join.postings.filters.RefinementLevels;
import nearjoin.join.postings.messages.PushedPostings;
import nearjoin.join.postings.messages.Ranks;

/**
 * Checks an office's postings against its guests: new guests against all of them, and the new ones
 * against all guests. It decides nothing: a posting left in doubt goes to the owner like any other.
 */
record LocalProbe(ShardPostings postings, Bounds bounds, int firstNewPointer) {
  /** So that the postings of one large town are shared out among the cores. */
  private static final int PART = 4096;

  /** The {@link Ranks} of the postings that some guest leaves in doubt. */
  byte[] doubt(PushedPostings arrivals, PushedPostings everyone) {
    Ranks doubted = new Ranks();
    everyone.byKey().entrySet().parallelStream()
        .map(
            guests -> {
              int key = guests.getKey();
              return doubt(key, arrivals.byKey().getOrDefault(key, List.of()), guests.getValue());
            })
        .toList()
        .forEach(ranks -> ranks.forEach((IntProcedure) doubted::add));
    return doubted.finish();
  }

  private IntArrayList doubt(int key, List<Posting> arrivals, List<Posting> everyone) {
    int first = postings.search(ShardPostings.pack(key, 0));
    int firstNew = postings.search(ShardPostings.pack(key, firstNewPointer));
    int end = postings.search(ShardPostings.pack(key + 1, 0));
    IntArrayList doubted = new IntArrayList(0);
    addAdmitted(first, firstNew, arrivals, doubted);
    addAdmitted(firstNew, end, everyone, doubted);
    return doubted;
  }

  private void addAdmitted(int from, int to, List<Posting> guests, IntArrayList doubted) {
    if (from == to || guests.isEmpty()) {
      return;
    }
    PostingList list = new AnonymousPostings(guests).at(RefinementLevels.GUEST, bounds);
    if (to - from <= PART) {
      doubted.addAll(admitted(from, to, list));
    } else {
      IntStream.range(0, Math.ceilDiv(to - from, PART))
          .map(part -> from + part * PART)
          .parallel()
          .mapToObj(start -> admitted(start, start + Math.min(PART, to - start), list))
          .toList()
          .forEach(doubted::addAll);
    }
  }

  private IntArrayList admitted(int from, int to, PostingList guests) {
    IntArrayList admitted = new IntArrayList(0);
    for (PostingCursor each = new PostingCursor(postings, from, to); each.next(); ) {
      if (guests.admits(each.posting())) {
        admitted.add(each.rank());
      }
    }
    return admitted;
  }
}
