package nearjoin.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import nearjoin.cli.command.ExitCode;
import nearjoin.client.ClusterClient;
import nearjoin.client.Patience;
import nearjoin.client.Target;
import nearjoin.cluster.log.ClientCall;
import nearjoin.cluster.log.Member;
import nearjoin.common.json.Json;
import nearjoin.config.BootstrapConfig;
import nearjoin.config.NodeConfig;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.access.Role;
import nearjoin.config.enrolment.EnrolmentToken;
import nearjoin.config.enrolment.OfficeFolder;
import nearjoin.faults.Folders;
import nearjoin.lab.local.LocalCluster;
import nearjoin.lab.local.LocalPlan;
import nearjoin.net.pki.Authority;
import nearjoin.net.pki.Certificates;
import nearjoin.net.pki.KeyFiles;
import nearjoin.net.pki.Revocations;
import nearjoin.net.pki.TlsContexts;
import nearjoin.net.transport.Address;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.server.api.Api;
import nearjoin.server.enrolment.CertificateRenewer;
import nearjoin.server.enrolment.Enrolment;
import nearjoin.server.node.Founder;
import nearjoin.server.node.Node;
import nearjoin.server.node.TestCluster;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A deployment over HTTPS, in which the voter north holds the authority. */
class EnrolmentTest {
  @TempDir static Path folder;
  private static final Deque<AutoCloseable> RUNNING = new ArrayDeque<>();

  /** A local cluster that never starts lends its free ports. */
  private static List<BootstrapConfig.Member> places;

  private static Authority authority;
  private static NodeConfig northConfig;
  private static Node voter;

  @BeforeAll
  static void startNorth() throws Exception {
    LocalCluster spare = LocalCluster.create(folder.resolve("spare"), LocalPlan.of(10));
    NodeConfig any = NodeConfig.read(spare.configFile(spare.offices().getFirst()));
    places = BootstrapConfig.read(any.founding()).members();
    authority = Authority.create(folder.resolve("authority"));
    Path north = folder.resolve("north");
    authority.issue("north", List.of("localhost"), Duration.ofDays(400), north);
    Files.writeString(
        folder.resolve("secret"),
        CredentialFile.add(
            north.resolve("credentials.json"), new Credential("root", Role.ADMIN, null)));
    BootstrapConfig.of(
            MatchSettings.DEFAULT,
            List.of(
                new BootstrapConfig.Member(
                    "north", places.getFirst().address(), api(0), true, true)))
        .write(north.resolve("founding.json"));
    northConfig =
        new NodeConfig(
            "north",
            north.resolve("data"),
            north.resolve("mirror"),
            north.resolve("founding.json"),
            places.getFirst().address(),
            authority.nodesRoot(),
            authority.folder(),
            KeyFiles.in(north, KeyFiles.NODE),
            new Address("localhost", api(0).getPort()),
            KeyFiles.in(north, KeyFiles.HTTPS),
            north.resolve("credentials.json"),
            null,
            null,
            any.timeouts(),
            false);
    start(northConfig);
    voter = (Node) RUNNING.getLast();
  }

  @AfterAll
  static void stop() throws Exception {
    while (!RUNNING.isEmpty()) {
      RUNNING.pop().close();
    }
  }

  @Test
  void anOfficeEnrolsWithItsOwnKeysAndRenewsThemWhileItRuns() throws Exception {
    Path token = invite("east", 1);
    enrol(token, "east").succeeded();
    NodeConfig east = NodeConfig.read(folder.resolve("east/node.json"));
    start(east);
    admin("record", "put", "east", "d1", "{\"owner\":\"Ada\"}").succeeded();
    String key = Files.readString(east.identity().key());
    assertThat(textUnder(folder.resolve("north")) + textUnder(authority.folder()))
        .doesNotContain(key.lines().toList().get(1));

    X509Certificate first = Certificates.read(east.identity().certificate());
    X509Certificate shown = shownBy(1);
    String serial =
        admin("office", "renew", "east", "--json").succeeded().json().path("serial").asText();
    assertThat(Certificates.serial(Certificates.read(east.identity().certificate())))
        .isEqualTo(serial)
        .isNotEqualTo(Certificates.serial(first));
    assertThat(shownBy(1).getSerialNumber()).isNotEqualTo(shown.getSerialNumber());
    assertThat(east.identity().key()).hasContent(key);
    assertThat(admin("trail", "--json", "--patience=0s").out())
        .contains(
            "members/east/invitation",
            "east, invited by root",
            Certificates.serial(first),
            "RENEW",
            serial)
        .doesNotContain(EnrolmentToken.parse(Files.readString(token)).secret());

    assertThat(
            admin(
                    "authority",
                    "revoke",
                    authority.folder(),
                    "east",
                    "--serial",
                    Certificates.serial(first))
                .succeeded()
                .out())
        .contains(serial);
    assertThat(admin("office", "renew", "east", "--patience=0s").exitCode()).isNotZero();
    enrol(Files.writeString(token, admin("office", "invite", "east").succeeded().out()), "east")
        .succeeded();
    assertThat(Files.readString(east.identity().key())).isNotEqualTo(key);
    admin("office", "renew", "east").succeeded();
  }

  @Test
  void aNodeRenewsCertificatesThatEndSoonByItself() throws Exception {
    enrol(invite("south", 2), "south").succeeded();
    NodeConfig south = NodeConfig.read(folder.resolve("south/node.json"));
    authority.issue(
        "south",
        List.of("LOCALHOST", "south.example"),
        Duration.ofDays(80),
        folder.resolve("south"));
    start(south);
    Instant inAYear = Instant.now().plus(Duration.ofDays(365));
    TestCluster.await(
        "a renewal",
        () ->
            Certificates.read(south.identity().certificate())
                .getNotAfter()
                .toInstant()
                .isAfter(inAYear));
    assertThat(shownBy(2).getNotAfter()).isAfter(inAYear);
    assertThat(Certificates.hosts(shownBy(2))).containsExactly("LOCALHOST", "south.example");
  }

  @Test
  void aTokenWorksOnceButSurvivesALostAnswer() throws Exception {
    Path token = invite("west", 3);
    new OfficeFolder(folder.resolve("west")).keysFor(EnrolmentToken.parse(Files.readString(token)));
    FileUtils.copyDirectory(folder.resolve("west").toFile(), folder.resolve("west-again").toFile());
    enrol(token, "west").succeeded();
    enrol(token, "west-again").succeeded();
    assertThat(folder.resolve("west-again/node.pem"))
        .hasSameTextualContentAs(folder.resolve("west/node.pem"));
    assertRefused(token, "has been used");
  }

  @Test
  void aTokenIsForOneOfficeOneClusterAndAShortTime() throws Exception {
    Path file = invite("bern", 4);
    EnrolmentToken token = EnrolmentToken.parse(Files.readString(file));
    assertRefused(
        save(new EnrolmentToken("north", token.url(), token.serverKey(), token.secret()).text()),
        "does not know this token");
    assertRefused(
        save(new EnrolmentToken("bern", token.url(), "0".repeat(64), token.secret()).text()),
        "lacks the key");
    assertRefused(save(token.text().substring(0, 90)), "not a whole");

    Path brief = invite("bern", 4, "--expires=1s");
    assertRefused(save(token.text()), "does not know this token");
    Thread.sleep(1100);
    assertRefused(brief, "expired");
    assertThat(admin("office", "list").succeeded().out()).doesNotContain("bern");
    assertThat(admin("office", "invite", "bern").err()).contains("--address");
  }

  @Test
  void enrollingAgainKeepsAnOfficesOwnHttpsCertificate() throws Exception {
    enrol(invite("zug", 5), "zug").succeeded();
    Path own = folder.resolve("zug");
    Authority.create(folder.resolve("provider"))
        .issue("zug", List.of("localhost"), Duration.ofDays(90), own);
    String key = Files.readString(own.resolve("https.key"));
    enrol(invite("zug", 5), "zug").succeeded();
    assertThat(own.resolve("https.key")).hasContent(key);
  }

  @Test
  void aTokenEndsWithALaterActAgainstItsOfficeOrItsMaker() throws Exception {
    Path beforeJoining = invite("chur", 6);
    admin("office", "join", "chur", "--address=" + places.get(6).address(), "--api=" + api(6))
        .succeeded();
    admin("office", "retire", "chur").succeeded();
    assertRefused(beforeJoining, "chur was retired");

    enrol(invite("chur", 6), "chur").succeeded();
    Path beforeRevocation = invite("chur", 6);
    admin("authority", "revoke", authority.folder(), "chur").succeeded();
    assertRefused(beforeRevocation, "was revoked");

    Path beforeMove = invite("chur", 6);
    admin("office", "join", "chur", "--address=localhost:1", "--api=" + api(6)).succeeded();
    assertRefused(beforeMove, "other addresses");

    Path secret = save(admin("credential", "add", "eve", "--role=admin").succeeded().out());
    Path ofEve =
        save(
            Cli.run(
                    "office",
                    "invite",
                    "chur",
                    "--url=" + api(0),
                    "--credential-file=" + secret,
                    "--ca=" + authority.httpsRoot())
                .succeeded()
                .out());
    assertThat(admin("credential", "revoke", "eve").err()).contains("no longer has eve");
    assertRefused(ofEve, "eve was revoked");

    Path file = folder.resolve("north/credentials.json");
    Credential ops = new Credential("ops", Role.ADMIN, null);
    Path leaked = save(CredentialFile.add(file, ops));
    Path ofOps =
        save(
            Cli.run(
                    "office",
                    "invite",
                    "chur",
                    "--url=" + api(0),
                    "--credential-file=" + leaked,
                    "--ca=" + authority.httpsRoot())
                .succeeded()
                .out());
    CredentialFile.revoke(file, "ops");
    var _ = CredentialFile.add(file, ops);
    assertRefused(ofOps, "ops was revoked");

    Path beforeRetirement = invite("chur", 6);
    admin("office", "retire", "chur").succeeded();
    assertRefused(beforeRetirement, "chur was retired");
    assertThat(admin("office", "list").succeeded().out()).doesNotContain("chur");
    assertThat(admin("trail", "--json", "--patience=0s").out()).containsPattern("not_asked.*chur");
  }

  @Test
  void aRestoredAuthorityNeitherRevivesATokenNorMissesAKey() throws Exception {
    Path token = invite("sion", 7);
    Path backup = folder.resolve("backup");
    Folders.replace(backup, authority.folder());
    Path invitation = folder.resolve("north/data/invitations/sion.json");
    String unused = Files.readString(invitation);
    enrol(token, "sion").succeeded();
    Folders.replace(authority.folder(), backup);
    assertRefused(token, "has been used");
    Files.writeString(invitation, unused);
    Files.delete(folder.resolve("north/mirror/invitations/sion.json"));
    assertRefused(token, "sion has joined");

    assertThat(admin("authority", "revoke", authority.folder(), "sion").succeeded().out())
        .contains("All certificates of sion are revoked.");

    Revocations revoked = voter.control().revocations();
    assertThat(revoked.cover(Certificates.read(folder.resolve("sion/node.pem")))).isTrue();
    enrol(invite("sion", 7), "sion").succeeded();
    assertThat(revoked.cover(Certificates.read(folder.resolve("sion/node.pem")))).isFalse();
    Path offline = folder.resolve("sion-offline");
    assertThat(revoked.cover(authority.issue("sion", List.of(), Duration.ofDays(1), offline)))
        .isFalse();
    assertThat(admin("authority", "revoke", authority.folder(), "sino").exitCode())
        .isEqualTo(ExitCode.NOT_FOUND);
  }

  @Test
  void aDataDiskThatWentBackRevivesNoTokenForAMember() throws Exception {
    admin("office", "join", "bern", "--address=localhost:2", "--api=" + api(6)).succeeded();
    Path invitation = folder.resolve("north/data/invitations/bern.json");
    Path token = save(admin("office", "invite", "bern").succeeded().out());
    String unused = Files.readString(invitation);
    enrol(token, "bern").succeeded();

    Files.writeString(invitation, unused);

    assertRefused(token, "has been used");
    admin("office", "retire", "bern").succeeded();
  }

  @Test
  void oneIntactCopyOfAnInvitationIsEnough() throws Exception {
    Path token = invite("glarus", 6);
    Files.writeString(folder.resolve("north/mirror/invitations/glarus.json"), "");

    enrol(token, "glarus").succeeded();

    admin("office", "retire", "glarus").succeeded();
  }

  @Test
  void aRepeatedEnrolmentUndoesNoLaterMove() throws Exception {
    Object[] moveBack = {"office", "join", "biel", "--address=localhost:3", "--api=" + api(6)};
    admin(moveBack).succeeded();
    Path token = invite("biel", 6);
    new OfficeFolder(folder.resolve("biel")).keysFor(EnrolmentToken.parse(Files.readString(token)));
    FileUtils.copyDirectory(folder.resolve("biel").toFile(), folder.resolve("biel-again").toFile());
    enrol(token, "biel").succeeded();
    admin(moveBack).succeeded();

    assertThat(enrol(token, "biel-again").err()).contains("other addresses");

    assertThat(voter.control().members()).extracting(Member::address).contains("localhost:3");
    admin("office", "retire", "biel").succeeded();
  }

  @Test
  void aNewOfficeIsToldThePresentVoters() throws Exception {
    Path file = folder.resolve("north/founding.json");
    BootstrapConfig present = BootstrapConfig.read(file);
    Address gone = new Address("localhost", 4);
    present
        .among(List.of(new BootstrapConfig.Member("gone", gone, api(6), true, true)))
        .write(file);
    try {
      enrol(invite("zug", 6), "zug").succeeded();
    } finally {
      present.write(file);
    }

    assertThat(BootstrapConfig.read(folder.resolve("zug/founding.json")).voters())
        .isEqualTo(present.voters());
    admin("office", "retire", "zug").succeeded();
  }

  @Test
  void anInvitationWhoseClientLeftOnItsWayToTheSignerReplacesNoToken() throws Exception {
    Path token = invite("vaud", 6);
    Enrolment enrolment = new Enrolment(voter, northConfig, voter.trail()::add);
    Member vaud = new Member("vaud", "localhost:5", api(6).toString(), false, false);
    HashedCredential root = new CredentialFile(northConfig.credentials()).all().getFirst();
    Thread sender = Thread.currentThread();
    ClientCall call = new ClientCall(null, 1, null, () -> !Thread.currentThread().equals(sender));

    assertThatThrownBy(
            () ->
                ScopedValue.where(ClientCall.CURRENT, call)
                    .call(() -> enrolment.invite("vaud", vaud, Duration.ofDays(1), root)))
        .hasMessageContaining("closed its connection");

    assertThat(enrolment.inviter("vaud", EnrolmentToken.parse(Files.readString(token)).secret()))
        .isEqualTo("root");
  }

  @Test
  void aRepeatedInvitationEndsNoTokenAndAddsNoUse() throws Exception {
    List<Path> tokens = new ArrayList<>();
    try (ClusterClient client =
        new ClusterClient(
            Map.of(),
            List.of(api(0)),
            Files.readString(folder.resolve("secret")),
            authority.httpsRoot(),
            Patience.DEFAULT)) {
      Map<String, Object> place = Map.of("address", "localhost:6", "api", api(6));
      Target target = Target.of("members", "uri", "invitation");
      for (int time = 0; time < 2; time++) {
        tokens.add(save(client.voters().send("POST", target, place, "key").path("token").asText()));
      }
    }

    enrol(tokens.getFirst(), "uri").succeeded();

    assertRefused(tokens.getLast(), "has been used");
    admin("office", "retire", "uri").succeeded();
  }

  @Test
  void statusNamesAnAuthorityOnAnOfficeThatIsNoVoter() throws Exception {
    enrol(invite("jura", 9), "jura").succeeded();
    Path file = folder.resolve("jura/node.json");
    ObjectNode json = (ObjectNode) Json.MAPPER.readTree(file.toFile());
    Files.write(file, Json.bytes(json.put("authority_folder", authority.folder().toString())));

    start(NodeConfig.read(file));

    TestCluster.await(
        "status names it",
        () -> admin("status").out().contains("jura has the authority but is no voter"));
  }

  @Test
  void anEnrolmentThatFailedItsLastCheckCanBeRepeated() throws Exception {
    Path token = invite("thun", 8);
    Path mirror =
        Files.createFile(Files.createDirectories(folder.resolve("thun")).resolve("mirror"));
    assertThat(enrol(token, "thun").exitCode()).isEqualTo(ExitCode.BAD_INPUT);
    String certificate = Files.readString(folder.resolve("thun/node.pem"));
    Files.delete(mirror);

    enrol(token, "thun").succeeded();

    assertThat(folder.resolve("thun/node.pem")).hasContent(certificate);
  }

  @Test
  void noMemberGetsAnApiThatSecretsWouldReachInTheClear() {
    assertThat(
            admin(
                    "office",
                    "join",
                    "open",
                    "--address=open.invalid:1",
                    "--api=http://open.invalid:2")
                .err())
        .contains("https://HOST:PORT");
  }

  private static void assertRefused(Path token, String cause) {
    Cli.Outcome outcome = enrol(token, "refused");
    assertThat(outcome.err()).contains(cause);
    assertThat(outcome.exitCode()).isNotZero();
    assertThat(folder.resolve("refused/node.pem")).doesNotExist();
  }

  private static Path invite(String office, int place, String... more) throws IOException {
    Stream<String> words =
        Stream.of(
            "office",
            "invite",
            office,
            "--address=" + places.get(place).address(),
            "--api=" + api(place));
    return save(admin(Stream.concat(words, Stream.of(more)).toArray()).succeeded().out());
  }

  private static Path save(String token) throws IOException {
    return Files.writeString(Files.createTempFile(folder, "", ".token"), token);
  }

  private static Cli.Outcome enrol(Path token, String into) {
    Path own = folder.resolve(into);
    return Cli.run(
        "enrol", token, own, "--data", own.resolve("data"), "--mirror", own.resolve("mirror"));
  }

  private static Cli.Outcome admin(Object... words) {
    Stream<String> access =
        Stream.of(
            "--url=" + api(0),
            "--credential-file=" + folder.resolve("secret"),
            "--ca=" + authority.httpsRoot());
    return Cli.run(Stream.concat(Stream.of(words), access).toArray());
  }

  private static URI api(int place) {
    return URI.create("https://localhost:" + places.get(place).api().getPort());
  }

  private static X509Certificate shownBy(int place) throws IOException {
    try (SSLSocket socket =
        (SSLSocket)
            TlsContexts.client(authority.httpsRoot())
                .getSocketFactory()
                .createSocket("localhost", api(place).getPort())) {
      return (X509Certificate) socket.getSession().getPeerCertificates()[0];
    }
  }

  private static String textUnder(Path root) throws IOException {
    StringBuilder text = new StringBuilder();
    for (File file : FileUtils.listFiles(root.toFile(), null, true)) {
      text.append(Files.readString(file.toPath(), StandardCharsets.ISO_8859_1));
    }
    return text.toString();
  }

  private static void start(NodeConfig config) throws Exception {
    Node node = Node.start(config);
    RUNNING.push(node);
    RUNNING.push(Api.serve(node, config));
    RUNNING.push(new CertificateRenewer(node, config));
    if (config.equals(northConfig)) {
      Founder.found(node);
    }
    node.requireWritable();
  }
}
