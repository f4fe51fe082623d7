package nearjoin.net.transport;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import nearjoin.net.pki.Authority;
import nearjoin.net.pki.Identity;
import nearjoin.net.pki.KeyFiles;

/** Real transports on free loopback ports, under one authority. */
public final class TlsNodes implements AutoCloseable {
  record Node(TlsTransport transport, Traffic traffic, Identity identity) {}

  final Peers peers = new Peers();
  final Authority authority;
  private final Path folder;
  private final List<TlsTransport> started = new CopyOnWriteArrayList<>();

  public TlsNodes(Path folder) {
    this.folder = folder;
    this.authority = Authority.create(folder.resolve("authority"));
  }

  Identity identity(String office, Duration life) {
    authority.issue(office, List.of(), life, folder.resolve(office));
    return Identity.read(KeyFiles.in(folder.resolve(office), KeyFiles.NODE));
  }

  public Transport transportOf(String office) {
    return start(office).transport();
  }

  Node start(String office) {
    return start(office, null);
  }

  Node start(String office, Link link) {
    return start(identity(office, Duration.ofDays(1)), link, 64 << 20);
  }

  Node start(Identity identity, Link link, int memoryBytes) {
    return start(identity, "127.0.0.1", link, memoryBytes);
  }

  Node start(Identity identity, String host, Link link, int memoryBytes) {
    return start(() -> identity, host, link, memoryBytes);
  }

  Node start(Supplier<Identity> identity, String host, Link link, int memoryBytes) {
    Traffic traffic = new Traffic();
    TlsTransport.Options options =
        new TlsTransport.Options(
            identity,
            authority.nodesRoot(),
            new Address(host, 0),
            new Shaper(null, link),
            memoryBytes);
    TlsTransport transport = TlsTransport.open(options, peers, traffic);
    started.add(transport);
    peers.put(transport.self(), new Address(host, transport.port()));
    return new Node(transport, traffic, identity.get());
  }

  /** With a view of its own of the others. */
  TlsTransport startCapped(String office, Rate cap, Peers known) {
    Identity identity = identity(office, Duration.ofDays(1));
    TlsTransport.Options options =
        new TlsTransport.Options(
            () -> identity,
            authority.nodesRoot(),
            new Address("127.0.0.1", 0),
            new Shaper(cap, null));
    TlsTransport transport = TlsTransport.open(options, known, new Traffic());
    started.add(transport);
    return transport;
  }

  @Override
  public void close() {
    started.forEach(TlsTransport::close);
  }
}
