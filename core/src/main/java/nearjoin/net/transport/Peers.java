package nearjoin.net.transport;

import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import nearjoin.net.pki.Revocations;

/**
 * What a node knows of the others: where they listen, and which certificates are revoked. It is fed
 * from the founding file and the run log. No address is needed to call a peer that has connected.
 */
public final class Peers {
  private final Map<String, List<Address>> addresses = new ConcurrentHashMap<>();
  private final Set<String> revoked = ConcurrentHashMap.newKeySet();
  private final List<Runnable> revocationListeners = new CopyOnWriteArrayList<>();
  private final List<Consumer<String>> disconnectListeners = new CopyOnWriteArrayList<>();
  private volatile Set<String> neighbours = Set.of();

  /** Names the other nodes at this one's site. */
  public void setNeighbours(Set<String> names) {
    neighbours = Set.copyOf(names);
  }

  Set<String> neighbours() {
    return neighbours;
  }

  public boolean isNeighbour(String peer) {
    return neighbours.contains(peer);
  }

  public void put(String office, Address address) {
    put(office, address, address);
  }

  /** For an office that is at one of two addresses. They are tried in turn, until one answers. */
  public void put(String office, Address first, Address second) {
    List<Address> both = List.of(first, second);
    addresses.merge(office, both, (known, _) -> known.equals(both.reversed()) ? known : both);
  }

  void noteUnanswered(String office, Address tried) {
    addresses.computeIfPresent(
        office, (_, both) -> both.getFirst().equals(tried) ? List.copyOf(both.reversed()) : both);
  }

  public Optional<Address> address(String office) {
    return Optional.ofNullable(addresses.get(office)).map(List::getFirst);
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

  /** The listener is given each peer whose last connection in one direction has ended. */
  public void onDisconnect(Consumer<String> listener) {
    disconnectListeners.add(listener);
  }

  public void noteDisconnect(String peer) {
    disconnectListeners.forEach(listener -> listener.accept(peer));
  }
}
