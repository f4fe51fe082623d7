package nearjoin.cli.runs;

import static nearjoin.cli.InProcessCluster.NORTH;
import static nearjoin.cli.InProcessCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import nearjoin.cli.Cli;
import nearjoin.cli.InProcessCluster;
import nearjoin.cluster.log.Entry;
import nearjoin.records.store.RecordStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditDuringErasureTest {
  @Test
  void aRecordThatOnlyItsOfficeHasErasedDoesNotMakeTheRunWrong(@TempDir Path folder)
      throws Exception {
    Path files = Files.createDirectory(folder.resolve("files"));
    for (String office : List.of(NORTH, SOUTH)) {
      Files.writeString(files.resolve(office + ".csv"), "id,text\n1,mill road\n2,church lane\n");
    }
    try (var cluster = new InProcessCluster(folder)) {
      cluster.run("load", files).succeeded();
      cluster.run("run").succeeded();
      var rest = cluster.node(NORTH).control().eraser().begin(SOUTH, "1", "ada");
      // The next two steps of an erasure, after which it may break off.
      cluster
          .node(NORTH)
          .runLog()
          .orElseThrow()
          .submit(new Entry.BeginErasure(SOUTH, "1", 0, null, null));
      RecordStore store = cluster.node(SOUTH).store();
      assertThat(store.erase("1", store.position().sequence())).isOne();

      Cli.Outcome audit = cluster.run("audit");

      assertThat(audit.out()).doesNotContain("WRONG");
      assertThat(audit.err()).contains("erasure");
      assertThat(rest.make().complete()).isTrue();
      cluster.run("audit").succeeded();
    }
  }
}
