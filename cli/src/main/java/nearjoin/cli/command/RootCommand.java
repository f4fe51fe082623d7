package nearjoin.cli.command;

import nearjoin.cli.text.Terminal;
import picocli.CommandLine.Model.CommandSpec;

/** The top of the tree of commands, which holds the standard streams for all of them. */
public interface RootCommand {
  Terminal terminal();

  static Terminal terminalOf(CommandSpec command) {
    return ((RootCommand) command.root().userObject()).terminal();
  }
}
