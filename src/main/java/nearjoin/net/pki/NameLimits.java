package nearjoin.net.pki;

import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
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
        .map(limits -> Stream.of(limits.getPermittedSubtrees()).map(GeneralSubtree::getBase))
        .map(names -> new NameLimits(new LinkedHashSet<>(names.toList())));
  }

  NameLimits with(Collection<String> hosts) {
    Set<GeneralName> more = new LinkedHashSet<>(permitted);
    hosts.forEach(host -> more.add(subtree(host)));
    return new NameLimits(more);
  }

  NameConstraints extension() {
    return new NameConstraints(
        permitted.stream().map(GeneralSubtree::new).toArray(GeneralSubtree[]::new), null);
  }

  private static GeneralName subtree(String host) {
    return IPAddress.isValid(host)
        ? new GeneralName(
            GeneralName.iPAddress, host + (IPAddress.isValidIPv4(host) ? "/32" : "/128"))
        : new GeneralName(GeneralName.dNSName, host);
  }
}
