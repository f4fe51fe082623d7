package nearjoin.join.postings.owner;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.postings.messages.CountAndChecksum;
import nearjoin.join.postings.messages.GroupLists;

/**
 * An owner's declaration that its shard is finished. Its candidate pairs stay behind, for the
 * judges to fetch.
 *
 * @param state names the state that it saved for the next run, and this attempt's candidates
 * @param wasRebuilt it had no state from the base run
 * @param postingPairs how many pairs of its postings, old or new, have one key and two offices
 * @param postings the keys of all the postings that it accounted for, office by office
 * @param builds the index that each office answered from
 * @param proposed its own tally of the candidates, pairs and groups alike
 */
public record ShardReport(
    long state,
    boolean wasRebuilt,
    long postingPairs,
    List<CountAndChecksum> postings,
    List<Integer> builds,
    CountAndChecksum proposed,
    int proposedPairs,
    List<long[]> groups) {

  /** With {@code byGaps}, the groups follow in a code that came with cluster version 5. */
  public byte[] encode(boolean byGaps) {
    ByteWriter out =
        new ByteWriter().fixed(state, Long.BYTES).flag(wasRebuilt).number(postingPairs);
    out.list(postings, tally -> tally.write(out));
    out.list(builds, build -> out.fixed(build, Integer.BYTES));
    proposed.write(out);
    out.number(proposedPairs).list(byGaps ? List.<long[]>of() : groups, out::ascending);
    return (byGaps ? GroupLists.append(groups, out) : out).toBytes();
  }

  public static ShardReport read(ByteReader in) {
    return new ShardReport(
        in.fixed(Long.BYTES),
        in.flag(),
        in.number(),
        in.list(() -> CountAndChecksum.read(in)),
        in.list(() -> (int) in.fixed(Integer.BYTES)),
        CountAndChecksum.read(in),
        in.smallNumber(),
        GroupLists.readOr(in.list(in::ascending), in));
  }
}
