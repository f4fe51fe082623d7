package nearjoin.join.postings;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.join.postings.messages.Candidates;
import nearjoin.join.postings.verify.Matches;
import nearjoin.join.postings.verify.RecordQueryClient;
import nearjoin.join.postings.verify.VerificationResult;
import nearjoin.join.postings.verify.VerifierTask;
import nearjoin.join.shared.VersionId;
import nearjoin.results.ListedPairs;
import nearjoin.results.RecordTable;

/**
 * Has judges decide the candidate pairs, and names the records of those that match. Judges fetch
 * their pairs from the owners, so only the matches cross the leader's link.
 */
record Verification(RecordQueryClient queryClient, Dispatcher dispatcher, ComputePool cores) {
  /** A match is proposed under most tokens that both prefixes hold: by five shards or so. */
  private static final int PROPOSALS_PER_PAIR = 5;

  private static final int MOST_PROPOSALS_PER_JUDGE = 500_000;

  /** Each further judge costs a few small messages with every office. */
  private static final int LEAST_PAIRS_PER_OFFICE = 40;

  /** Each judge is also sent the members of all groups. */
  private static final int MOST_GROUPED_PER_PAIR = 8;

  /** Empty if an owner has lost its candidates. */
  Optional<List<VerificationResult>> judge(
      List<FinishedShard> shards, List<long[]> groups, boolean byGaps) throws InterruptedException {
    List<VerifierTask.Source> sources =
        shards.stream()
            .map(it -> new VerifierTask.Source(it.owner(), it.report().state()))
            .toList();
    int parts = parts(shards, groups.stream().mapToLong(it -> it.length).sum());
    List<Dispatcher.Output> outputs =
        dispatcher.runAll(
            TaskKind.JUDGE,
            IntStream.range(0, parts).mapToObj(i -> shards.get(i % shards.size()).owner()).toList(),
            part ->
                new VerifierTask(
                        queryClient.settings(), queryClient.plans(), sources, groups, part, parts)
                    .encode(byGaps));
    List<VerificationResult> verified =
        outputs.stream()
            .flatMap(it -> VerificationResult.read(new ByteReader(it.bytes())).stream())
            .toList();
    return verified.size() == parts ? Optional.of(verified) : Optional.empty();
  }

  ListedPairs identify(List<VerificationResult> verified, boolean withDigests, LongConsumer admit)
      throws InterruptedException {
    List<Matches> matches = verified.stream().map(VerificationResult::matches).toList();
    RecordTable records = queryClient.ids(cores.compute(() -> names(matches)), withDigests, admit);
    return cores.compute(
        () -> {
          ListedPairs.Builder pairs = new ListedPairs.Builder(records);
          matches.forEach(some -> list(some, records, pairs));
          return pairs.build();
        });
  }

  private int parts(List<FinishedShard> shards, long grouped) {
    long proposals = shards.stream().mapToLong(shard -> shard.report().proposedPairs()).sum();
    long pairs = Math.ceilDiv(proposals, Math.min(shards.size(), PROPOSALS_PER_PAIR));
    long worthAsking = Math.ceilDiv(pairs, LEAST_PAIRS_PER_OFFICE * queryClient.plans().size());
    long worthTelling = Math.ceilDiv(MOST_GROUPED_PER_PAIR * pairs, 1 + grouped);
    long needed = Math.ceilDiv(proposals, MOST_PROPOSALS_PER_JUDGE);
    return Math.toIntExact(
        Math.max(Math.min(shards.size(), Math.min(worthAsking, worthTelling)), needed));
  }

  private static long[] names(List<Matches> matches) {
    return Candidates.sortedDistinct(
        matches.stream().flatMapToLong(some -> Arrays.stream(some.pairs().names())).toArray());
  }

  private void list(Matches matches, RecordTable records, ListedPairs.Builder listed) {
    Candidates pairs = matches.pairs();
    int[] indexes =
        Arrays.stream(pairs.names())
            .mapToInt(
                name ->
                    records.find(
                        queryClient.plans().get(VersionId.office(name)).name(),
                        VersionId.sequence(name)))
            .toArray();
    for (int pair = 0; pair < pairs.pairs().length; pair++) {
      listed.add(
          indexes[pairs.first(pair)],
          indexes[pairs.second(pair)],
          matches.overlaps()[pair],
          matches.unions()[pair]);
    }
  }
}
