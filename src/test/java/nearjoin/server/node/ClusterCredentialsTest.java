package nearjoin.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import nearjoin.config.access.Credential;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.access.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Office a is the one voter. */
@SideBySide
class ClusterCredentialsTest {
  private static final Credential WRITER = new Credential("feed", Role.WRITER, "b");

  private final String secret = HashedCredential.newSecret();
  private TestCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new TestCluster(folder, 3, 1).up();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void anOfficeThatIsCutOffStillKnowsItsWriterAfterARestart() throws Exception {
    assertThat(add(secret)).isEmpty();
    assertThat(at("c").holderOf(secret)).isEmpty();
    cluster.stop("a");
    cluster.stop("b");
    cluster.start("b");
    assertThat(at("b").holderOf(secret)).contains(WRITER);
  }

  @Test
  void anOfficeThatWasDownLearnsOfBothChangesAtFirstUse() throws Exception {
    cluster.stop("b");
    assertThat(add(secret)).containsExactly("b");
    cluster.start("b");
    assertThat(at("b").holderOf(secret)).contains(WRITER);

    cluster.stop("b");
    assertThat(at("a").revoke("feed")).containsExactly("b");
    cluster.start("b");
    assertThat(at("b").holderOf(secret)).isEmpty();
  }

  @Test
  void aMissedRevocationHoldsWithinAnHourOfTheReturn() throws Exception {
    add(secret);
    cluster.isolate("b");
    assertThat(at("a").revoke("feed")).containsExactly("b");
    cluster.network.heal();
    cluster.shiftClock(Duration.ofMinutes(61));
    assertThat(at("b").holderOf(secret)).isEmpty();
  }

  @Test
  void aNameHasOneSecretAndItsOfficeMustExist() throws Exception {
    add(secret);
    add(secret);
    assertThatThrownBy(() -> add("another")).hasMessageContaining("already has");
    HashedCredential stray = new HashedCredential(new Credential("x", Role.CLERK, "B"), "0");
    assertThatThrownBy(() -> at("a").add(stray)).hasMessageContaining("no office 'B'");
    assertThat(at("a").list()).containsExactly(WRITER);
  }

  private List<String> add(String withSecret) throws InterruptedException {
    return at("a").add(new HashedCredential(WRITER, HashedCredential.hash(withSecret)));
  }

  private ClusterCredentials at(String office) {
    return cluster.node(office).credentials();
  }
}
