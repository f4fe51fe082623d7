package nearjoin.join.postings.messages;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import nearjoin.common.disk.Folders;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** A node's working files, in one folder for each generation: the current one and its base. */
public final class Workspace {
  private static final String PREFIX = "generation-";

  private final Path root;
  private long newest;

  public Workspace(Path root) {
    this.root = root;
  }

  /** Fences older generations, and clears away their files. */
  public synchronized void enter(Generation generation) throws IOException {
    if (generation.number() < newest) {
      throw new NearjoinException(ErrorCode.SUPERSEDED, "A later run has begun.");
    }
    if (generation.number() > newest) {
      Folders.sweep(root, name -> isObsolete(name, generation));
      newest = generation.number();
    }
  }

  public synchronized void clear() throws IOException {
    Folders.sweep(root, name -> name.startsWith(PREFIX));
  }

  public Path path(long generation, String name) {
    return root.resolve(PREFIX + generation).resolve(name);
  }

  /** A path whose folder exists. */
  public Path create(Generation generation, String name) throws IOException {
    return Files.createDirectories(root.resolve(PREFIX + generation.number())).resolve(name);
  }

  private static boolean isObsolete(String name, Generation generation) {
    if (!name.matches(PREFIX + "[0-9]{1,18}")) {
      return false;
    }
    long number = Long.parseLong(name.substring(PREFIX.length()));
    return number < generation.number() && number != generation.base();
  }
}
