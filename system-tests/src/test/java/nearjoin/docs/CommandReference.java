package nearjoin.docs;

import static nearjoin.docs.Markdown.anchor;
import static nearjoin.docs.Markdown.code;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.cli.command.ClusterOptions;
import picocli.CommandLine;
import picocli.CommandLine.Help;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Turns every command's help into one page. */
final class CommandReference {
  private static final List<String> HEADER = List.of("Argument", "Meaning");

  /** Most commands take these, so the page lists them once. */
  private static final List<List<String>> CONNECTION =
      rows(CommandSpec.forAnnotatedObject(new ClusterOptions()));

  private CommandReference() {}

  static String of(CommandSpec root) {
    Markdown page = new Markdown("Commands", "the commands' `--help`");
    page.table(
        List.of("Command", "Purpose"),
        children(root)
            .map(
                it ->
                    List.of(
                        "[%s](%s)".formatted(code(it.name()), anchor(it.qualifiedName())),
                        prose(it.usageMessage().description()[0])))
            .toList());
    page.heading(2, "Connection options");
    page.table(HEADER, CONNECTION);
    page.heading(2, "Exit codes");
    page.table(
        List.of("Code", "Meaning"),
        root.usageMessage().exitCodeList().entrySet().stream()
            .map(it -> List.of(it.getKey(), prose(it.getValue())))
            .toList());
    children(root).forEach(command -> describe(page, command, 2));
    return page.toString();
  }

  private static void describe(Markdown page, CommandSpec command, int level) {
    page.heading(level, command.qualifiedName());
    page.block(prose(command.usageMessage().description()));
    Help help = new Help(command, Help.defaultColorScheme(Help.Ansi.OFF));
    page.block("```text\n" + help.synopsis(0).stripTrailing() + "\n```");
    List<List<String>> rows = rows(command);
    if (rows.containsAll(CONNECTION)) {
      page.table(HEADER, rows.stream().filter(row -> !CONNECTION.contains(row)).toList());
      page.block("It takes the [connection options](#connection-options).");
    } else {
      page.table(HEADER, rows);
    }
    page.block(prose(command.usageMessage().footer()));
    children(command).forEach(child -> describe(page, child, level + 1));
  }

  private static Stream<CommandSpec> children(CommandSpec command) {
    return command.subcommands().values().stream().distinct().map(CommandLine::getCommandSpec);
  }

  /** Options are sorted, since reflection finds them in no fixed order. */
  private static List<List<String>> rows(CommandSpec command) {
    return Stream.<ArgSpec>concat(
            command.positionalParameters().stream(),
            command.options().stream()
                .filter(option -> !option.usageHelp())
                .sorted(Comparator.comparing(OptionSpec::longestName)))
        .map(argument -> List.of(code(label(argument)), prose(argument.description())))
        .toList();
  }

  private static String label(ArgSpec argument) {
    if (argument instanceof OptionSpec option) {
      String names = String.join(", ", option.names());
      return option.arity().max() == 0 ? names : names + "=" + option.paramLabel();
    }
    return argument.paramLabel();
  }

  /** Help texts are format strings. */
  private static String prose(String... lines) {
    return Markdown.escape(String.join("\n", lines).replace("%n", "\n").replace("%%", "%"));
  }
}
