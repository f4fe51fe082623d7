package nearjoin.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.cli.admin.AuthorityCommand;
import nearjoin.cli.admin.ConfigCommand;
import nearjoin.cli.admin.CredentialCommand;
import nearjoin.cli.admin.EnrolCommand;
import nearjoin.cli.admin.NodeCommand;
import nearjoin.cli.admin.OfficeCommand;
import nearjoin.cli.admin.StatusCommand;
import nearjoin.cli.admin.TrailCommand;
import nearjoin.cli.admin.VoterCommand;
import nearjoin.cli.admin.WebhookCommand;
import nearjoin.cli.command.CommandGroup;
import nearjoin.cli.command.ExitCode;
import nearjoin.cli.command.Failures;
import nearjoin.cli.command.LabExtension;
import nearjoin.cli.command.OutOfMemory;
import nearjoin.cli.command.RootCommand;
import nearjoin.cli.records.BackupCommand;
import nearjoin.cli.records.CheckCommand;
import nearjoin.cli.records.EraseCommand;
import nearjoin.cli.records.LoadCommand;
import nearjoin.cli.records.RecordCommand;
import nearjoin.cli.records.RestoreCommand;
import nearjoin.cli.records.SyncCommand;
import nearjoin.cli.runs.AuditCommand;
import nearjoin.cli.runs.ChangesCommand;
import nearjoin.cli.runs.ClustersCommand;
import nearjoin.cli.runs.CompareCommand;
import nearjoin.cli.runs.EntitiesCommand;
import nearjoin.cli.runs.ExportCommand;
import nearjoin.cli.runs.LinksCommand;
import nearjoin.cli.runs.PairsCommand;
import nearjoin.cli.runs.PartnersCommand;
import nearjoin.cli.runs.ProfileCommand;
import nearjoin.cli.runs.RulesCommand;
import nearjoin.cli.runs.RunCommand;
import nearjoin.cli.runs.RunsCommand;
import nearjoin.cli.runs.SearchCommand;
import nearjoin.cli.runs.SettingsCommand;
import nearjoin.cli.runs.TrialCommand;
import nearjoin.cli.text.Terminal;
import nearjoin.cli.text.Units;
import nearjoin.cli.text.VersionText;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.UsageMessageSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point, and the list of commands. */
@Command(
    name = "nearjoin",
    description = "Finds every near-identical pair of records across offices.",
    versionProvider = VersionText.class,
    synopsisSubcommandLabel = "COMMAND",
    commandListHeading = "",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      ExitCode.OK + ":Done. For `run`, the run is complete.",
      ExitCode.BUG + ":A bug in nearjoin.",
      ExitCode.BAD_INPUT + ":Bad arguments or input.",
      ExitCode.NOT_FOUND
          + ":Not found: a file, office, record or run, or the changes after a cursor.",
      ExitCode.NOT_ALLOWED + ":Not allowed: the credential, or a certificate.",
      ExitCode.UNAVAILABLE
          + ":No node answered, there is no quorum, or an answer broke off. Try again.",
      ExitCode.RUN_FAILED + ":The run failed.",
      ExitCode.DATA_AT_RISK + ":Data is lost or damaged. See docs/runbook.md.",
      ExitCode.DISK_FAILED + ":A disk is full or failing, or a file cannot be read or written.",
      ExitCode.OVER_LIMIT + ":Over a limit of docs/limits.md, or refused so as to protect records.",
      ExitCode.CHECK_FAILED + ":A check found a difference or a problem.",
      ExitCode.OUTPUT_CLOSED + ":Standard output was closed, as by `head`. Nothing is printed."
    },
    footer = "%nNew here? Try `nearjoin demo`. Each command has --help; the manual is in docs/.")
public final class Main implements RootCommand {
  /** In the order in which a new user meets them. */
  private static final List<CommandGroup> GROUPS =
      List.of(
          CommandGroup.of(
              "Loading records",
              LoadCommand.class,
              SyncCommand.class,
              RecordCommand.class,
              CheckCommand.class,
              ProfileCommand.class),
          CommandGroup.of(
              "Finding duplicates",
              RunCommand.class,
              RunsCommand.class,
              SettingsCommand.class,
              RulesCommand.class,
              TrialCommand.class,
              AuditCommand.class),
          CommandGroup.of(
              "Reviewing duplicates",
              PairsCommand.class,
              ClustersCommand.class,
              SearchCommand.class,
              PartnersCommand.class,
              CompareCommand.class,
              EntitiesCommand.class,
              LinksCommand.class,
              ChangesCommand.class,
              ExportCommand.class),
          CommandGroup.of(
              "Setting up a cluster",
              AuthorityCommand.class,
              EnrolCommand.class,
              ConfigCommand.class,
              NodeCommand.class,
              OfficeCommand.class,
              VoterCommand.class,
              CredentialCommand.class,
              WebhookCommand.class),
          CommandGroup.of(
              "Operating it",
              StatusCommand.class,
              BackupCommand.class,
              RestoreCommand.class,
              EraseCommand.class,
              TrailCommand.class));

  /** What Java puts in place of an argument's bytes that it cannot decode. */
  private static final char UNDECODABLE = 0xfffd;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the release.")
  boolean version;

  private final Terminal terminal;

  private Main(Terminal terminal) {
    this.terminal = terminal;
  }

  public static void main(String[] arguments) {
    OutOfMemory guard = new OutOfMemory(arguments);
    Thread.setDefaultUncaughtExceptionHandler(guard);
    // System.out would hide a closed pipe or a full disk.
    guard.exit(run(System.in, new FileOutputStream(FileDescriptor.out), System.err, arguments));
  }

  /** Runs one command and returns its exit code. */
  public static int run(InputStream in, OutputStream out, OutputStream err, String... arguments) {
    Terminal terminal = new Terminal(in, out, err);
    Failures failures = new Failures(terminal);
    if (Arrays.stream(arguments).anyMatch(argument -> argument.indexOf(UNDECODABLE) >= 0)) {
      return failures.ofArguments(
          "An argument is not text in this shell's locale. Try LC_ALL=C.UTF-8.", arguments);
    }
    return parser(terminal, arguments)
        .setOut(new PrintWriter(out, true, UTF_8))
        .setErr(new PrintWriter(err, true, UTF_8))
        .setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Duration.class, Units::duration)
        .setParameterExceptionHandler(failures::ofUsage)
        .setExecutionExceptionHandler(failures::ofExecution)
        .execute(arguments.length == 0 ? new String[] {"--help"} : arguments);
  }

  /** A parser for these arguments. Without any, it knows every command. */
  public static CommandLine parser(Terminal terminal, String... arguments) {
    CommandLine root = new CommandLine(new Main(terminal));
    root.getHelpSectionMap().put(UsageMessageSpec.SECTION_KEY_COMMAND_LIST, Main::commandList);
    commandsFor(arguments).forEach(root::addSubcommand);
    return root;
  }

  /** The parser is slow to read a command's options, so it gets only the one named, if any is. */
  private static List<Class<?>> commandsFor(String[] arguments) {
    String first = arguments.length == 0 ? "" : arguments[0];
    return named(first, commandsIn(GROUPS))
        .or(() -> named(first, commands()))
        .orElseGet(Main::commands);
  }

  private static Optional<List<Class<?>>> named(String name, List<Class<?>> commands) {
    return commands.stream()
        .filter(command -> command.getAnnotation(Command.class).name().equals(name))
        .findFirst()
        .map(List::of);
  }

  static List<Class<?>> commands() {
    return commandsIn(groups());
  }

  private static List<Class<?>> commandsIn(List<CommandGroup> groups) {
    return groups.stream().flatMap(it -> it.commands().stream()).toList();
  }

  /** With the lab's, if its jar is on the class path. */
  private static List<CommandGroup> groups() {
    return LabExtension.find()
        .map(
            lab ->
                Stream.of(List.of(lab.firstCommands()), GROUPS, List.of(lab.lastCommands()))
                    .flatMap(List::stream)
                    .toList())
        .orElse(GROUPS);
  }

  private static String commandList(CommandLine.Help help) {
    return groups().stream().map(it -> it.describe(help)).collect(Collectors.joining());
  }

  @Override
  public Terminal terminal() {
    return terminal;
  }
}
