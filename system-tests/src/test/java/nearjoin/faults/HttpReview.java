package nearjoin.faults;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import nearjoin.client.Target;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.history.Clients;
import nearjoin.history.Pair;
import nearjoin.history.ReviewService;
import nearjoin.history.ReviewService.Standing;

/** Verdicts and erasure through the HTTP API, which tells only of records that are still a pair. */
record HttpReview(HttpService service) implements ReviewService {
  @Override
  public Optional<Standing> verdict(String voter, long run, Pair pair) throws InterruptedException {
    return ifFound(() -> standing(service.only(voter).get(target(run, pair))));
  }

  @Override
  public Optional<List<Pair>> pairs(String voter, long run) throws InterruptedException {
    return ifFound(() -> HttpService.streamPairs(service.only(voter), run));
  }

  @Override
  public void judge(String voter, long run, Pair pair, long revision, String note)
      throws InterruptedException {
    Object verdict = Map.of("finding", "duplicate", "note", note);
    service.only(voter).send("PUT", target(run, pair).with("revision", revision), verdict);
  }

  @Override
  public Map<String, String> erase(String office, String id) throws InterruptedException {
    Map<String, String> notReached = new TreeMap<>();
    service
        .erase(office, id)
        .required("not_reached")
        .forEachEntry((node, why) -> notReached.put(node, why.asText()));
    return notReached;
  }

  private static <T> Optional<T> ifFound(Clients.Call<T> call) throws InterruptedException {
    try {
      return Optional.of(call.make());
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.NOT_FOUND) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private static Standing standing(JsonNode state) {
    List<String> notes =
        state.path("history").valueStream().flatMap(it -> noteIn(it).stream()).toList();

    return new Standing(
        true,
        state.path("revision").asLong(),
        noteIn(state),
        state.path("pending").asBoolean(),
        notes);
  }

  private static Optional<String> noteIn(JsonNode holder) {
    return Optional.of(holder.path("verdict"))
        .filter(JsonNode::isObject)
        .map(verdict -> verdict.path("note").asText());
  }

  private static Target target(long run, Pair pair) {
    return Target.of("verdicts")
        .with("run", run)
        .with("rule", pair.rule().isEmpty() ? null : pair.rule())
        .with("office_a", Pair.officeOf(pair.first()))
        .with("id_a", Pair.idOf(pair.first()))
        .with("office_b", Pair.officeOf(pair.second()))
        .with("id_b", Pair.idOf(pair.second()));
  }
}
