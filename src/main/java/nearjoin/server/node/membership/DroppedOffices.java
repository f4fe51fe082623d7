package nearjoin.server.node.membership;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.common.disk.FileFormat;
import nearjoin.server.node.context.ClusterCopies;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.context.StateFile;

/**
 * The offices that have left this office's roster, until a leader has accounted for them. Mostly
 * they are retired. But a run log that is founded anew, or goes back, may only have forgotten them.
 * So they go with every cutoff, and are kept on both disks.
 */
public final class DroppedOffices {
  private static final FileFormat FORMAT = new FileFormat("dropped-offices", 1);

  private final StateFile<Names> file;
  private final Set<String> names = new TreeSet<>();

  private record Names(@JsonProperty("offices") List<String> offices) {}

  DroppedOffices(NodeContext context) {
    file = StateFile.of(Names.class, context.onBothDisks(ClusterCopies.DROPPED, FORMAT));
    file.intactCopies().forEach(copy -> names.addAll(copy.offices()));
  }

  /** Sorted. */
  public synchronized List<String> all() {
    return List.copyOf(names);
  }

  public synchronized void accountFor(List<String> offices) {
    offices.forEach(names::remove);
    file.trySave(new Names(all()));
  }

  /** Under the first cluster version the run log noted no retirement, and so can explain none. */
  synchronized void noteChange(Roster before, Roster now) {
    if (before.clusterVersion() >= Release.SECOND_VERSION) {
      before.offices().stream().filter(office -> !now.hasMember(office)).forEach(names::add);
    }
  }

  /** Comes before the roster that lacks them is saved. */
  synchronized void save() {
    if (!names.isEmpty()) {
      file.trySave(new Names(all()));
    }
  }
}
