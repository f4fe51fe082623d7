package nearjoin.cli;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.json.Json;
import nearjoin.config.NodeConfig;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.access.Renewal;
import nearjoin.config.access.Role;
import nearjoin.config.enrolment.EnrolmentRequest;
import nearjoin.config.enrolment.EnrolmentToken;
import nearjoin.lab.local.LocalCluster;
import nearjoin.lab.local.LocalPlan;
import nearjoin.net.pki.Certificates;
import nearjoin.net.pki.KeyRequest;
import nearjoin.server.enrolment.Enrolment;
import nearjoin.server.node.Founder;
import nearjoin.server.node.Node;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three voters have admins of their own, and the first holds the authority. */
class InviterTest {
  private static final int SIGNER = 0;
  private static final int OTHER = 1;
  private static final Duration DAY = Duration.ofDays(1);

  private static final List<NodeConfig> CONFIGS = new ArrayList<>();
  private static final List<Node> NODES = new ArrayList<>();
  private static final List<Enrolment> ENROLMENTS = new ArrayList<>();

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    LocalCluster local = LocalCluster.create(folder.resolve("cluster"), LocalPlan.of(3).voters(3));
    for (String office : local.offices()) {
      Path file = local.configFile(office);
      NodeConfig plain = NodeConfig.read(file);
      ObjectNode json = (ObjectNode) Json.MAPPER.readTree(file.toFile());
      json.put("credentials", Files.copy(plain.credentials(), folder.resolve(office)).toString());
      json.remove("authority_folder");
      if (NODES.size() == SIGNER) {
        json.put("authority_folder", plain.authority().getParent().toString());
      }
      NodeConfig config = NodeConfig.read(Files.write(file, Json.bytes(json)));
      CONFIGS.add(config);
      NODES.add(Node.start(config));
      ENROLMENTS.add(new Enrolment(NODES.getLast(), config, _ -> {}));
    }
    Founder.found(NODES.getFirst());
  }

  @AfterAll
  static void stop() throws Exception {
    for (Node node : NODES) {
      node.close();
    }
  }

  @Test
  void aTokenOfAnotherVotersAdminWorks() throws Exception {
    String token = invite(OTHER, "ada", addAdmin(OTHER, "ada"));

    assertThat(enrol(token)).isEqualTo(NODES.getLast().office());
  }

  @Test
  void aTokenEndsWhenAnotherVotersAdminIsRevoked() throws Exception {
    String token = invite(OTHER, "bob", addAdmin(OTHER, "bob"));

    CredentialFile.revoke(CONFIGS.get(OTHER).credentials(), "bob");

    assertFails(ErrorCode.NOT_ALLOWED, "bob was revoked or expired", () -> enrol(token));
  }

  @Test
  void aTokenEndsWithTheEarlierSecretThatMadeIt() throws Exception {
    String earlier = addAdmin(SIGNER, "cy");
    long yesterday = System.currentTimeMillis() - DAY.toMillis();
    CredentialFile.renew(
        CONFIGS.get(SIGNER).credentials(),
        "cy",
        new Renewal(HashedCredential.hash("later"), yesterday, null, 60_000));

    String token = invite(SIGNER, "cy", earlier);

    assertFails(ErrorCode.NOT_ALLOWED, "cy was revoked or expired", () -> enrol(token));
  }

  private static String addAdmin(int voter, String name) throws Exception {
    return CredentialFile.add(
        CONFIGS.get(voter).credentials(), new Credential(name, Role.ADMIN, null));
  }

  private static String invite(int voter, String name, String secret) throws Exception {
    var admin =
        new HashedCredential(new Credential(name, Role.ADMIN, null), HashedCredential.hash(secret));
    String office = NODES.getLast().office();
    return EnrolmentToken.parse(
            persistently(() -> ENROLMENTS.get(voter).invite(office, null, DAY, admin)))
        .secret();
  }

  private static String enrol(String token) throws Exception {
    var keys =
        new EnrolmentRequest(KeyRequest.forNode().request(), KeyRequest.forServer().request());
    String office = NODES.getLast().office();
    String certificate =
        persistently(() -> ENROLMENTS.get(SIGNER).redeem(office, token, keys)).node();
    return Certificates.office(Certificates.parse(certificate));
  }
}
