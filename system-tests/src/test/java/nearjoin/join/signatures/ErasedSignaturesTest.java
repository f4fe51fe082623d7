package nearjoin.join.signatures;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import nearjoin.common.disk.Disk;
import nearjoin.simulation.QuietLogs;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class ErasedSignaturesTest {
  @RegisterExtension final QuietLogs logs = new QuietLogs(true);

  @Test
  void noFileThatAnErasureDeletesCanComeBackAfterAPowerCut(@TempDir Path folder) throws Exception {
    Set<Path> durable = ConcurrentHashMap.newKeySet();
    Disk disk =
        new Disk() {
          @Override
          public void syncFolder(Path synced) {
            durable.removeIf(it -> it.getParent().equals(synced) && !Files.exists(it));
          }
        };
    try (SignatureRig rig = new SignatureRig(folder, List.of("a", "b", "c"), 1, 1)) {
      rig.owners = List.of("a");
      rig.disks.put("a", disk);
      rig.restart("a", _ -> {});
      rig.stores.keySet().forEach(it -> rig.registry.put(it, "1", Registry.words("deed", 40)));
      rig.runExactly();
      try (Stream<Path> files = Files.walk(rig.work("a"))) {
        files.forEach(durable::add);
      }
      Set<Path> before = Set.copyOf(durable);

      rig.forget("a", "b");

      assertThat(before).anyMatch(Files::notExists);
      assertThat(durable).allMatch(Files::exists);
    }
  }
}
