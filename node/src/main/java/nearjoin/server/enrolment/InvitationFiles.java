package nearjoin.server.enrolment;

import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.ConfigFile;
import nearjoin.config.NodeConfig;
import nearjoin.config.OfficeName;

/**
 * Each office's last invitation. An old copy would make a used token new, so it is kept on both of
 * the node's disks, and not in the authority's folder, which is restored from backups.
 */
record InvitationFiles(NodeConfig config) {
  private static final System.Logger LOG = System.getLogger(InvitationFiles.class.getName());

  private record Saved(long revision, Invitation invitation) {}

  Optional<Invitation> read(String office) {
    return newest(office).map(Saved::invitation);
  }

  /** One thread at a time for each office. */
  Invitation save(String office, Invitation invitation) {
    Saved saved = new Saved(newest(office).map(Saved::revision).orElse(0L) + 1, invitation);
    filesOf(office).forEach(file -> ConfigFile.write(file, saved));
    return invitation;
  }

  private Optional<Saved> newest(String office) {
    return filesOf(office).stream()
        .filter(Files::exists)
        .flatMap(InvitationFiles::readIfIntact)
        .max(Comparator.comparingLong(Saved::revision));
  }

  private static Stream<Saved> readIfIntact(Path file) {
    try {
      return Stream.of(ConfigFile.read(file, Saved.class));
    } catch (NearjoinException e) {
      LOG.log(Level.WARNING, "{0} This copy of the invitation is passed over.", e.getMessage());
      return Stream.empty();
    }
  }

  private List<Path> filesOf(String office) {
    return Stream.of(config.mirror(), config.data())
        .map(disk -> disk.resolve("invitations").resolve(OfficeName.check(office) + ".json"))
        .toList();
  }
}
