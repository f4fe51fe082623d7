package nearjoin.server.node.membership;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import nearjoin.cluster.coordinator.VoterContext;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.witness.Testimony;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.disk.FileFormat;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.BranchPosition;
import nearjoin.server.node.context.ClusterCopies;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.context.StateFile;

/**
 * The rosters that this node has left for one of another epoch, until the run log has taken them
 * in. A log that was founded anew, restored or put back may lack their members, witnesses and
 * revocations. They are kept on both disks, and an office gives no cutoff meanwhile.
 */
public final class FormerRosters {
  private static final FileFormat FORMAT = new FileFormat("former rosters", 1);

  /** Mostly the log has lost nothing, which spares every member sending a whole roster. */
  static final Call<Roster.Id, Boolean> HAS_HAD =
      new Call<>(136, "members", Roster.Id.class, Boolean.class);

  /** Answers whether all of it was taken in. An outsider's is only once that has joined. */
  static final Call<Recollection, Boolean> RECALL =
      new Call<>(137, "members", Recollection.class, Boolean.class);

  private final StateFile<Saved> file;
  private final Set<Roster> rosters = new LinkedHashSet<>();
  private final NodeContext context;

  private record Saved(@JsonProperty("rosters") List<Roster> rosters) {}

  /** See {@link Entry.RecallRoster}. */
  record Recollection(
      @JsonProperty("roster") Roster roster,
      @JsonProperty("witnessed") Map<String, List<BranchPosition>> witnessed) {}

  FormerRosters(NodeContext context) {
    this.context = context;
    file = StateFile.of(Saved.class, context.onBothDisks(ClusterCopies.FORMER_ROSTERS, FORMAT));
    file.intactCopies().forEach(copy -> rosters.addAll(copy.rosters()));
  }

  /** A voter's side. */
  public static void serve(VoterContext voter, Transport anyone) {
    HAS_HAD.serve(anyone, (_, id) -> voter.log().read(state -> state.hasHad(id)));
    RECALL.serve(
        anyone,
        (node, told) -> {
          Roster now = voter.log().readCommitted(LogState::roster);
          if (now.hasMember(node) || !now.recallingOnly(node, told.roster()).equals(now)) {

            voter
                .log()
                .submit(
                    new Entry.RecallRoster(
                        node,
                        told.roster(),
                        told.witnessed(),
                        Roster.randomStep(),
                        voter.clock().millis()));
          }
          return now.hasMember(node);
        });
  }

  public synchronized boolean isEmpty() {
    return rosters.isEmpty();
  }

  /** Only a roster of cluster version 4 or later has one. */
  synchronized boolean anyHasAnEpoch() {
    return rosters.stream().anyMatch(it -> it.epoch() > 0);
  }

  public synchronized void add(Roster former) {
    rosters.add(former);
    save();
  }

  /** Comes before the roster that replaces them is saved. */
  synchronized void save() {
    if (!rosters.isEmpty()) {
      file.trySave(new Saved(all()));
    }
  }

  /**
   * Shows the voters those that their log has not had.
   *
   * @param fetchRoster follows each, so that this node always has a copy of what it showed
   */
  void handIn(AnyVoter voters, boolean isMember, Parallel.Job fetchRoster)
      throws InterruptedException {
    for (Roster former : all()) {
      if (voters.askEachOnce(HAS_HAD, former.id())) {
        remove(former);
      } else if (voters.askEachOnce(
          RECALL, new Recollection(former, isMember ? witnessedUnder(former) : Map.of()))) {
        fetchRoster.run();
        remove(former);
      }
    }
  }

  private Map<String, List<BranchPosition>> witnessedUnder(Roster former)
      throws InterruptedException {
    Testimony.Question question = new Testimony.Question(former.offices(), true);
    return Testimony.CALL
        .ask(context.transport(), context.office(), question, context.timing().patience())
        .positions();
  }

  private synchronized List<Roster> all() {
    return List.copyOf(rosters);
  }

  private synchronized void remove(Roster former) {
    rosters.remove(former);
    file.trySave(new Saved(all()));
  }
}
