package nearjoin.net.pki;

import static nearjoin.common.disk.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.PublicKey;
import java.security.cert.CertPath;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import javax.security.auth.x500.X500Principal;
import nearjoin.common.error.ErrorCode;
import nearjoin.server.node.TestCluster;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthorityTest {
  private static final Duration YEAR = Duration.ofDays(365);

  @TempDir Path folder;

  @Test
  void aRenewalThatStopsBetweenKeyAndCertificateLeavesAnIdentity() throws IOException {
    Authority authority = Authority.create(folder.resolve("ca"));
    Path office = folder.resolve("office");
    authority.issue("north", List.of("north.example"), YEAR, office);
    KeyFiles files = KeyFiles.in(office, KeyFiles.NODE);
    byte[] old = Files.readAllBytes(files.certificate());
    X509Certificate renewed = authority.renew(office, YEAR);
    KeyFiles halfDone = KeyFiles.in(folder, KeyFiles.NODE);
    // No file can take the place of a folder.
    Files.createDirectory(halfDone.certificate());
    String key = Files.readString(files.key());
    String certificate = Files.readString(files.certificate());
    assertFails(ErrorCode.DISK_FAILED, "node.pem", () -> halfDone.write(key, certificate));
    Files.delete(halfDone.certificate());
    Files.write(halfDone.certificate(), old);

    assertThat(Identity.read(halfDone).certificate()).isEqualTo(renewed);
  }

  @Test
  void renewalKeepsTheNamesAndChangesTheKeysEvenAfterExpiry() throws IOException {
    Authority authority = Authority.create(folder.resolve("ca"));
    Path office = folder.resolve("office");
    X509Certificate first =
        authority.issue(
            "Zürich-2", List.of("z.example", "192.0.2.7"), Duration.ofHours(-1), office);
    X509Certificate second = authority.renew(office, YEAR);

    assertThat(Certificates.office(second)).isEqualTo("Zürich-2");
    assertThat(second.getPublicKey()).isNotEqualTo(first.getPublicKey());
    assertThat(Identity.read(KeyFiles.in(office, KeyFiles.NODE)).certificate()).isEqualTo(second);
    Path https = KeyFiles.in(office, KeyFiles.HTTPS).certificate();
    assertThat(Certificates.hosts(Certificates.read(https)))
        .containsExactly("z.example", "192.0.2.7");
    assertThat(authority.issued()).containsExactlyInAnyOrder(first, second);
    assertFails(
        ErrorCode.BAD_INPUT,
        "not issued by",
        () -> Certificates.checkIssued(https, authority.nodesRoot()));
  }

  @Test
  void renewalLeavesAnHttpsKeyFromAnotherProvider() throws Exception {
    Authority authority = Authority.create(folder.resolve("ca"));
    Path office = folder.resolve("office");
    authority.issue("north", List.of("north.example"), YEAR, office);
    Identity provider = Issuer.httpsRoot(YEAR);
    KeyPair keys = Issuer.newServerKeys();
    X509v3CertificateBuilder builder =
        new JcaX509v3CertificateBuilder(
            provider.certificate(),
            BigInteger.ONE,
            provider.certificate().getNotBefore(),
            provider.certificate().getNotAfter(),
            new X500Principal("CN=north.example"),
            keys.getPublic());
    builder.addExtension(
        Extension.subjectAlternativeName,
        false,
        new GeneralNames(new GeneralName(GeneralName.dNSName, "north.example")));
    ContentSigner signer = new JcaContentSignerBuilder("SHA256withECDSA").build(provider.key());
    Identity own =
        Identity.of(new JcaX509CertificateConverter().getCertificate(builder.build(signer)), keys);
    Issuer.write(own, KeyFiles.in(office, KeyFiles.HTTPS));

    authority.renew(office, YEAR);

    assertThat(Identity.read(KeyFiles.in(office, KeyFiles.HTTPS))).isEqualTo(own);
  }

  @Test
  void aNodesCertificateStartsNoLaterThanItsRoot() throws Exception {
    Authority authority = Authority.create(folder.resolve("ca"));
    Instant start = Certificates.read(authority.nodesRoot()).getNotBefore().toInstant();
    Instant nextSecond = Instant.now().plusSeconds(1);
    TestCluster.await("the clock moves on", () -> Instant.now().isAfter(nextSecond));

    assertThat(authority.issue("north", List.of(), YEAR, folder.resolve("north")).getNotBefore())
        .isEqualTo(start);
  }

  @Test
  void hostsAreComparedAsHostsAndNotAsText() {
    assertThat(Certificates.isSameHost("::1", "0:0:0:0:0:0:0:1")).isTrue();
    assertThat(Certificates.isSameHost("North.example", "north.example")).isTrue();
    assertThat(Certificates.isSameHost("::1", "::2")).isFalse();
  }

  @Test
  void theHttpsRootVouchesForIssuedHostsAlone() throws Exception {
    Authority authority = Authority.create(folder);
    authority.issue("north", List.of("north.example"), YEAR, folder.resolve("north"));
    authority.issue("south", List.of("192.0.2.7", "2001:db8::7"), YEAR, folder.resolve("south"));
    Identity root = Identity.read(KeyFiles.in(folder, Authority.HTTPS_ROOT));
    for (String office : List.of("north", "south")) {
      validate(
          root,
          Certificates.read(KeyFiles.in(folder.resolve(office), KeyFiles.HTTPS).certificate()));
    }
    for (String host : List.of("bank.example", "192.0.2.8", "2001:db8::8")) {
      assertThatThrownBy(
              () ->
                  validate(
                      root,
                      Issuer.server(root, List.of(host), Issuer.newServerKeys().getPublic(), YEAR)))
          .hasMessageContaining("name constraints");
    }
  }

  @Test
  void aCopyOfTheRootHoldsForLaterHostsOnlyInItsDomains() {
    Authority authority = Authority.create(folder, List.of("offices.example", "10.20.0.0/16"));
    X509Certificate copy = Certificates.read(authority.httpsRoot());
    NameLimits limits = NameLimits.of(copy).orElseThrow();
    PublicKey key = Issuer.newServerKeys().getPublic();

    List<String> inside = List.of("east.offices.example", "10.20.3.4");
    assertThat(limits.permit(authority.certifyServer(inside, key, YEAR))).isTrue();
    assertThat(Certificates.read(authority.httpsRoot())).isEqualTo(copy);
    for (String outside : List.of("otheroffices.example", "10.21.0.1", "::1")) {
      X509Certificate server =
          authority.certifyServer(List.of("west.offices.example", outside), key, YEAR);
      assertThat(limits.permit(server)).as(outside).isFalse();
      assertThat(
              NameLimits.of(Certificates.read(authority.httpsRoot())).orElseThrow().permit(server))
          .as(outside)
          .isTrue();
    }
  }

  @Test
  void aCommandRefusesAHostOutsideTheRootsLimits() throws Exception {
    Authority authority = Authority.create(folder);
    Identity root = Identity.read(KeyFiles.in(folder, Authority.HTTPS_ROOT));
    KeyPair keys = Issuer.newServerKeys();
    KeyFiles outside = KeyFiles.in(folder, "outside");
    Issuer.write(
        Identity.of(Issuer.server(root, List.of("localhost"), keys.getPublic(), YEAR), keys),
        outside);
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket server =
            TlsContexts.server(outside)
                .getServerSocketFactory()
                .createServerSocket(0, 1, loopback);
        SSLSocket client =
            (SSLSocket)
                TlsContexts.client(authority.httpsRoot())
                    .getSocketFactory()
                    .createSocket(loopback, server.getLocalPort());
        SSLSocket accepted = (SSLSocket) server.accept()) {
      Thread handshake = Thread.startVirtualThread(accepted::getSession);
      Throwable refusal = catchThrowable(client::startHandshake);
      // A close beside a reading thread can wait for ever for bytes that the thread has taken.
      handshake.join(Duration.ofMinutes(1));

      assertThat(refusal).hasMessageContaining("name constraints");
    }
  }

  @Test
  void aKeyThatRootReplacesStaysTheNodesUsers() throws IOException {
    assumeTrue(System.getProperty("user.name").equals("root"));
    Authority authority = Authority.create(folder.resolve("ca"));
    Path office = folder.resolve("office");
    authority.issue("north", List.of(), YEAR, office);
    Path key = KeyFiles.in(office, KeyFiles.NODE).key();
    Files.setAttribute(key, "unix:uid", 65534);

    authority.renew(office, YEAR);

    assertThat(Files.getAttribute(key, "unix:uid")).isEqualTo(65534);
  }

  /**
   * The JDK heeds a root's limits only if it stands in the path. Browsers and OpenSSL always do.
   */
  private static void validate(Identity root, X509Certificate server) throws Exception {
    PKIXParameters trust = new PKIXParameters(Set.of(new TrustAnchor(root.certificate(), null)));
    trust.setRevocationEnabled(false);
    CertPath path =
        CertificateFactory.getInstance("X.509")
            .generateCertPath(List.of(server, root.certificate()));
    CertPathValidator.getInstance("PKIX").validate(path, trust);
  }

  @Test
  void onlyTheirOwnerCanReadTheKeys() throws IOException {
    Authority.create(folder).issue("north", List.of("north"), YEAR, folder.resolve("north"));
    try (Stream<Path> files = Files.walk(folder)) {
      assertThat(files.filter(file -> file.toString().endsWith(".key")))
          .hasSize(4)
          .allSatisfy(
              key ->
                  assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(key)))
                      .isEqualTo("rw-------"));
    }
  }

  @Test
  void refusesToReplaceItselfOrSignABadHost() {
    Authority authority = Authority.create(folder);
    assertFails(ErrorCode.BAD_INPUT, "already holds", () -> Authority.create(folder));
    assertFails(
        ErrorCode.BAD_INPUT,
        "no scheme or port",
        () -> authority.issue("north", List.of("north:7443"), YEAR, folder));
    assertThat(folder.resolve("node.key")).doesNotExist();
  }
}
