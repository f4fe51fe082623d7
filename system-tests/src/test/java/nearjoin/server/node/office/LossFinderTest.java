package nearjoin.server.node.office;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.Change;
import nearjoin.records.store.Position;
import nearjoin.records.store.Positions;
import nearjoin.records.store.RecordStore;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.context.NodeContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LossFinderTest {
  @TempDir Path folder;

  @Test
  void aStoreThatStartedUnderEmptiedVotersDoubtsTheRunLogButNotItsWitnesses() throws Exception {
    NodeContext office;
    try (TestCluster cluster = new TestCluster(folder.resolve("cluster"), 1, 1).up()) {
      office = cluster.parts("a");
    }
    List<Path> copies = List.of(folder.resolve("store"), folder.resolve("mirror"));
    try (RecordStore store = RecordStore.open(Disk.REAL, office.stamp(), copies)) {
      Position started = overwrite(store, 1).position();
      ByteWriter note = started.write(Positions.START.write(new ByteWriter()).text(""));
      office
          .onBothDisks("confirming-log", new FileFormat("confirming log", 1))
          .forEach(file -> file.write(note.toBytes()));
      BranchPosition atUpgrade = overwrite(store, 2);
      store.allowBranches();
      var _ = store.retainFrom(overwrite(store, 3).position());
      LossFinder finder = new LossFinder(office, store, new PendingCheck(office));

      assertThat(finder.find(atUpgrade, null, List.of()).orElseThrow().finding())
          .hasMessageContaining("when the voters started empty");
      assertThat(finder.find(store.head(), atUpgrade, List.of())).isPresent();
      assertThat(finder.find(store.head(), null, List.of(atUpgrade))).isEmpty();
      assertThat(finder.findAmongWitnessed(Stream.of(atUpgrade))).isEmpty();
    }
  }

  private static BranchPosition overwrite(RecordStore store, int deed) throws Exception {
    byte[] fields = ("{\"deed\":" + deed + "}").getBytes(UTF_8);
    store.write(List.of(Change.put(new ValidRecord("1", fields))));
    return store.head();
  }
}
