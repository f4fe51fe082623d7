package nearjoin.simulation;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.history.Pair;
import nearjoin.history.ReviewService;
import nearjoin.history.ReviewService.Standing;
import nearjoin.results.query.Result;
import nearjoin.server.node.Node;
import nearjoin.server.node.Review;
import nearjoin.server.review.PairName;
import nearjoin.server.review.Verdicts;
import nearjoin.verdicts.model.Verdict;

/** Gives verdicts and erases records as the HTTP API does. */
record DirectReview(SimulatedCluster cluster) implements ReviewService {
  @Override
  public Optional<Standing> verdict(String voter, long run, Pair pair) throws InterruptedException {
    return cluster.direct().find(voter, node -> standing(open(node, run), name(pair)));
  }

  @Override
  public void judge(String voter, long run, Pair pair, long revision, String note)
      throws InterruptedException {
    cluster.ask(
        voter,
        node -> {
          Review review = open(node, run);
          int[] records =
              records(review, name(pair))
                  .orElseThrow(() -> new NearjoinException(ErrorCode.NOT_FOUND, "It is no pair."));
          return review.verdicts().put(records, Review.duplicate(note), revision, "ada");
        });
  }

  @Override
  public Optional<List<Pair>> pairs(String voter, long run) throws InterruptedException {
    return cluster
        .direct()
        .find(voter, node -> DirectService.pairs(open(node, run).pinned().result()));
  }

  @Override
  public Map<String, String> erase(String office, String id) throws InterruptedException {
    return cluster
        .direct()
        .askNextVoter(node -> node.control().eraser().erase(office, id, "admin").notReached());
  }

  private static Review open(Node node, long run) throws InterruptedException {
    var pinned = node.openResult(OptionalLong.of(run));
    return new Review(pinned, new Verdicts(pinned, node.control()));
  }

  private static Standing standing(Review review, PairName name) {
    Verdicts verdicts = review.verdicts();
    Optional<int[]> records = records(review, name);
    List<String> notes =
        verdicts.history(name).stream()
            .map(Verdicts.Change::verdict)
            .filter(Objects::nonNull)
            .map(Verdict::note)
            .toList();
    return new Standing(
        records.isPresent(),
        records.map(verdicts::revision).orElse(0L),
        records.map(verdicts::on).map(Verdict::note),
        records.filter(it -> verdicts.standing(it).pending()).isPresent(),
        notes);
  }

  private static Optional<int[]> records(Review review, PairName name) {
    Result result = review.pinned().result();
    int a = result.records().withId(name.rule(), name.officeA(), name.idA()).orElse(-1);
    int b = result.records().withId(name.rule(), name.officeB(), name.idB()).orElse(-1);
    return Optional.of(new int[] {Math.min(a, b), Math.max(a, b)})
        .filter(pair -> pair[0] >= 0 && result.score(pair[0], pair[1]).isPresent());
  }

  private static PairName name(Pair pair) {
    return new PairName(
        Pair.officeOf(pair.first()),
        Pair.idOf(pair.first()),
        Pair.officeOf(pair.second()),
        Pair.idOf(pair.second()),
        pair.rule());
  }
}
