package nearjoin.trial;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import nearjoin.audit.OfficeCalls;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.concurrent.Replies;
import nearjoin.join.signatures.messages.CapacityReport;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.plan.OwnerCapacity;

/**
 * Which nodes are there. In a large registry some office is always away, and work on a sample goes
 * on without it.
 *
 * @param absent the others, each with the reason
 */
public record RollCall(Map<String, OwnerCapacity> present, Map<String, String> absent) {
  public static RollCall of(List<String> nodes, OfficeCalls calls) throws InterruptedException {
    Replies<OwnerCapacity> replies =
        Parallel.askEach(
            nodes,
            node ->
                CapacityReport.decode(
                        calls
                            .transport()
                            .call(
                                node,
                                SignatureRoutes.CAPACITY,
                                new byte[0],
                                calls.timing().briefPatience()))
                    .capacity());
    Map<String, String> absent = new TreeMap<>();
    replies
        .failures()
        .forEach((node, failure) -> absent.put(node, String.valueOf(failure.getMessage())));
    return new RollCall(replies.answers(), absent);
  }
}
