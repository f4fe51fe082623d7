package nearjoin.server.node.membership;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.Roster;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.node.context.ClusterCopies;
import nearjoin.server.node.context.NodeContext;

/**
 * A node's copies of the roster: in its data folder, in its mirror and, once the voters are not
 * those of its founding file, beside its key. A node that comes back without any goes by that file,
 * and former voters would then found a second run log.
 */
public final class RosterFiles {
  private static final System.Logger LOG = System.getLogger(RosterFiles.class.getName());
  private static final FileFormat FORMAT = new FileFormat("roster", 1);

  private final NodeContext context;
  private final List<String> foundingVoters;
  private final SealedFile inData;
  private final SealedFile inMirror;
  private final SealedFile besideKey;

  /** It holds only while the authority and the founding file's voters are the same. */
  private record Amendment(
      @JsonProperty("cluster") long cluster,
      @JsonProperty("voters") List<String> foundingVoters,
      @JsonProperty("roster") Roster roster) {}

  public RosterFiles(NodeContext context) {
    this.context = context;
    foundingVoters = Roster.founding(context.founders()).voters();
    inData = new SealedFile(context.disk(), context.rosterFile(), FORMAT);
    inMirror =
        new SealedFile(context.disk(), context.mirror().resolve(ClusterCopies.ROSTER), FORMAT);
    Path third = context.keyFolder().resolve(context.office() + "." + ClusterCopies.ROSTER);
    besideKey = new SealedFile(context.disk(), third, FORMAT);
  }

  boolean isInDataFolder() {
    return inData.exists();
  }

  public Optional<Roster> fromDataFolder() {
    return read(inData, Roster.class);
  }

  /** Any of the disks may be new or old. */
  Optional<Roster> newestSpare() {
    Optional<Roster> amended =
        read(besideKey, Amendment.class)
            .filter(it -> it.equals(amendment(it.roster())))
            .map(Amendment::roster);
    return Stream.concat(read(inMirror, Roster.class).stream(), amended.stream())
        .max(Comparator.comparingLong(Roster::version));
  }

  /** Throws only if the data folder cannot take it. */
  void save(Roster roster) {
    try {
      inData.write(ControlCodec.encode(roster));
    } finally {
      saveSpares(roster);
    }
  }

  void saveSpares(Roster roster) {
    if (roster.version() > 0) {
      keep(inMirror, roster);
      if (roster.voters().equals(foundingVoters) && !besideKey.exists()) {
        return;
      }
      keep(besideKey, amendment(roster));
    }
  }

  private Amendment amendment(Roster roster) {
    return new Amendment(context.cluster().value(), foundingVoters, roster);
  }

  private static void keep(SealedFile file, Object content) {
    try {
      if (read(file, content.getClass()).filter(content::equals).isEmpty()) {
        file.write(ControlCodec.encode(content));
      }
    } catch (NearjoinException e) {
      LOG.log(Level.WARNING, "{0} The next start tries again.", e.getMessage());
    }
  }

  private static <T> Optional<T> read(SealedFile file, Class<T> type) {
    try {
      return file.exists() ? Optional.of(ControlCodec.decode(file.read(), type)) : Optional.empty();
    } catch (NearjoinException e) {
      LOG.log(Level.WARNING, "{0} The voters will send the roster again.", e.getMessage());
      return Optional.empty();
    }
  }
}
