package nearjoin.join.postings.owner;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.CountedKeys;
import nearjoin.common.concurrent.Parallel;
import nearjoin.join.postings.messages.CountAndChecksum;
import nearjoin.join.postings.messages.JoinRoutes;
import nearjoin.join.postings.messages.Ranks;
import nearjoin.join.postings.messages.TaskHeap;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.join.postings.owner.TokenList.Entry;
import org.jspecify.annotations.Nullable;

/** Every office's new keys, merged with the base run's lists, one key at a time. */
final class KeyCountMerge {
  /** So many ranks take a fraction of a second to walk, and need no request to confirm them. */
  private static final int BELIEVED_POSTINGS = 1 << 20;

  private record Answer(boolean hasGuests, CountedKeys.Reader keys, byte[] shed) {}

  private final BaseState base;
  private final List<Answer> answers;
  private final NewKeys newKeys;
  private final DeletedRanks shedRanks;
  private final List<CountAndChecksum> postings;
  private final int[] nextRank;
  private final TokenList list;
  private long postingPairs;

  KeyCountMerge(
      ShardRpcClient conversation, BaseState base, TokenOrder order, int shard, TaskHeap heap)
      throws InterruptedException {
    this.base = base;
    this.postings = conversation.forEachOffice(CountAndChecksum::new);
    this.nextRank = new int[conversation.officeCount()];
    this.list = new TokenList(Math.max(conversation.officeCount(), base.officeCount()));
    AtomicLong censusBytes = new AtomicLong();
    // To the end, so that one new plan covers all the offices that have lost their indexes.
    this.answers =
        Parallel.mapToTheEnd(
            conversation.officeCount(),
            office -> {
              long stateId = base.guestStateId(office);
              ByteReader in =
                  conversation.ask(
                      office,
                      JoinRoutes.CENSUS,
                      new CountAndChecksum(),
                      out -> out.fixed(stateId, Long.BYTES));
              heap.hold(TaskHeap.Part.CENSUS_BYTES, censusBytes.addAndGet(in.remaining()));
              boolean hasGuests = in.flag();
              byte[] keys = in.bytes();
              Supplier<CountedKeys.Reader> census =
                  () ->
                      new CountedKeys.Reader(
                          keys, order.keyLimit(shard), key -> order.tier(shard, key));
              requireRanks(conversation, office, census.get());
              return new Answer(hasGuests, census.get(), in.raw(in.remaining()));
            });
    this.newKeys = new NewKeys(answers.stream().map(Answer::keys).toList());
    this.shedRanks = new DeletedRanks(answers.stream().map(Answer::shed).toList());
  }

  /** The id of the state of guests that this office still keeps, or 0. */
  long guestStateId(int office) {
    return answers.get(office).hasGuests() ? base.guestStateId(office) : 0;
  }

  /** Of the lists read so far, for the completeness check. */
  List<CountAndChecksum> postings() {
    return postings;
  }

  /** Of the lists read so far: the pairs of postings from two offices. */
  long postingPairs() {
    return postingPairs;
  }

  /** The list holds until the next call. */
  @Nullable TokenList next() throws IOException {
    int key = Math.min(base.nextKey(), newKeys.key());
    if (key == NewKeys.END) {
      return null;
    }
    if (key == base.nextKey()) {
      base.read(list);
      shedRanks.removeFrom(list);
    } else {
      list.reset(key);
    }
    addNewPostings();
    list.assignRanks(nextRank);
    long earlier = 0;
    for (int i = 0; i < list.size(); i++) {
      Entry entry = list.entry(i);
      postings.get(entry.office).add(key, entry.count);
      postingPairs += earlier * entry.count;
      earlier += entry.count;
    }
    return list;
  }

  /**
   * The owner walks every rank that a census claims, which for a false count takes many minutes. No
   * size bounds an honest one, so the office is asked about the last, and refuses if it has none.
   */
  private static void requireRanks(ShardRpcClient conversation, int office, CountedKeys.Reader keys)
      throws InterruptedException {
    long claimed = 0;
    while (keys.next()) {
      claimed += keys.count();
    }
    if (claimed > BELIEVED_POSTINGS) {
      Ranks last = new Ranks();
      last.add(Math.clamp(claimed - 1, 0, Integer.MAX_VALUE - 2));
      byte[] request = last.finish();
      var _ = conversation.ask(office, JoinRoutes.NAMES, last.tally(), out -> out.bytes(request));
    }
  }

  private void addNewPostings() {
    int at = 0;
    while (newKeys.key() == list.key) {
      int office = newKeys.office();
      while (at < list.size() && list.entry(at).office < office) {
        at++;
      }
      boolean hasEntry = at < list.size() && list.entry(at).office == office;
      Entry entry = hasEntry ? list.entry(at) : list.insert(at, office);
      entry.added = newKeys.take();
      if (entry.added > Integer.MAX_VALUE - entry.count - nextRank[office]) {
        throw ByteReader.malformed("a census of more postings than a shard can rank");
      }
      entry.count += entry.added;
    }
  }
}
