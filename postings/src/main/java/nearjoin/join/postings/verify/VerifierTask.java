package nearjoin.join.postings.verify;

import java.util.List;
import java.util.Optional;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.concurrent.Parallel;
import nearjoin.join.postings.messages.Candidates;
import nearjoin.join.postings.messages.GroupLists;
import nearjoin.join.postings.messages.OfficePlan;
import nearjoin.join.postings.messages.RetryingOfficeClient;
import nearjoin.join.postings.messages.TaskHeap;
import nearjoin.join.postings.order.SettingsCode;
import nearjoin.join.shared.VersionId;
import nearjoin.records.tokens.MatchSettings;

/**
 * The leader's instruction to fetch one {@link Share} of every shard's pairs, and decide them.
 *
 * @param groups each will lie in one block, so the pairs within it need no verdict
 */
public record VerifierTask(
    MatchSettings settings,
    List<OfficePlan> plans,
    List<Source> shards,
    List<long[]> groups,
    int part,
    int parts) {

  /** Where a shard's candidates are. */
  public record Source(String owner, long state) {}

  /** Empty if an owner has lost its candidates. */
  public Optional<VerificationResult> run(
      RetryingOfficeClient offices, ComputePool cores, TaskHeap heap) throws InterruptedException {
    List<Optional<Candidates>> fetched =
        Parallel.map(shards.size(), shard -> fetch(offices, shards.get(shard)));
    if (fetched.stream().anyMatch(Optional::isEmpty)) {
      return Optional.empty();
    }
    List<Candidates> shares = fetched.stream().flatMap(Optional::stream).toList();
    heap.hold(
        TaskHeap.Part.PROPOSED_PAIRS, shares.stream().mapToLong(it -> it.pairs().length).sum());
    Candidates open = cores.compute(() -> openPairs(shares));
    heap.hold(TaskHeap.Part.PROPOSED_PAIRS, 0);
    heap.hold(TaskHeap.Part.JUDGED_PAIRS, open.pairs().length);
    Matches matches =
        new Verifier(new RecordQueryClient(offices, settings, plans), open, heap).decide(cores);
    return Optional.of(
        new VerificationResult(
            shares.stream().map(Candidates::tally).toList(), open.pairs().length, matches));
  }

  public byte[] encode(boolean byGaps) {
    ByteWriter out = SettingsCode.write(new ByteWriter(), settings);
    out.list(plans, plan -> plan.write(out));
    out.list(shards, shard -> out.text(shard.owner()).fixed(shard.state(), Long.BYTES));
    out.list(byGaps ? List.<long[]>of() : groups, out::ascending).number(part).number(parts);
    return (byGaps ? GroupLists.append(groups, out) : out).toBytes();
  }

  public static VerifierTask read(ByteReader in) {
    MatchSettings settings = SettingsCode.read(in);
    List<OfficePlan> plans = in.list(() -> OfficePlan.read(in));
    List<Source> shards = in.list(() -> new Source(in.text(), in.fixed(Long.BYTES)));
    List<long[]> plain = in.list(in::ascending);
    int part = in.smallNumber();
    int parts = in.smallNumber();
    return new VerifierTask(settings, plans, shards, GroupLists.readOr(plain, in), part, parts);
  }

  private Optional<Candidates> fetch(RetryingOfficeClient offices, Source shard)
      throws InterruptedException {
    return new Share(shard.state(), part, parts).fetch(offices, shard.owner());
  }

  private Candidates openPairs(List<Candidates> shares) {
    Candidates.Builder open = new Candidates.Builder();
    groups.forEach(open::addGroup);
    for (Candidates share : shares) {
      share.forEachPair(
          (a, b) -> {
            // A rebuilt shard proposes old pairs again, but those carry over from the base run.
            if (isNew(a) || isNew(b)) {
              open.addPair(a, b);
            }
          });
    }
    return open.build();
  }

  private boolean isNew(long name) {
    return plans.get(VersionId.office(name)).isNew(VersionId.sequence(name));
  }
}
