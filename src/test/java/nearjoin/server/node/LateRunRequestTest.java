package nearjoin.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import java.time.Duration;
import nearjoin.cluster.log.ClientCall;
import nearjoin.issues.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LateRunRequestTest {
  @ExpectedToFail(bug = 243)
  @Test
  void noRunStartsForAClientThatHasLeft(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      ClientCall abandoned = new ClientCall("key", 1, () -> true);

      var _ =
          catchThrowable(
              () ->
                  ScopedValue.where(ClientCall.CURRENT, abandoned)
                      .call(() -> cluster.control("a").startRun("key", Duration.ofMinutes(1))));

      assertThat(cluster.control("a").runs(1)).isEmpty();
    }
  }
}
