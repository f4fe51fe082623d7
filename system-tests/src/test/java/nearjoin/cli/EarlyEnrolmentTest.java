package nearjoin.cli;

import static nearjoin.common.disk.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Settings;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.config.NodeConfig;
import nearjoin.config.Protocol;
import nearjoin.config.Timing;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.HashedCredential;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Only the first of three voters is up, so there is no quorum. */
@Timeout(120)
class EarlyEnrolmentTest {
  private final EnrolmentRequest keys =
      new EnrolmentRequest(KeyRequest.forNode().request(), KeyRequest.forServer().request());

  @Test
  void aNewOfficeIsToldToWaitAndHoldsUpNoFounder(@TempDir Path folder) throws Exception {
    LocalCluster local = LocalCluster.create(folder.resolve("cluster"), LocalPlan.of(3).voters(3));
    NodeConfig config = signerOf(local);
    HashedCredential admin = adminOf(config);
    String founder = local.offices().getLast();
    Member east = new Member("east", "localhost:1", "http://localhost:2", false, false);
    try (Node node = Node.start(config)) {
      Enrolment enrolment = new Enrolment(node, config, _ -> {});
      String early =
          EnrolmentToken.parse(enrolment.invite("east", east, Duration.ofDays(1), admin)).secret();
      String needed =
          EnrolmentToken.parse(enrolment.invite(founder, null, Duration.ofDays(1), admin)).secret();

      Parallel.all(
          () ->
              assertFails(
                  ErrorCode.NOT_READY,
                  "can enrol only once",
                  () -> enrolment.redeem("east", early, keys)),
          () ->
              assertThat(
                      Certificates.office(
                          Certificates.parse(enrolment.redeem(founder, needed, keys).node())))
                  .isEqualTo(founder));
    }
  }

  @Test
  void aHubEnrolsOnceTheClusterHasLeftItsFirstProtocol(@TempDir Path folder) throws Exception {
    NodeConfig config =
        signerOf(
            LocalCluster.create(
                folder.resolve("cluster"), LocalPlan.of(1).protocol(Protocol.POSTINGS)));
    HashedCredential admin = adminOf(config);
    Member hub = new Member("hub", "localhost:1", "http://localhost:2", false, true, true, null);
    try (Node node = Node.start(config)) {
      Founder.found(node);
      node.control()
          .changeSettings(
              it ->
                  new Settings(
                      it.match(),
                      it.nightly(),
                      it.keepRuns(),
                      it.deadlineSeconds(),
                      Protocol.SIGNATURES));
      Enrolment enrolment = new Enrolment(node, config, _ -> {});
      String secret =
          EnrolmentToken.parse(enrolment.invite("hub", hub, Duration.ofDays(1), admin)).secret();

      assertThat(
              Certificates.office(Certificates.parse(enrolment.redeem("hub", secret, keys).node())))
          .isEqualTo("hub");
    }
  }

  private static NodeConfig signerOf(LocalCluster local) {
    NodeConfig plain = NodeConfig.read(local.configFile(local.offices().getFirst()));
    return new NodeConfig(
        plain.office(),
        plain.data(),
        plain.mirror(),
        plain.founding(),
        plain.listen(),
        plain.authority(),
        plain.authority().getParent(),
        plain.identity(),
        plain.http(),
        null,
        plain.credentials(),
        null,
        null,
        Timing.DEFAULT,
        false);
  }

  private static HashedCredential adminOf(NodeConfig config) throws IOException {
    Credential root = new Credential("root", Role.ADMIN, null);
    return new HashedCredential(
        root, HashedCredential.hash(CredentialFile.add(config.credentials(), root)));
  }
}
