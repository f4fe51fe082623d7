package nearjoin.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.access.CredentialFile;
import nearjoin.net.pki.Certificates;
import nearjoin.net.pki.Identity;
import nearjoin.net.pki.KeyFiles;

/**
 * All that can be found wrong with a configuration without starting the node or reaching a peer.
 *
 * @param problems would stop the node, or lock its users out
 * @param notes what the machine is good for
 */
public record ConfigCheck(
    String office, List<String> problems, List<String> warnings, List<String> notes) {
  private static final Duration RENEWAL_NOTICE = Duration.ofDays(30);

  private interface Step {
    void run() throws IOException;
  }

  public static ConfigCheck of(NodeConfig config) {
    ConfigCheck check =
        new ConfigCheck(config.office(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    check.attempt(() -> check.nodeCertificate(config));
    KeyFiles https = config.https();
    if (https != null) {
      check.attempt(() -> check.httpsCertificate(https));
    }
    check.attempt(
        () -> config.openAuthority().ifPresent(it -> check.writableAncestor(it.folder())));
    check.attempt(() -> check.founding(config));
    check.attempt(() -> check.credentials(config.credentials()));
    check.attempt(() -> check.folders(config));
    if (config.listen().port() == config.http().port()) {
      check.problems.add("'listen' and 'http' need different ports.");
    }
    if (config.listen().resolve().isUnresolved()) {
      check.problems.add("The host of 'listen' is unknown: " + config.listen().host());
    }
    if (config.link() != null) {
      check.warnings.add("'link' slows the node on purpose. It is meant for trials.");
    }
    return check;
  }

  private void attempt(Step step) {
    try {
      step.run();
    } catch (NearjoinException e) {
      problems.add(String.valueOf(e.getMessage()));
    } catch (IOException e) {
      problems.add(e.toString());
    }
  }

  private void nodeCertificate(NodeConfig config) {
    expiry(config.readIdentity(), config.identity());
  }

  private void httpsCertificate(KeyFiles files) {
    Certificates.checkCurrent(files.certificate());
    expiry(Identity.read(files), files);
  }

  private void expiry(Identity identity, KeyFiles files) {
    Instant expiry = identity.certificate().getNotAfter().toInstant();
    if (expiry.isBefore(Instant.now().plus(RENEWAL_NOTICE))) {
      warnings.add(files.certificate() + " expires at " + expiry + ". Renew it.");
    }
  }

  private void founding(NodeConfig config) throws IOException {
    BootstrapConfig founding = BootstrapConfig.read(config.founding());
    Optional<BootstrapConfig.Member> self =
        founding.members().stream().filter(member -> member.office().equals(office)).findAny();
    MachineSize machine = MachineSize.here(existingAncestor(config.data()));
    machine.warning().ifPresent(warnings::add);
    // One that joins later may be given either role.
    notes.addAll(
        machine.notes(
            self.map(BootstrapConfig.Member::voter).orElse(true),
            self.map(BootstrapConfig.Member::ownerFit).orElse(true)));
    if (self.isPresent() && self.get().hub() != config.hub()) {
      problems.add("'hub' must be the same here as in " + config.founding() + ".");
    } else if (self.isEmpty()) {
      notes.add(
          office
              + " is no founding member. Unless it has enrolled, it needs: nearjoin office join");
    }

    if (founding.voters().size() < Math.min(3, founding.members().size())) {
      warnings.add("With fewer than three voters, the loss of one stops all runs.");
    }
  }

  private void credentials(Path file) throws IOException {
    if (Files.notExists(file) || CredentialFile.list(file).isEmpty()) {
      problems.add(file + " holds no credential. Make one with: nearjoin credential add");
    }
  }

  private void folders(NodeConfig config) throws IOException {
    Path data = writableAncestor(config.data());
    Path mirror = writableAncestor(config.mirror());
    if (Files.getFileStore(data).equals(Files.getFileStore(mirror))) {
      warnings.add("'data' and 'mirror' are on one disk, whose loss would take both copies.");
    }
  }

  private static Path existingAncestor(Path folder) {
    return Files.exists(folder)
        ? folder
        : existingAncestor(Objects.requireNonNull(folder.getParent()));
  }

  private Path writableAncestor(Path folder) {
    Path existing = existingAncestor(folder);
    if (!Files.isDirectory(existing) || !Files.isWritable(existing)) {
      problems.add("This user cannot write in " + existing + ".");
    }
    return existing;
  }
}
