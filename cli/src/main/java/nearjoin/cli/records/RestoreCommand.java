package nearjoin.cli.records;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import nearjoin.cli.command.JsonOption;
import nearjoin.cli.command.LabExtension;
import nearjoin.cli.command.Subcommand;
import nearjoin.cli.text.HeldRecords;
import nearjoin.cli.text.Terminal;
import nearjoin.cluster.log.Roster;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.NodeConfig;
import nearjoin.records.sources.SourceRegister;
import nearjoin.records.store.Position;
import nearjoin.records.store.Restore;
import nearjoin.server.node.context.ClusterCopies;
import nearjoin.server.node.context.NodeContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Works on a node's folders directly, so it runs on the office's machine. */
@Command(
    name = "restore",
    description = {
      "Bring a stopped office's records back from a backup.",
      "The backup fills what the store and its mirror lack, and later writes that they hold stay."
    },
    footer =
        """

        Without --salvage or --replace, nothing is changed if an acknowledged write would be
        lost. A backup from before the store's last compaction cannot fill gaps. One that was
        compacted past the store's last write needs --salvage.\
        """)
public final class RestoreCommand extends Subcommand {
  @Parameters(index = "0", paramLabel = "OFFICE", description = "Whose records to restore.")
  String office;

  @Parameters(index = "1", arity = "0..1", paramLabel = "FILE", description = "The backup.")
  @Nullable Path file;

  @ArgGroup(multiplicity = "1")
  Place place = new Place();

  @Option(
      names = "--adopt",
      description = "Take records that this office had in another cluster. FILE is optional.")
  boolean adopt;

  @ArgGroup Loss loss = new Loss();
  @Mixin JsonOption json;

  /** Where the node's settings are. */
  static final class Place {
    @Option(names = "--config", paramLabel = "CONFIG", description = "The node's configuration.")
    @Nullable Path config;

    @Option(names = "--cluster", paramLabel = "DIR", description = "Or a local cluster's folder.")
    @Nullable Path cluster;
  }

  /** What may be given up. The files as they were are kept beside the store. */
  static final class Loss {
    @Option(
        names = "--salvage",
        description = "Give up the writes from the first that no copy can read. FILE is optional.")
    boolean salvage;

    @Option(names = "--replace", description = "Give up every write that is not in the backup.")
    boolean replace;

    Restore.Mode mode() {
      return salvage ? Restore.Mode.SALVAGE : replace ? Restore.Mode.REPLACE : Restore.Mode.MERGE;
    }
  }

  @Override
  public void execute(Terminal terminal) throws IOException {
    if (file == null && !loss.salvage && !adopt) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "Name a backup file, or use --salvage.");
    }
    NodeConfig config = readConfig();
    if (config.hub()) {
      throw Roster.hasNoRecords(office);
    }
    List<Path> folders = List.of(NodeContext.storeFolder(config.data()), config.mirror());
    List<Path> registers =
        Stream.of(config.data(), config.mirror())
            .map(disk -> disk.resolve(SourceRegister.FILE_NAME))
            .toList();
    Restore own = new Restore(Disk.REAL, config.stamp(), folders).keeping(registers);
    Restore restore =
        adopt ? own.adopting(() -> ClusterCopies.delete(config.data(), config.mirror())) : own;
    Position position;
    try (FolderOwner _ = FolderOwner.of(config.data());
        FolderOwner _ = FolderOwner.of(config.mirror())) {
      position =
          file == null ? restore.withoutBackup(loss.mode()) : restore.from(file, loss.mode());
    }
    HeldRecords held = HeldRecords.of(office, position);
    json.print(terminal, held, () -> terminal.line("The store holds " + held.inWords() + "."));
    terminal.flush();
    if (loss.mode() != Restore.Mode.MERGE) {
      terminal.progress(
          "Any files that were there before are in the newest set-aside-* folders of %s and %s."
              .formatted(folders.getFirst(), folders.getLast()));
    }
    terminal.progress(
        "Start the node. If the voters know of later writes, the office takes part again only"
            + " after 'nearjoin office accept-loss'. Either way, load any later writes again.");
  }

  private NodeConfig readConfig() throws IOException {
    Path path =
        place.cluster == null
            ? Objects.requireNonNull(place.config)
            : LabExtension.localNodes(place.cluster)
                .orElseThrow(
                    () ->
                        new NearjoinException(
                            ErrorCode.NOT_FOUND, "That folder holds no local cluster."))
                .configFile(office);
    NodeConfig config = NodeConfig.read(path);
    if (!config.office().equals(office)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, path + " is for " + config.office() + ", not for " + office + ".");
    }
    return config;
  }
}
