package nearjoin.cli.command;

import nearjoin.cli.text.Terminal;

/** A command that is written outside this package. */
public abstract class ExtensionCommand extends Subcommand {
  protected abstract void run(Terminal terminal) throws Exception;

  @Override
  public final void execute(Terminal terminal) throws Exception {
    run(terminal);
  }
}
