package nearjoin.cli.command;

import java.util.concurrent.Callable;
import nearjoin.cli.text.Terminal;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** What every command shares. One that returns normally exits 0, unless it set another code. */
public abstract class Subcommand implements Callable<Integer> {
  @Spec protected CommandSpec spec;
  private int exitCode = ExitCode.OK;

  public abstract void execute(Terminal terminal) throws Exception;

  protected final void exitWith(int code) {
    exitCode = code;
  }

  @Override
  public final Integer call() throws Exception {
    Terminal terminal = RootCommand.terminalOf(spec);
    execute(terminal);
    terminal.flush();
    return exitCode;
  }
}
