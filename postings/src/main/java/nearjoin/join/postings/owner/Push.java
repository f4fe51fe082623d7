package nearjoin.join.postings.owner;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.concurrent.Parallel;
import nearjoin.join.postings.filters.Posting;
import nearjoin.join.postings.filters.RefinementLevels;
import nearjoin.join.postings.messages.JoinRoutes;
import nearjoin.join.postings.messages.PostingCode;
import nearjoin.join.postings.messages.PushedPostings;
import nearjoin.join.postings.messages.Ranks;
import nearjoin.join.postings.messages.TaskHeap;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.join.postings.owner.TokenList.Entry;
import org.jspecify.annotations.Nullable;

/**
 * Where one office has most of a token's postings, the few others go to it as guests. It reports
 * which of its own they leave in doubt, and the rest of its own never leave home.
 */
final class Push {
  /** A guest crosses two links with its whole sketch, and costs about this many pulled postings. */
  private static final int GUEST_COST = 5;

  private static final class Guest {
    final int key;
    final int host;
    final int rank;
    Posting posting = Posting.UNKNOWN;

    Guest(int key, int host, int rank) {
      this.key = key;
      this.host = host;
      this.rank = rank;
    }
  }

  private final ShardRpcClient conversation;
  private final KeyCountMerge census;
  private final TokenOrder order;
  private final int shard;
  private final List<Deque<Guest>> guestsByHome;
  private final boolean[] mustCheck;
  private final TaskHeap heap;
  private long guestCount;
  private List<BitSet> doubted = List.of();

  Push(
      ShardRpcClient conversation,
      KeyCountMerge census,
      TokenOrder order,
      int shard,
      TaskHeap heap) {
    this.conversation = conversation;
    this.census = census;
    this.order = order;
    this.shard = shard;
    this.heap = heap;
    this.guestsByHome = conversation.forEachOffice(ArrayDeque::new);
    this.mustCheck = new boolean[conversation.officeCount()];
  }

  /** Chooses the list's host, if pushing is cheaper than pulling, and notes the guests it lacks. */
  void plan(TokenList list) {
    boolean hostHasOldGuests =
        list.host != TokenList.NO_HOST && census.guestStateId(list.host) != 0;
    boolean isOpen = list.isOpen();
    if (isOpen) {
      list.host = chooseHost(list, hostHasOldGuests);
    }
    if (list.host == TokenList.NO_HOST || (hostHasOldGuests && !isOpen)) {
      return;
    }
    mustCheck[list.host] = true;
    for (int i = 0; i < list.size(); i++) {
      Entry entry = list.entry(i);
      int first = hostHasOldGuests ? entry.firstNewRank() : entry.firstRank;
      if (entry.office != list.host) {
        guestCount += entry.endRank() - first;
        heap.hold(TaskHeap.Part.GUESTS, guestCount);
        for (int rank = first; rank < entry.endRank(); rank++) {
          guestsByHome.get(entry.office).add(new Guest(list.key, list.host, rank));
        }
      }
    }
  }

  /** The postings that each office must reveal as guests. */
  List<Ranks> guestRanks() {
    List<Ranks> ranks = conversation.forEachOffice(Ranks::new);
    for (int home = 0; home < ranks.size(); home++) {
      for (Guest guest : guestsByHome.get(home)) {
        ranks.get(home).add(guest.rank);
      }
    }
    return ranks;
  }

  /** Has each host check the guests that their homes revealed, and keep them as a new state. */
  void run(List<RangeDecoder> revealed, long newStateId) throws InterruptedException {
    List<PushedPostings> arrivals = readGuests(revealed);
    doubted =
        Parallel.map(
            mustCheck.length,
            host -> mustCheck[host] ? check(host, arrivals.get(host), newStateId) : new BitSet());
  }

  long guestStateId(int office, long newStateId) {
    return mustCheck[office] ? newStateId : census.guestStateId(office);
  }

  boolean isDoubted(int host, int rank) {
    return doubted.get(host).get(rank);
  }

  /** Those of the host's ranks in a range that are in doubt, counted from its start. */
  BitSet doubted(int host, int from, int to) {
    return doubted.get(host).get(from, to);
  }

  /** What this posting revealed as a guest tonight, if anything. Ranks must ascend. */
  @Nullable Posting takeGuest(int office, int rank) {
    Deque<Guest> guests = guestsByHome.get(office);
    while (!guests.isEmpty() && guests.element().rank < rank) {
      guests.remove();
    }
    return !guests.isEmpty() && guests.element().rank == rank ? guests.remove().posting : null;
  }

  /** A list keeps its host or has none: only a host's postings may be unknown to the owner. */
  private static int chooseHost(TokenList list, boolean hostHasOldGuests) {
    Entry host = list.entry(0);
    for (int i = 0; i < list.size(); i++) {
      Entry entry = list.entry(i);
      boolean isLarger = entry.count - entry.known > host.count - host.known;
      if (list.host == TokenList.NO_HOST ? isLarger : entry.office == list.host) {
        host = entry;
      }
    }
    long guests = 0;
    for (int i = 0; i < list.size(); i++) {
      Entry entry = list.entry(i);
      guests += entry.office == host.office ? 0 : hostHasOldGuests ? entry.added : entry.count;
    }
    return guests * GUEST_COST < host.count - host.known ? host.office : TokenList.NO_HOST;
  }

  private List<PushedPostings> readGuests(List<RangeDecoder> answers) {
    List<PushedPostings> arrivals = conversation.forEachOffice(PushedPostings::new);
    for (int home = 0; home < answers.size(); home++) {
      PostingCode code = PushedPostings.code(order);
      for (Guest guest : guestsByHome.get(home)) {
        int tier = order.tier(shard, guest.key);
        guest.posting =
            code.read(answers.get(home), tier, RefinementLevels.COUNTED, Posting.UNKNOWN);
        arrivals.get(guest.host).add(guest.key, guest.posting);
      }
    }
    return arrivals;
  }

  private BitSet check(int host, PushedPostings arrivals, long newStateId)
      throws InterruptedException {
    byte[] guests = arrivals.encode(order, shard);
    long kept = census.guestStateId(host);
    byte[] ranks =
        conversation
            .ask(
                host,
                JoinRoutes.PUSH,
                arrivals.tally(),
                out -> out.fixed(kept, Long.BYTES).fixed(newStateId, Long.BYTES).bytes(guests))
            .bytes();
    return Ranks.read(ranks, (int) census.postings().get(host).count());
  }
}
