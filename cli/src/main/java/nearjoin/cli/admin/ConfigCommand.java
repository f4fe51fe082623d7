package nearjoin.cli.admin;

import java.nio.file.Path;
import nearjoin.cli.command.ExitCode;
import nearjoin.cli.command.JsonOption;
import nearjoin.cli.command.Subcommand;
import nearjoin.cli.text.Terminal;
import nearjoin.config.ConfigCheck;
import nearjoin.config.NodeConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Checks a node's configuration before it is used. */
@Command(
    name = "config",
    description = "Check a node's configuration.",
    subcommands = ConfigCommand.Check.class)
public final class ConfigCommand {
  private ConfigCommand() {}

  @Command(
      name = "check",
      description = "Check the file, and the certificates, keys and folders that it names.")
  static final class Check extends Subcommand {
    @Parameters(paramLabel = "FILE", description = "The node's configuration.")
    Path file;

    @Mixin JsonOption json;

    @Override
    public void execute(Terminal terminal) {
      ConfigCheck check = ConfigCheck.of(NodeConfig.read(file));
      json.print(terminal, check, () -> print(terminal, check));
      if (!check.problems().isEmpty()) {
        exitWith(ExitCode.BAD_INPUT);
      }
    }
  }

  static void print(Terminal terminal, ConfigCheck check) {
    check.problems().forEach(problem -> terminal.line("problem: " + problem));
    check.warnings().forEach(warning -> terminal.line("warning: " + warning));
    check.notes().forEach(note -> terminal.line("note: " + note));
    if (check.problems().isEmpty()) {
      terminal.line("The configuration of " + check.office() + " is usable.");
    }
  }
}
