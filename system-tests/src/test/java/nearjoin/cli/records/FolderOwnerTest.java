package nearjoin.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

@EnabledIfSystemProperty(named = "user.name", matches = "root")
class FolderOwnerTest {
  @Test
  void whatRootMakesGoesToTheDisksOwnerAndNothingBehindALink(@TempDir Path folder)
      throws IOException {
    UserPrincipal node =
        folder.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody");
    Path disk = Files.setOwner(Files.createDirectory(folder.resolve("disk")), node);
    Path outside = Files.createFile(folder.resolve("outside"));
    Path data = disk.resolve("nearjoin/data");

    try (FolderOwner _ = FolderOwner.of(data)) {
      Files.createFile(Files.createDirectories(data).resolve("records"));
      Files.createSymbolicLink(data.resolve("link"), outside);
    }

    assertThat(List.of(data.getParent(), data, data.resolve("records")))
        .allSatisfy(path -> assertThat(Files.getOwner(path)).isEqualTo(node));
    assertThat(Files.getOwner(outside)).isNotEqualTo(node);
  }
}
