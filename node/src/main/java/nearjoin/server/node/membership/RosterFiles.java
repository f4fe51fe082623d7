package nearjoin.server.node.membership;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import nearjoin.cluster.log.Roster;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.server.node.context.ClusterCopies;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.context.StateFile;

/**
 * A node's copies of the roster: in its data folder, in its mirror and, once its founding file
 * would mislead, beside its key. A node that comes back without any goes by that file. Former
 * voters would then found a second run log, and present ones a log without the later offices.
 */
public final class RosterFiles {
  private static final FileFormat FORMAT = new FileFormat("roster", 1);

  private final NodeContext context;
  private final Roster founding;
  private final StateFile<Roster> inData;
  private final StateFile<Roster> inMirror;
  private final StateFile<Amendment> besideKey;

  /** It holds only while the authority and the founding file's voters are the same. */
  private record Amendment(
      @JsonProperty("cluster") long cluster,
      @JsonProperty("voters") List<String> foundingVoters,
      @JsonProperty("roster") Roster roster) {}

  public RosterFiles(NodeContext context) {
    this.context = context;
    founding = Roster.founding(context.founders());
    inData = at(context.rosterFile(), Roster.class);
    inMirror = at(context.mirror().resolve(ClusterCopies.ROSTER), Roster.class);
    Path third = context.keyFolder().resolve(context.office() + "." + ClusterCopies.ROSTER);
    besideKey = at(third, Amendment.class);
  }

  boolean isInDataFolder() {
    return inData.exists();
  }

  public Optional<Roster> fromDataFolder() {
    return inData.intactCopies().findFirst();
  }

  /** Any of the disks may be new or old. */
  Optional<Roster> newestSpare() {
    Stream<Roster> amended =
        besideKey
            .intactCopies()
            .filter(it -> it.equals(amendment(it.roster())))
            .map(Amendment::roster);
    return Stream.concat(inMirror.intactCopies(), amended)
        .max(Comparator.comparingLong(Roster::version));
  }

  /** Throws only if the data folder cannot take it. */
  void save(Roster roster) {
    try {
      inData.save(roster);
    } finally {
      saveSpares(roster);
    }
  }

  void saveSpares(Roster roster) {
    if (roster.version() > 0) {
      inMirror.trySave(roster);
      if (besideKey.exists() || outgrowsFounding(roster)) {
        besideKey.trySave(amendment(roster));
      }
    }
  }

  private boolean outgrowsFounding(Roster roster) {
    return !roster.voters().equals(founding.voters())
        || (roster.hasVoter(context.office())
            && !roster.offices().stream().allMatch(founding::hasMember));
  }

  private Amendment amendment(Roster roster) {
    return new Amendment(context.cluster().value(), founding.voters(), roster);
  }

  private <T> StateFile<T> at(Path path, Class<T> type) {
    return StateFile.of(type, List.of(new SealedFile(context.disk(), path, FORMAT)));
  }
}
