package nearjoin.net.pki;

import java.io.IOException;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.util.IPAddress;

/**
 * The hosts that an HTTPS root may vouch for, as X.509 name constraints (RFC 5280, 4.2.1.10).
 * Auditors import that root, and without limits its key could pose as any site to them.
 */
record NameLimits(Set<GeneralName> permitted) {
  /** A kind of name with no entry would be unlimited, so each kind has one that leads nowhere. */
  static final NameLimits NO_HOST =
      new NameLimits(Set.of()).with(List.of("nearjoin.invalid", "0.0.0.0"));

  /** Empty for a root of release 0.3.0 or earlier, which has no limits. */
  static Optional<NameLimits> of(X509Certificate root) {
    return Optional.ofNullable(root.getExtensionValue(Extension.nameConstraints.getId()))
        .map(value -> NameConstraints.getInstance(ASN1OctetString.getInstance(value).getOctets()))
        .map(NameConstraints::getPermittedSubtrees)
        .map(subtrees -> Stream.of(subtrees).map(GeneralSubtree::getBase))
        .map(names -> new NameLimits(new LinkedHashSet<>(names.toList())));
  }

  /** A DNS name covers all under it, and an address may have a mask, as in 10.20.0.0/16. */
  NameLimits with(Collection<String> hosts) {
    Set<GeneralName> more = new LinkedHashSet<>(permitted);
    hosts.forEach(host -> more.add(subtree(host)));
    return new NameLimits(more);
  }

  /** Whether every name in the certificate is within these limits. */
  boolean permit(X509Certificate server) {
    X509CertSelector selector = new X509CertSelector();
    try {
      selector.setNameConstraints(extension().getEncoded());
    } catch (IOException e) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "The root's name constraints are malformed.", e);
    }
    return selector.match(server);
  }

  NameConstraints extension() {
    return new NameConstraints(
        permitted.stream().map(GeneralSubtree::new).toArray(GeneralSubtree[]::new), null);
  }

  private static GeneralName subtree(String host) {
    return IPAddress.isValid(host)
        ? new GeneralName(
            GeneralName.iPAddress, host + (IPAddress.isValidIPv4(host) ? "/32" : "/128"))
        : IPAddress.isValidWithNetMask(host)
            ? new GeneralName(GeneralName.iPAddress, host)
            : Issuer.name(host);
  }
}
