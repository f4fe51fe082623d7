package nearjoin.net.transport;

import java.net.InetSocketAddress;
import java.net.URI;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** A host and port, written {@code host:port} or {@code [::1]:port}. */
public record Address(String host, int port) {
  private static final Pattern FORM =
      Pattern.compile("([A-Za-z0-9._-]{1,253}|\\[[0-9A-Fa-f:.]{2,45}]):([0-9]{1,5})");

  public Address {
    if (!FORM.matcher(host + ":" + port).matches() || port > 65_535) {
      throw refusal(host + ":" + port);
    }
  }

  public static Address parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw refusal(text);
    }
    return new Address(parts.group(1), Integer.parseInt(parts.group(2)));
  }

  /** Looks the host up afresh, so a peer that moves is followed. */
  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  /** Whether the host is loopback on every machine, whatever its name service says. */
  public static boolean namesLoopback(String host) {
    return host.matches("localhost|127(\\.[0-9]{1,3}){3}|\\[::1]");
  }

  /** Refuses an API's URL over which a secret would cross a network in the clear. */
  public static void requireSafeApi(URI api) {
    String host = api.getHost();
    String scheme = String.valueOf(api.getScheme());
    requireCertifiableName(api);
    if (host == null
        || !(scheme.equals("https") || (scheme.equals("http") && namesLoopback(host)))) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "A node's address is https://HOST:PORT, or http:// on loopback; found " + api + ".");
    } else if (!api.getRawPath().matches("/?") || api.getRawQuery() != null) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "A node's address has no path or query; found %s. Behind a proxy, give the node a name or port of its own."
              .formatted(api));
    }
  }

  /** The JDK matches no certificate against such a name, and public authorities issue none. */
  public static void requireCertifiableName(URI url) {
    String host = String.valueOf(url.getRawAuthority()).replaceFirst(".*@", "");
    if (url.getHost() == null && host.contains("_")) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "No certificate can be checked for a name with an underscore. Give the host an alias without one, or use its IP address.");
    }
  }

  public boolean isLoopback() {
    InetSocketAddress resolved = resolve();
    return !resolved.isUnresolved() && resolved.getAddress().isLoopbackAddress();
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }

  private static NearjoinException refusal(String found) {
    return new NearjoinException(
        ErrorCode.BAD_INPUT,
        "An address is a host and a port up to 65535, such as north.example:7400; found '"
            + found
            + "'.");
  }
}
