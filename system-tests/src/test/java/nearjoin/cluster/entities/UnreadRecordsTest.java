package nearjoin.cluster.entities;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import nearjoin.common.json.Json;
import nearjoin.entities.Undecided;
import nearjoin.issues.ExpectedToFail;
import nearjoin.server.api.AuditedCluster;
import nearjoin.server.node.voter.PinnedResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An office has given its part of run 2, in which its record lost its pair, and has left. */
class UnreadRecordsTest {
  @TempDir Path folder;

  @Test
  void publicationDoesNotWaitForItAfterACorrection() throws Exception {
    assertThat(afterAnEditOf("name").records()).isEmpty();
  }

  @Test
  void itDoesIfTheOfficeHasReportedALostColumn() {
    assertThatThrownBy(() -> afterAnEditOf("renamed")).hasMessageContaining("b has yet to tell");
  }

  @Test
  @ExpectedToFail(bug = 3661)
  void norShouldItWaitThen() {
    assertThatCode(() -> afterAnEditOf("renamed")).doesNotThrowAnyException();
  }

  @Test
  void aRenameTooSmallToReportIsSetAsideIfTheOfficeStays() throws Exception {
    assertThat(afterAnEditOf("renamed", 100, false).records()).isNotEmpty();
  }

  @Test
  @ExpectedToFail(bug = 3661)
  void soItIsIfTheOfficeLeaves() throws Exception {
    assertThat(afterAnEditOf("renamed", 100, true).records()).as("set aside").isNotEmpty();
  }

  private Undecided afterAnEditOf(String column) throws Exception {
    return afterAnEditOf(column, 0, true);
  }

  private Undecided afterAnEditOf(String column, int untouched, boolean leaves) throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder, false)) {
      for (int id = 0; id < untouched; id++) {
        cluster.put("b", Json.bytes(Json.object().put("id", "u" + id).put("name", "owner" + id)));
      }
      for (String office : List.of("a", "b")) {
        cluster.put(office, Json.bytes(Json.object().put("id", "r").put("name", "Ada Roe")));
      }
      cluster.runUnder("[{'name':'names','fields':['name']}]");
      cluster.put("b", Json.bytes(Json.object().put("id", "r").put(column, "Ben Poe")));
      cluster.nodes.completeRun("a");
      if (leaves) {
        cluster.nodes.stop("b");
      }
      EntityStore store = cluster.nodes.control("a").entities();
      PinnedResult first = cluster.nodes.node("a").openResult(OptionalLong.of(1));
      PinnedResult second = cluster.nodes.node("a").openResult(OptionalLong.of(2));
      return new UnreadRecords(
              store.context(), second.report(), second.result(), store.ofRun(1).orElseThrow())
          .find(Optional.of(new UnreadRecords.Base(first.report(), first.result())));
    }
  }
}
