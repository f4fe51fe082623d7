package nearjoin.server.node.voter;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.json.Json;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.membership.AnyVoter;

/** The list of runs, in answers that fit a control message: each report repeats all rules. */
public final class RunPages {
  static final Call<Wanted, Page> CALL =
      new Call<>(182, NodeCalls.RUNS.route().phase(), Wanted.class, Page.class);

  private static final int ENOUGH_BYTES = 256 << 10;

  record Wanted(@JsonProperty("before") long before, @JsonProperty("limit") int limit) {}

  record Page(
      @JsonProperty("reports") List<RunReport> reports, @JsonProperty("more") boolean more) {}

  private RunPages() {}

  /** Newest first. */
  public static List<RunReport> ask(AnyVoter voters, int limit) throws InterruptedException {
    Page page = voters.ask(CALL, new Wanted(Long.MAX_VALUE, limit));
    List<RunReport> reports = new ArrayList<>(page.reports());
    while (page.more()) {
      page = voters.ask(CALL, new Wanted(reports.getLast().run(), limit - reports.size()));
      reports.addAll(page.reports());
    }
    return reports;
  }

  static Page answer(RunLog log, Wanted wanted) throws InterruptedException {
    List<RunReport> all =
        log
            .readConfirmed(state -> state.requireRestored().runs().newest(Integer.MAX_VALUE))
            .stream()
            .filter(report -> report.run() < wanted.before())
            .limit(Math.max(0, wanted.limit()))
            .toList();
    List<RunReport> reports = new ArrayList<>();
    for (long bytes = 0; reports.size() < all.size() && bytes < ENOUGH_BYTES; ) {
      reports.add(all.get(reports.size()).brief());
      bytes += Json.bytes(reports.getLast()).length;
    }
    return new Page(reports, reports.size() < all.size());
  }
}
