package nearjoin.cli.command;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help;

/** The commands of one task, under one heading of the help. */
public record CommandGroup(String heading, List<Class<?>> commands) {
  public static CommandGroup of(String heading, Class<?>... commands) {
    return new CommandGroup(heading, List.of(commands));
  }

  /** Empty if the parser knows none of them. */
  public String describe(Help root) {
    Map<String, Help> known = new LinkedHashMap<>();
    for (Class<?> command : commands) {
      String name = command.getAnnotation(Command.class).name();
      known.compute(name, (_, _) -> root.subcommands().get(name));
    }
    return known.isEmpty() ? "" : "%n%s:%n%s".formatted(heading, root.commandList(known));
  }
}
