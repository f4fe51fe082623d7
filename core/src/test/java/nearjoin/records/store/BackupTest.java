package nearjoin.records.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import nearjoin.common.codec.Fuzz;
import nearjoin.common.disk.Disk;
import nearjoin.common.identity.Stamps;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
  @Test
  void aMangledDescriptionIsReadOrRefused(@TempDir Path folder) throws IOException {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    try (RecordStore store = RecordStore.open(Disk.REAL, Stamps.of("north"), List.of(folder))) {
      store.backup().writeTo(stream);
    }
    assertThat(Backup.read(new ByteArrayInputStream(stream.toByteArray())).office())
        .isEqualTo("north");
    Fuzz.DEFAULT.check(stream.toByteArray(), bytes -> Backup.read(new ByteArrayInputStream(bytes)));
  }
}
