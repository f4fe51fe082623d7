package nearjoin.join.signatures.standby;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import nearjoin.common.SmallHeap;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.Stamps;
import nearjoin.config.Timing;
import nearjoin.join.signatures.runtime.LiveRules;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.results.ResultHeap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeManifestTest {
  private static final int HEAP_MB = 48;
  private static final int MANIFEST_BYTES = 20 << 20;

  @Test
  void aStandbyTakesALargeManifestOrNamesTheHeapThatItNeeds(@TempDir Path folder) throws Exception {
    long hash = ManifestFolder.Written.of(new byte[MANIFEST_BYTES]).hash();
    Files.writeString(folder.resolve("hash"), Long.toString(hash));

    SmallHeap.run(HEAP_MB, getClass(), "receive", folder);
  }

  static void receive(Path folder) throws Exception {
    long hash = Long.parseLong(Files.readString(folder.resolve("hash")));
    SignatureContext node =
        new SignatureContext(
            null,
            null,
            Disk.REAL,
            Stamps.of("hub"),
            folder,
            Timing.DEFAULT,
            0,
            1,
            new LiveRules(),
            ResultHeap.OF_THIS_NODE);
    ManifestFolder cell = new ManifestFolder(node, folder.resolve("cell"));
    byte[] piece = new byte[1 << 18];
    try (Copy copy = new Copy(Disk.REAL, cell, new CopyRoom(node), null, 1)) {
      copy.consider(new Offer(copy.ticket, hash, MANIFEST_BYTES, List.of()));
      for (int sent = 0; sent < MANIFEST_BYTES; sent += piece.length) {
        copy.add(0, sent, piece);
      }
      assertThat(copy.commit()).isPresent();
      try (Copy reopened = new Copy(Disk.REAL, cell, new CopyRoom(node), null, 2)) {
        assertThat(reopened.commit().orElseThrow().manifestHash()).isEqualTo(hash);
      }
    } catch (NearjoinException refusal) {
      assertThat(refusal).hasMessageContaining("of heap");
    }
  }
}
