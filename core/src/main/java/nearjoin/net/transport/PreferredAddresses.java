package nearjoin.net.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URL;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.security.Security;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/**
 * Puts the address of a name that answered last before its others. The JDK's clients try only the
 * first, and to give them an address in place of the name would upset TLS and virtual hosts. The
 * JDK finds this class as a service.
 */
public final class PreferredAddresses extends InetAddressResolverProvider {
  private static final int PROBE_MILLIS = 5000;
  private static final Map<String, InetAddress> BY_NAME = new ConcurrentHashMap<>();

  /** If the host has several addresses, prefers the first to take a connection, if any does. */
  public static void probe(URL url) throws InterruptedException {
    String host = url.getHost();
    List<InetSocketAddress> all =
        resolveAll(host, url.getPort() < 0 ? url.getDefaultPort() : url.getPort());
    if (all.size() < 2) {
      return;
    }
    List<Callable<InetAddress>> attempts =
        all.stream().<Callable<InetAddress>>map(target -> () -> reach(target)).toList();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      prefer(host, threads.invokeAny(attempts));
    } catch (ExecutionException _) {
      // The caller's own attempt will say why.
    }
  }

  /** A name that has none gives one that is unresolved. */
  static List<InetSocketAddress> resolveAll(String host, int port) {
    try {
      return Stream.of(InetAddress.getAllByName(host))
          .map(it -> new InetSocketAddress(it, port))
          .toList();
    } catch (UnknownHostException _) {
      return List.of(InetSocketAddress.createUnresolved(host, port));
    }
  }

  static void prefer(String host, InetAddress address) {
    BY_NAME.put(host, address);
  }

  @Override
  public InetAddressResolver get(Configuration configuration) {
    // The JDK's cache would keep an outdated order for 30 seconds.
    Security.setProperty("networkaddress.cache.ttl", "0");
    InetAddressResolver system = configuration.builtinResolver();
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        InetAddress preferred = BY_NAME.get(host);
        return system
            .lookupByName(host, policy)
            .sorted(Comparator.comparing(it -> !it.equals(preferred)));
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        return system.lookupByAddress(address);
      }
    };
  }

  @Override
  public String name() {
    return "nearjoin";
  }

  private static InetAddress reach(InetSocketAddress target) throws IOException {
    try (Socket socket = new Socket()) {
      socket.connect(target, PROBE_MILLIS);
      return target.getAddress();
    }
  }
}
