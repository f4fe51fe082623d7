package nearjoin.server.enrolment;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.stream.Stream;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.common.disk.PrivateFiles;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.retry.RetryPolicy;
import nearjoin.config.NodeConfig;
import nearjoin.net.pki.Authority;
import nearjoin.net.pki.Certificates;
import nearjoin.net.pki.RenewableIdentity;
import nearjoin.server.enrolment.SigningCalls.OfficeCertificates;
import nearjoin.server.node.Node;

/**
 * Has a node's certificates renewed before they expire. The keys stay, so each renewal replaces one
 * file at a time, and no crash can part a key from its certificate.
 */
public final class CertificateRenewer implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(CertificateRenewer.class.getName());

  /** Two months before {@code status} would warn, so that a long outage does no harm. */
  private static final Duration NOTICE = Duration.ofDays(90);

  private static final Duration LONGEST_PAUSE = Duration.ofDays(1);

  /** A look reads two files. It is soon enough after a wrong clock has been put right. */
  private static final Duration BETWEEN_LOOKS = Duration.ofMinutes(1);

  private final Thread thread;

  public CertificateRenewer(Node node, NodeConfig config) {
    if (config.https() != null) {
      RenewableIdentity shown = RenewableIdentity.of(config.https());
      node.vitals().watchApiCertificate(() -> shown.get().certificate().getNotBefore().toInstant());
    }
    thread =
        Thread.ofVirtual()
            .name(config.office() + " renews its certificates")
            .start(() -> repeat(node, config));
  }

  /** Returns the node's new certificate. New connections show it from then on. */
  public static X509Certificate renewNow(Node node, NodeConfig config) throws InterruptedException {
    Path own = config.identity().certificate();
    Path server = config.https() == null ? null : config.https().certificate();
    OfficeCertificates present =
        new OfficeCertificates(
            Certificates.pem(Certificates.read(own)),
            server == null ? null : Certificates.pem(Certificates.read(server)));
    OfficeCertificates renewed =
        SigningCalls.askSigner(node.peering(), SigningCalls.RENEW, present, config.timeouts());
    Stream.of(renewed.node(), renewed.https())
        .filter(Objects::nonNull)
        .map(Certificates::parse)
        .forEach(CertificateRenewer::requireCurrent);

    // The node's own goes last, since its age says whether a renewal is due.
    if (server != null && renewed.https() != null) {
      replace(server, renewed.https());
    }
    return replace(own, renewed.node());
  }

  @Override
  public void close() {
    BackgroundTask.stop(thread);
  }

  private static void requireCurrent(X509Certificate renewed) {
    if (!Certificates.isCurrent(renewed)) {
      throw new NearjoinException(
          ErrorCode.NOT_READY,
          "The authority made a certificate that holds from %s to %s, so the present ones stay. Check the clocks of its voter and this node."
              .formatted(renewed.getNotBefore().toInstant(), renewed.getNotAfter().toInstant()));
    }
  }

  private static X509Certificate replace(Path file, String pem) {
    X509Certificate renewed = Certificates.parse(pem);
    if (!renewed.getPublicKey().equals(Certificates.read(file).getPublicKey())) {
      throw new NearjoinException(ErrorCode.SUPERSEDED, file + " was replaced during its renewal.");
    }
    PrivateFiles.write(file, pem);
    return renewed;
  }

  private static void repeat(Node node, NodeConfig config) {
    RetryPolicy retries = new RetryPolicy(config.timeouts().election(), LONGEST_PAUSE);
    try {
      for (int failures = 0; ; ) {
        try {
          renewIfDue(node, config);
          failures = 0;
          Thread.sleep(BETWEEN_LOOKS);
        } catch (NearjoinException e) {
          LOG.log(Level.WARNING, "The certificates are not renewed yet: " + e.getMessage());
          Thread.sleep(e.code().mayPass() ? retries.pause(failures++) : LONGEST_PAUSE);
        }
      }
    } catch (InterruptedException _) {
      // Closed.
    }
  }

  private static void renewIfDue(Node node, NodeConfig config) throws InterruptedException {
    Instant end = Certificates.read(config.identity().certificate()).getNotAfter().toInstant();
    if (end.isBefore(Instant.now().plus(NOTICE)) || wasSignedAhead(config)) {
      LOG.log(
          Level.INFO,
          "The certificates are renewed until "
              + renewNow(node, config).getNotAfter().toInstant()
              + ".");
    }
  }

  /** The authority's own voter cannot see that its clock is ahead until that is put right. */
  private static boolean wasSignedAhead(NodeConfig config) {
    if (config.https() == null || config.authorityFolder() == null) {
      return false;
    }
    X509Certificate server = Certificates.read(config.https().certificate());
    return server.getNotBefore().toInstant().isAfter(Instant.now())
        && Certificates.isIssued(server, Authority.open(config.authorityFolder()).httpsRoot());
  }
}
