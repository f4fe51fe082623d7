package nearjoin.server.node;

import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import nearjoin.results.query.ClusterFilter;
import nearjoin.server.node.voter.PinnedResult;
import nearjoin.server.review.Verdicts;
import nearjoin.verdicts.model.Verdict;

/** An auditor's view of one run, on one voter of a {@link TestCluster}. */
public record Review(PinnedResult pinned, Verdicts verdicts) {
  public static Review at(TestCluster cluster, String voter) throws InterruptedException {
    return at(cluster, voter, OptionalLong.empty());
  }

  public static Review at(TestCluster cluster, String voter, OptionalLong run)
      throws InterruptedException {
    PinnedResult pinned = cluster.node(voter).openResult(run);
    return new Review(pinned, new Verdicts(pinned, cluster.control(voter)));
  }

  public static Verdict duplicate(String note) {
    return new Verdict(Verdict.Finding.DUPLICATE, note, "ada", Instant.EPOCH, 1, null);
  }

  public int[] cluster(int number) {
    return pinned.result().clusters().get(number).records();
  }

  /** The records with this id, in all offices. */
  public int[] withId(String id) {
    return pinned.result().records().withId(id).toArray();
  }

  /** Empty if there is no verdict. */
  public Optional<String> noteOn(String id) {
    return Optional.ofNullable(verdicts.on(withId(id))).map(Verdict::note);
  }

  public long judge(String id, String note) throws InterruptedException {
    return verdicts.put(withId(id), duplicate(note), Verdicts.ANY, "ada");
  }

  public int count(ClusterFilter filter) {
    return pinned.result().clusters().select(filter).count();
  }

  public Stream<int[]> allClusters() {
    return pinned.result().clusters().select().numbers().mapToObj(this::cluster);
  }
}
