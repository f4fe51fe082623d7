package nearjoin.verdicts.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.server.api.AuditedCluster;
import nearjoin.server.node.voter.PinnedResult;
import nearjoin.verdicts.model.RunSubjects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JudgedPartsTest {
  @Test
  void aSavedIndexKeepsThem(@TempDir Path folder) throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder)) {
      cluster.call(cluster.secret, "PUT verdicts?run=1&cluster=1", "{'finding':'duplicate'}");
      cluster.put("b", "new", "deed", AuditedCluster.DEED + "Meier");
      cluster.nodes.completeRun("a");
      PinnedResult run = cluster.nodes.node("a").openResult(OptionalLong.empty());
      VerdictStore store = cluster.nodes.control("a").verdicts();
      VerdictReader reader =
          new VerdictReader(store, store.view(), new RunSubjects(run.report(), run.result()));
      ByteWriter saved = new ByteWriter();
      RunVerdicts index = reader.index().index();
      index.write(saved);

      RunVerdicts loaded =
          RunVerdicts.read(index.serial(), new ByteReader(saved.toBytes()))
              .movedTo(reader, List.of());

      assertThat(new RecordStates(reader.run(), loaded).count("b", SegmentVerdicts.State.CONFIRMED))
          .isOne();
      assertThat(new RecordStates(reader.run(), loaded).count("b", SegmentVerdicts.State.OPEN))
          .isOne();
    }
  }
}
