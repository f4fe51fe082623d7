package nearjoin.cli.records;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileOwnerAttributeView;
import java.nio.file.attribute.UserPrincipal;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Whose a node's folder was when root began to work in it. Closing this gives that user what root
 * has made, or the node could not open it.
 *
 * @param top the folder, or the highest of its parents that is yet to be made
 */
record FolderOwner(Path top, UserPrincipal owner) implements AutoCloseable {
  private static final String ROOT = "root";

  static FolderOwner of(Path folder) throws IOException {
    Path top = folder.toAbsolutePath();
    Path existing = top;
    while (!Files.exists(existing)) {
      top = existing;
      existing = Objects.requireNonNull(existing.getParent());
    }
    return new FolderOwner(top, Files.getOwner(existing));
  }

  @Override
  public void close() throws IOException {
    if (!ROOT.equals(System.getProperty("user.name"))
        || owner.getName().equals(ROOT)
        || !Files.exists(top)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(top.toRealPath())) {
      for (Path path : paths.toList()) {
        var view = Files.getFileAttributeView(path, FileOwnerAttributeView.class, NOFOLLOW_LINKS);
        if (view.getOwner().getName().equals(ROOT)) {
          view.setOwner(owner);
        }
      }
    }
  }
}
