package nearjoin.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.ServiceLoader;

/** What the lab's jar adds to the command line. A node runs without that jar. */
public interface LabExtension {
  static Optional<LabExtension> find() {
    return ServiceLoader.load(LabExtension.class).findFirst();
  }

  /** The nodes of a folder that {@code cluster up} made. Empty for any other folder. */
  static Optional<LocalNodes> localNodes(Path folder) throws IOException {
    Optional<LabExtension> lab = find();
    return lab.isEmpty() ? Optional.empty() : lab.get().open(folder);
  }

  /** The commands that the help lists before the product's own. */
  CommandGroup firstCommands();

  CommandGroup lastCommands();

  Optional<LocalNodes> open(Path folder) throws IOException;
}
