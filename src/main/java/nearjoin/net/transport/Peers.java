package nearjoin.net.transport;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * What a node knows of the others: where they listen, and which certificates are revoked. It is fed
 * from the founding file and the run log. No address is needed to call a peer that has connected.
 */
public final class Peers {
  private final Map<String, Address> addresses = new ConcurrentHashMap<>();
  private final Set<String> revokedSerials = ConcurrentHashMap.newKeySet();
  private final List<Runnable> revocationListeners = new CopyOnWriteArrayList<>();

  public void put(String office, Address address) {
    addresses.put(office, address);
  }

  public Optional<Address> address(String office) {
    return Optional.ofNullable(addresses.get(office));
  }

  /** Refuses these certificates from now on, and closes the connections that rest on them. */
  public void revoke(Collection<String> serials) {
    if (revokedSerials.addAll(serials)) {
      revocationListeners.forEach(Runnable::run);
    }
  }

  public boolean isRevoked(String serial) {
    return revokedSerials.contains(serial);
  }

  void onRevocation(Runnable listener) {
    revocationListeners.add(listener);
  }
}
