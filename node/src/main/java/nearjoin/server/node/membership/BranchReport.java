package nearjoin.server.node.membership;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.KnownBranches;
import nearjoin.cluster.log.RunLog;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Branch;

/** An office's request that the run log hold these branches of its record log, oldest first. */
public record BranchReport(@JsonProperty("branches") List<Branch> branches) {
  public static final Call<BranchReport, Nothing> CALL =
      new Call<>(139, "members", BranchReport.class, Nothing.class);

  public BranchReport {
    int first = Math.max(0, branches.size() - KnownBranches.ANCESTORS);
    branches = List.copyOf(branches.subList(first, branches.size()));
  }

  /** Those after the one that the run log was told last, or all if that is of another history. */
  public static BranchReport after(long toldLast, List<Branch> all) {
    int first = all.stream().map(Branch::id).toList().indexOf(toldLast) + 1;
    return new BranchReport(all.subList(first, all.size()));
  }

  /** A voter's side. */
  public static void serve(RunLog log, Transport members) {
    CALL.serve(
        members,
        (office, report) -> {
          log.submit(new Entry.NoteBranches(office, report.branches()));
          return NOTHING;
        });
  }
}
