package nearjoin.records.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import nearjoin.common.disk.Disk;
import nearjoin.common.identity.ClusterId;
import nearjoin.common.identity.Stamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HubFoldersTest {
  @TempDir Path folder;

  @Test
  void aHubDoesNotStartOnAnOfficesRecords() {
    Path store = folder.resolve("data").resolve("store");
    RecordStore.open(Disk.REAL, stamp("north"), List.of(store, folder.resolve("mirror"))).close();

    assertThatThrownBy(() -> open("north")).hasMessageContaining("holds an office's records");
  }

  @Test
  void itsFoldersServeOneProcessAndOneHub() {
    try (HubFolders _ = open("hub-1")) {
      assertThatThrownBy(() -> open("hub-1")).hasMessageContaining("is in use");
    }

    assertThatThrownBy(() -> open("hub-2")).hasMessageContaining("belongs to hub-1");
    open("hub-1").close();
  }

  private HubFolders open(String name) {
    Path data = folder.resolve("data");
    return new HubFolders(
        Disk.REAL, stamp(name), data, data.resolve("spare"), data.resolve("store"));
  }

  private static Stamp stamp(String name) {
    return new Stamp(new ClusterId(1), name);
  }
}
