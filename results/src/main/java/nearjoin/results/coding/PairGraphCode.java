package nearjoin.results.coding;

import static nearjoin.common.codec.MixingCoder.magnitude;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.MixingCoder;
import nearjoin.results.PairSink;
import nearjoin.results.PairTable;

/**
 * Pairs, as a breadth-first walk through each cluster. A record is named once, by the first pair
 * that reaches it. Each further pair is a bit, which the pairs so far predict.
 *
 * <p>For each record in the queue come: a bit for each of the next 32 in the queue that is of
 * another office; the positions of its partners further down; and its partners that are not in the
 * queue yet. Each pair is followed by its score.
 */
public final class PairGraphCode {
  private static final int WINDOW = 32;
  private static final int NONE = -1;

  private final MixingCoder coder;
  private final Versions versions;
  private final PairTable table;
  private final Adjacency adjacency;
  private final PartnerModel partners;
  private final ScoreModel scores;
  private final IntArrayList queue = new IntArrayList();

  /** Each record's place in its cluster's queue, plus one. */
  private final int[] places;

  /** The writer's: the visited record's pairs with queued ones, below their places. */
  private final LongArrayList queued = new LongArrayList();

  /** The writer's: its other pairs. */
  private final IntArrayList fresh = new IntArrayList();

  private int rootOffice;
  private int lastRootPartners;

  private PairGraphCode(MixingCoder coder, Versions versions, PairTable table, PairSink coded) {
    this.coder = coder;
    this.versions = versions;
    this.table = table;
    adjacency = new Adjacency(table, versions.size());
    partners = new PartnerModel(coder, versions);
    scores = new ScoreModel(coder, versions.size(), coded);
    places = new int[versions.size()];
  }

  /** Each pair must have two offices. */
  public static void write(PairTable pairs, Versions versions, MixingCoder out) {
    if (out.field(Fields.COUNT).bit(pairs.size() > 0)) {
      new PairGraphCode(out, versions, pairs, (_, _, _, _) -> {}).walk();
    }
  }

  public static PairTable read(Versions versions, MixingCoder in) {
    PairTable.Builder pairs = new PairTable.Builder();
    if (in.field(Fields.COUNT).bit(false)) {
      new PairGraphCode(in, versions, new PairTable.Builder().build(), pairs).walk();
    }
    return pairs.buildSorted(versions.size());
  }

  private void walk() {
    for (int root = 0; root < places.length; root++) {
      if (places[root] == 0) {
        queue.elementsCount = 0;
        enqueue(root);
        rootOffice = versions.officeOf(root);
        scores.startCluster(root);
        for (int place = 0; place < queue.size(); place++) {
          visit(place);
        }
      }
    }
  }

  private void visit(int place) {
    int record = queue.get(place);
    queued.elementsCount = 0;
    fresh.elementsCount = 0;
    for (int nth = 0; nth < adjacency.count(record); nth++) {
      int pair = adjacency.pair(record, nth);
      int partnersPlace = places[adjacency.partner(record, pair)] - 1;
      if (partnersPlace == NONE) {
        fresh.add(pair);
      } else if (partnersPlace > place) {
        queued.add((long) partnersPlace << Integer.SIZE | pair);
      }
    }
    Arrays.sort(queued.buffer, 0, queued.size());
    scores.startRecord();
    int office = versions.officeOf(record);
    codeNewPartners(place, office, codeQueuedPartners(place, office));
  }

  /** Returns how many there are. */
  private int codeQueuedPartners(int place, int office) {
    int record = queue.get(place);
    int found = 0;
    int next = place + 1;
    for (; next < Math.min(queue.size(), place + 1 + WINDOW); next++) {
      int other = queue.get(next);
      if ((other < versions.starts()[office] || other >= versions.starts()[office + 1])
          && scores.codeIsPair(record, other, queuedPlace(found) == next)) {
        codeKnownScore(record, other, found++);
      }
    }
    for (int gap = 0; next < queue.size(); next++) {
      coder.field(Fields.DISTANT_PAIR).given(magnitude(gap), magnitude(found));
      gap = coder.below(queue.size() - next + 1, Math.max(0, queuedPlace(found) - next + 1));
      if (gap == 0) {
        break;
      }
      next += gap - 1;
      codeKnownScore(record, queue.get(next), found++);
    }
    return found;
  }

  private void codeNewPartners(int place, int ownOffice, int queuedPartners) {
    int record = queue.get(place);
    coder.field(Fields.NEW_PARTNERS).given(magnitude(place), magnitude(queue.size() - place));
    coder.given(magnitude(place), queuedPartners, scores.distanceToNearest(record));
    coder.given(place == 0 ? lastRootPartners : -1).given(place == 0 ? 0 : 1, rootOffice);
    int count = coder.below(places.length, fresh.size());
    lastRootPartners = place == 0 ? count : lastRootPartners;
    // All versions of offices before the root's have been met.
    int office = rootOffice;
    for (int nth = 0; nth < count; nth++) {
      int pair = coder.isWriter() ? fresh.get(nth) : NONE;
      int partner = pair == NONE ? 0 : adjacency.partner(record, pair);
      int left = versions.offices() - office;
      coder.field(Fields.OFFICE).given(left, count - nth, nth == 0 ? 0 : 1);
      coder.given(office, ownOffice).given(magnitude(left), magnitude(count - nth));
      office += coder.below(left, versions.officeOf(partner) - office);
      if (office == ownOffice) {
        throw ByteReader.malformed("a pair within one office");
      }
      partner = partners.code(record, nth, office, partner);
      enqueue(partner);
      scores.codeNew(record, partner, overlap(pair), union(pair));
    }
  }

  private void codeKnownScore(int record, int other, int nth) {
    int pair = coder.isWriter() ? (int) queued.get(nth) : NONE;
    scores.codeKnown(record, other, overlap(pair), union(pair));
  }

  private int queuedPlace(int nth) {
    return nth < queued.size() ? (int) (queued.get(nth) >>> Integer.SIZE) : NONE;
  }

  private int overlap(int pair) {
    return pair == NONE ? 0 : table.overlap(pair);
  }

  private int union(int pair) {
    return pair == NONE ? 0 : table.union(pair);
  }

  private void enqueue(int record) {
    queue.add(record);
    places[record] = queue.size();
    partners.meet(record);
  }
}
