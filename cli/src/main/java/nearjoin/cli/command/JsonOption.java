package nearjoin.cli.command;

import nearjoin.cli.text.Terminal;
import picocli.CommandLine.Option;

/** The {@code --json} option. With it, an error is printed as JSON too. */
public final class JsonOption {
  @Option(names = "--json", description = "Print the result as JSON.")
  public boolean wanted;

  /** Prints the value as JSON if that was asked for, and otherwise lets {@code forPeople} print. */
  public void print(Terminal terminal, Object value, Runnable forPeople) {
    if (wanted) {
      terminal.json(value);
    } else {
      forPeople.run();
    }
  }
}
