package nearjoin.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Edits the file of credentials that a node accepts. */
@Command(
    name = "credential",
    description = "Add, list or revoke the credentials that a node's API accepts.",
    subcommands = {
      CredentialCommand.Add.class,
      CredentialCommand.ListAll.class,
      CredentialCommand.Revoke.class
    })
final class CredentialCommand {
  private CredentialCommand() {}

  /** The options that name the file. */
  abstract static class OnFile extends Subcommand {
    @Parameters(index = "0", paramLabel = "FILE", description = "The node's credentials file.")
    Path file;

    @Mixin JsonOption json;
  }

  @Command(name = "add", description = "Make a credential and print its secret, once.")
  static final class Add extends OnFile {
    @Parameters(index = "1", paramLabel = "NAME", description = "Who holds it.")
    String name;

    @Option(names = "--role", required = true, description = "writer, monitor, auditor or admin.")
    Role role;

    @Option(names = "--office", description = "The office whose records a writer keeps.")
    @Nullable String office;

    @Override
    void execute(Terminal terminal) throws IOException {
      String secret = CredentialFile.add(file, new Credential(name, role, office));
      json.print(terminal, Map.of("name", name, "secret", secret), () -> terminal.line(secret));
    }
  }

  @Command(name = "list", description = "List the credentials. Secrets cannot be shown again.")
  static final class ListAll extends OnFile {
    @Override
    void execute(Terminal terminal) throws IOException {
      List<Credential> credentials = CredentialFile.list(file);
      Table table = new Table("NAME", "ROLE", "OFFICE");
      for (Credential credential : credentials) {
        table.row(
            credential.name(),
            credential.role().name().toLowerCase(Locale.ROOT),
            Objects.requireNonNullElse(credential.office(), ""));
      }
      json.print(terminal, Map.of("credentials", credentials), () -> table.print(terminal));
    }
  }

  @Command(name = "revoke", description = "Remove a credential. A running node refuses it at once.")
  static final class Revoke extends OnFile {
    @Parameters(index = "1", paramLabel = "NAME", description = "Who holds it.")
    String name;

    @Override
    void execute(Terminal terminal) throws IOException {
      CredentialFile.revoke(file, name);
      json.print(terminal, Map.of("revoked", name), () -> terminal.line("Revoked " + name + "."));
    }
  }
}
