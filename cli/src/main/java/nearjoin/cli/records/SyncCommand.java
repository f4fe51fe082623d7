package nearjoin.cli.records;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import nearjoin.cli.command.ClusterOptions;
import nearjoin.cli.command.ExitCode;
import nearjoin.cli.command.JsonOption;
import nearjoin.cli.command.NativeCode;
import nearjoin.cli.command.Subcommand;
import nearjoin.cli.text.Terminal;
import nearjoin.cli.text.Ticker;
import nearjoin.cli.text.Units;
import nearjoin.client.ClusterClient;
import nearjoin.client.CredentialRenewer;
import nearjoin.client.OfficeClient;
import nearjoin.client.sync.CloneGuard;
import nearjoin.client.sync.Database;
import nearjoin.client.sync.Pass;
import nearjoin.client.sync.SourceClient;
import nearjoin.client.sync.SourceRecords;
import nearjoin.client.sync.SourceTable;
import nearjoin.client.sync.SyncPlan;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.node.membership.NetworkCards;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;

/** Runs one pass of a sync, or one after another. */
@Command(
    name = "sync",
    description = "Keep an office's records equal to a database table or query.",
    footer =
        """

        The --config file. Its keys are these options, with _ for -. A source can override a key
        at the top, or unset it with null. It only adds to exclude, null, strip_zeros,
        date_columns and booleans. A view among followed tables needs "follow": false. With
        "follow": true but neither --follow nor --every, sync makes one pass and ends, as cron
        needs. A failing source does not hold up the others, and the first failure decides the
        exit code. With --json, each round prints {"sources": [...]}.

        Values. A value becomes the database's own text for it, or with an unknown driver, the
        driver's. NULL and empty text give no field. PostgreSQL's json, booleans and arrays
        become JSON, and its shapes and MySQL's become well-known text. Bytes in an id become
        hexadecimal; leave out other bytes with --exclude. --decimal-comma spares typed numbers.
        Dates in the other order than --dates stay as written, unless they are so many that the
        pass refuses them.

        Settings that drivers override. Without --zone, PostgreSQL may run a view or query three
        more times, to see whether its rows depend on the zone. A DateStyle that is hidden or
        not ISO can cost four more, which ?options=-c%%20datestyle=ISO in the URL saves. MySQL's
        drivers choose the collation of a query's own strings, and Oracle's takes its language
        from Java, so have the query state what it needs.

        Connections. To do without TLS, add ?sslmode=disable for PostgreSQL, ?sslMode=disable
        for MariaDB, or ?sslMode=DISABLED for MySQL. Other URLs must set ssl, sslMode or
        encrypt, or use Oracle's tcps. A server may stay silent for ten minutes, or for
        ?socketTimeout=, which is in seconds for PostgreSQL and in milliseconds for MariaDB and
        MySQL. A pass waits 30 s for SQLite's lock, or ?busy_timeout= milliseconds. The
        differences wait in a temporary file, under SQLITE_TMPDIR.

        --follow. The id's columns must be in the primary key, or in PostgreSQL's REPLICA
        IDENTITY, or be logged by binlog_row_image = FULL. PostgreSQL refuses updates of a
        published table that has no replica identity. Ids may be text, whole or decimal numbers,
        dates, bytes, or PostgreSQL's uuid, timestamp and enums. A binary log must be neither
        compressed nor filtered, and a replica must log what it is sent. The log has whole rows,
        so excluded columns reach sync, but not the office. A table whose log can miss changes
        is refused, with the reason. A pass reads the whole table if over about 100,000 rows
        have changed, or if MariaDB has written to any table with a COMPRESSED column. A session
        can keep changes out of a binary log, so there only full passes count for --max-age. Each
        pass is full at an office of up to 100,000 records, and otherwise one every 20 minutes.
        --full-pass-every changes that, up to a third of --max-age.

        --max-age. A pass without it or --every keeps the source's limit. A source that never
        had one gets a day once a pass fails. Only --forget lifts a limit. The office also counts
        as absent during a first pass that has begun to write.

        --origin. Without it, PostgreSQL is known by its system identifier, which pg_upgrade or
        a restored dump changes; MySQL by server_uuid; MariaDB by hostname and datadir; and
        SQLite by its file's folder. For SQLite, loopback URLs and other servers, this machine's
        host name and /etc/machine-id count too. A database on this machine is also known by the
        network cards, which tell a clone from its original. Give a clone its own --origin.\
        """)
public final class SyncCommand extends Subcommand {
  /** Each batch costs calls to the witnesses, so changes are gathered for a while. */
  private static final Duration FOLLOWING_PAUSE = Duration.ofMinutes(1);

  private static final Set<String> LOGIN_OPTIONS =
      Set.of("--database", "--user", "--password-file");

  @Option(names = "--office", required = true, paramLabel = "NAME", description = "Whose records.")
  String office;

  @Option(
      names = "--every",
      paramLabel = "TIME",
      description = "Go on for ever, with this pause between passes, such as 15m.")
  @Nullable Duration pause;

  @Option(names = "--dry-run", description = "Count the differences, and change nothing.")
  boolean dryRun;

  @Option(names = "--force", description = "Allow one pass to delete or replace most records.")
  boolean force;

  @Option(
      names = "--take-over",
      description =
          "Let one pass replace the records that load or the API wrote under its rows' ids.")
  boolean takeOver;

  @Option(
      names = "--adopt",
      description =
          "Take all records under the prefix, whoever wrote them, and delete those without a row.")
  boolean adopt;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Follow all the sources in this JSON file.")
  @Nullable Path config;

  @Option(
      names = "--forget",
      paramLabel = "SOURCE",
      description =
          "Have runs count on this source no more. Its records stay. With --database or --config, drop its replication slot.")
  @Nullable String forgotten;

  @Option(
      names = "--keep-slot",
      description = "With --forget: leave the database alone, as when it is gone.")
  boolean keepSlot;

  @Option(
      names = "--delete-records",
      description = "With --forget: delete the records that the source wrote.")
  boolean deleteRecords;

  @Mixin SourceOptions rows;
  @Mixin ClusterOptions cluster;
  @Mixin JsonOption json;

  /** A source's entry in the JSON of a round, in place of its outcome. */
  record Failed(String source, Cause error) {
    record Cause(ErrorCode code, @Nullable String message) {}
  }

  @Override
  public void execute(Terminal terminal) throws IOException, InterruptedException {
    if (forgotten != null) {
      forget(forgotten, terminal);
      return;
    }
    if (rows.follow && pause == null) {
      pause = FOLLOWING_PAUSE;
    }
    // In a service's command line they would lift the guards at every restart.
    require(
        pause == null || !(force || takeOver || adopt),
        "--force, --take-over and --adopt are for one pass, without --every or --follow.");
    require(config == null || !adopt, "--adopt is for one source, without --config.");
    require(
        (rows.url == null) != (config == null), "Give one of --database, --config and --forget.");
    require(!keepSlot, "--keep-slot goes with --forget.");
    require(!deleteRecords, "--delete-records goes with --forget.");
    if (config != null) {
      refuseSourceOptionsBut(SourcesFile.SHARED_OPTIONS);
    } else {
      require(rows.follow || rows.fullPassEvery == null, "--full-pass-every goes with --follow.");
    }
    NativeCode.prepare();
    List<SourceTable> sources =
        config == null ? List.of(rows.source(pause)) : SourcesFile.read(config, rows, pause);
    try (ClusterClient client = cluster.client();
        CredentialRenewer.Running _ = dryRun ? () -> {} : cluster.renewing(client)) {
      OfficeClient target = client.office(office);
      runRound(sources, target, terminal, true);
      while (pause != null) {
        Thread.sleep(pause);
        runRound(sources, target, terminal, false);
      }
    }
  }

  /** The slot goes first: once the office has forgotten it, nothing would show that it is left. */
  private void forget(String source, Terminal terminal) throws IOException, InterruptedException {
    refuseSourceOptionsBut(rows.url == null || config != null ? Set.of() : LOGIN_OPTIONS);
    require(
        !dryRun && !force && !takeOver && !adopt && pause == null,
        "--forget goes without --dry-run, --force, --take-over, --adopt and --every. Nothing was forgotten.");
    try (ClusterClient client = cluster.client()) {
      SourceClient register = new SourceClient(office, client.office(office).connection());
      Optional<String> slot = keepSlot ? Optional.empty() : register.slot(source);
      if (slot.isPresent()) {
        dropSlot(source, slot.get()).forEach(terminal::progress);
        terminal.line("The replication slot " + slot.get() + " is dropped.");
      }
      String fate =
          deleteRecords
              ? "has deleted its %s records"
                  .formatted(
                      Units.count(SourceRecords.delete(source, client.office(office), register)))
              : "keeps its records";
      register.forget(source);
      terminal.line("%s has forgotten %s, and %s.".formatted(office, source, fate));
    }
  }

  /** A source that has left the file may have been in any of the file's databases. */
  private List<String> dropSlot(String source, String slot)
      throws IOException, InterruptedException {
    List<Database> databases = new ArrayList<>();
    if (config != null) {
      SourcesFile.read(config, rows, null).forEach(table -> databases.add(table.database()));
    } else if (rows.url != null) {
      databases.add(rows.database());
    }
    var failure =
        new NearjoinException(
            ErrorCode.BAD_INPUT, "Add --database, --user and --password-file, or --config.");
    boolean telling = false;
    for (Database database : databases) {
      try {
        return database.dropSlot(slot);
      } catch (NearjoinException e) {
        failure = telling ? failure : e;
        telling |= e.code() != ErrorCode.NOT_FOUND;
      }
    }
    throw new NearjoinException(
        failure.code(),
        """
        %s is not forgotten, since its replication slot %s would fill the database's disk. %s
        If the slot or its server is gone already, add --keep-slot."""
            .formatted(source, slot, failure.getMessage()),
        failure);
  }

  /** They would be ignored, and the rows saved in another way than was asked for. */
  private void refuseSourceOptionsBut(Set<String> allowed) {
    ParseResult given = spec.commandLine().getParseResult();
    for (OptionSpec option : CommandSpec.forAnnotatedObject(new SourceOptions()).options()) {
      String name = option.longestName();
      require(
          !given.hasMatchedOption(name) || allowed.contains(name),
          forgotten != null
              ? name + " does not go with --forget."
              : name + " does not go with --config. Give it as a key in the file.");
    }
  }

  /**
   * One source's failure does not hold up the others. The first one ends a single round. It ends a
   * service only if all of its first round failed for good, which shows a mistake in the options.
   */
  private void runRound(
      List<SourceTable> sources, OfficeClient target, Terminal terminal, boolean first)
      throws InterruptedException {
    NetworkCards cards = NetworkCards.ofThisMachine();
    CloneGuard clones = new CloneGuard(cards.inUse(), cards::wereOnce);
    var mode =
        new Pass.Mode(
            dryRun, force, consent(), sources.stream().map(SourceTable::name).toList(), clones);
    List<Object> results = new ArrayList<>();
    List<NearjoinException> failures = new ArrayList<>();
    for (SourceTable source : sources) {
      try {
        Pass pass = new Pass(source, target, new SourceClient(office, target.connection()));
        results.add(runPass(pass, mode, terminal));
      } catch (NearjoinException e) {
        String message = "The pass of " + source.name() + " failed. " + e.getMessage();
        failures.add(new NearjoinException(e.code(), message, e));
        results.add(new Failed(source.name(), new Failed.Cause(e.code(), e.getMessage())));
      }
    }
    if (json.wanted && (config != null || failures.isEmpty())) {
      terminal.json(config == null ? results.getFirst() : Map.of("sources", results));
      terminal.flush();
    }
    boolean mistaken =
        first && failures.stream().filter(SyncCommand::isForGood).count() == sources.size();
    boolean ends = !failures.isEmpty() && (pause == null || mistaken);
    failures.stream()
        .skip(ends ? 1 : 0)
        .flatMap(failure -> String.valueOf(failure.getMessage()).lines())
        .forEach(terminal::progress);
    if (ends) {
      throw failures.getFirst();
    }
  }

  private Pass.Consent consent() {
    if (adopt) {
      return Pass.Consent.ADOPT;
    }
    return takeOver ? Pass.Consent.TAKE_OVER : Pass.Consent.NONE;
  }

  /** A machine that boots from an old disk starts the service before its office is restored. */
  private static boolean isForGood(NearjoinException failure) {
    return !failure.code().mayPass() && failure.code() != ErrorCode.RECORDS_LOST;
  }

  private Pass.Outcome runPass(Pass pass, Pass.Mode mode, Terminal terminal)
      throws InterruptedException {
    Pass.Outcome outcome;
    try (var _ = new Ticker(terminal, () -> describe(pass.progress()))) {
      outcome = pass.run(mode);
    }
    outcome.messages().forEach(terminal::progress);
    if (!json.wanted
        && (outcome.full() || outcome.rows() + outcome.plan().deleted() > 0 || pause == null)) {
      terminal.line(describe(outcome));
      terminal.flush();
    }
    if (outcome.skipped() > 0) {
      exitWith(ExitCode.BAD_INPUT);
    }
    return outcome;
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, otherwise);
    }
  }

  private static String describe(Pass.Progress progress) {
    return "Syncing: %s records listed, %s rows compared, %s changes saved"
        .formatted(
            Units.count(progress.listed()),
            Units.count(progress.rows()),
            Units.count(progress.saved()));
  }

  private String describe(Pass.Outcome outcome) {
    return "%s: %s read, %s added, %s changed, %s deleted, %s skipped.%s"
        .formatted(
            config == null ? office : office + ", " + outcome.source(),
            Units.count(outcome.rows()),
            Units.count(outcome.plan().added()),
            Units.count(outcome.plan().changed()),
            Units.count(outcome.plan().deleted()),
            Units.count(outcome.skipped()),
            dryRun ? dryRunNotice(outcome.plan()) : "");
  }

  private static String dryRunNotice(SyncPlan plan) {
    return " Dry run: nothing was saved." + (plan.isDrastic() ? " It would need --force." : "");
  }
}
