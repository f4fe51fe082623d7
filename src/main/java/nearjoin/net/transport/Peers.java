package nearjoin.net.transport;

import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import nearjoin.net.pki.Revocations;

/**
 * What a node knows of the others: where they listen, and which certificates are revoked. It is fed
 * from the founding file and the run log. No address is needed to call a peer that has connected.
 */
public final class Peers {
  private final Map<String, Address> addresses = new ConcurrentHashMap<>();
  private final Set<String> revoked = ConcurrentHashMap.newKeySet();
  private final List<Runnable> revocationListeners = new CopyOnWriteArrayList<>();

  public void put(String office, Address address) {
    addresses.put(office, address);
  }

  public Optional<Address> address(String office) {
    return Optional.ofNullable(addresses.get(office));
  }

  /** Takes entries of {@link Revocations}, and closes the connections that they cover. */
  public void revoke(Collection<String> entries) {
    if (revoked.addAll(entries)) {
      revocationListeners.forEach(Runnable::run);
    }
  }

  public boolean isRevoked(String entry) {
    return revoked.contains(entry);
  }

  boolean isRevoked(X509Certificate certificate) {
    return new Revocations(revoked).cover(certificate);
  }

  void onRevocation(Runnable listener) {
    revocationListeners.add(listener);
  }
}
