package nearjoin.join.signatures.leader;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.AmendedRequest;
import nearjoin.join.signatures.messages.Amendment;
import nearjoin.join.signatures.messages.PrepareRequest;
import nearjoin.join.signatures.plan.MovedWords;

/**
 * A plan's logged amendments, which give each run its order. They are logged in pages, so that one
 * more does not send the voters all earlier ones again.
 */
final class Amendments {
  private static final int PER_PAGE = 8;

  private final OpenRuns runs;
  private final long planDigest;
  private final List<Amendment> all = new ArrayList<>();
  private final Map<Long, MovedWords> orders = new HashMap<>();

  Amendments(OpenRuns runs, long planDigest) {
    this.runs = runs;
    this.planDigest = planDigest;
    for (int page = 0; all.size() == page * PER_PAGE; page++) {
      ByteReader in = runs.kept(key(page)).map(ByteReader::new).orElse(null);
      if (in != null && in.number() == planDigest) {
        List<Amendment> more = in.list(() -> Amendment.read(in));
        // A page of earlier runs is left over from a time when the same plan was in force before.
        if (all.isEmpty() || more.getFirst().run() >= all.getLast().run()) {
          all.addAll(more);
        }
      }
    }
  }

  MovedWords orderAt(long run) {
    return orders.computeIfAbsent(run, _ -> Amendment.orderAt(run, MovedWords.NONE, all));
  }

  /** The request for an office that has the order of an earlier run. Every office has run 0's. */
  AmendedRequest since(long run, PrepareRequest request) {
    return new AmendedRequest(
        orderAt(run).digest(), all.stream().filter(it -> it.run() > run).toList(), request);
  }

  void log(Amendment next) throws InterruptedException {
    int page = all.size() / PER_PAGE;
    List<Amendment> last = new ArrayList<>(all.subList(page * PER_PAGE, all.size()));
    last.add(next);
    ByteWriter out = new ByteWriter().number(planDigest);
    runs.keep(key(page), out.list(last, it -> it.write(out)).toBytes());

    all.add(next);
    orders.clear();
  }

  private static String key(int page) {
    return "amendments " + page;
  }
}
