package nearjoin.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.ClusterAccess;
import nearjoin.config.enrolment.EnrolmentToken;
import nearjoin.net.pki.TlsContexts;
import nearjoin.net.transport.Address;
import org.jspecify.annotations.Nullable;

/** The way into a cluster: each office for its records, and the voters for everything else. */
public final class ClusterClient implements AutoCloseable {

  private final Http http;
  private final Patience patience;
  private final Connection voters;
  private final List<URI> unnamed = new ArrayList<>();
  private final SortedMap<String, URI> offices = new TreeMap<>();
  private boolean mayAskForMembers;

  /**
   * Connects on first use.
   *
   * @param offices may be empty; the nodes in {@code voters} are then asked for their names, and
   *     for the addresses of the other members
   * @param authority the certificate to trust for HTTPS, or null for the system's
   */
  public ClusterClient(
      Map<String, URI> offices,
      List<URI> voters,
      String secret,
      @Nullable Path authority,
      Patience patience) {
    this(
        offices,
        voters,
        new Http(secret, authority == null ? null : TlsContexts.client(authority)),
        patience);
  }

  private ClusterClient(Map<String, URI> offices, List<URI> voters, Http http, Patience patience) {
    Stream.concat(offices.values().stream(), voters.stream()).forEach(Address::requireSafeApi);
    this.http = http;
    this.patience = patience;
    this.voters = new Connection(http, List.copyOf(voters), patience);
    this.offices.putAll(offices);
    if (offices.isEmpty()) {
      unnamed.addAll(voters);
      mayAskForMembers = true;
    }
  }

  /** The one node that a token names, which must show the token's key. */
  public static ClusterClient of(EnrolmentToken token, Patience patience) {
    Http http =
        new Http(
            token.secret(), TlsContexts.pinned(Objects.requireNonNullElse(token.serverKey(), "")));
    return new ClusterClient(Map.of(), List.of(token.url()), http, patience);
  }

  /** The cluster that a folder describes, under the folder's credential. */
  public static ClusterClient of(Path folder) {
    ClusterAccess access = ClusterAccess.read(folder);
    return of(access, access.readToken(), Patience.DEFAULT);
  }

  public static ClusterClient of(ClusterAccess access, String secret, Patience patience) {
    // The others follow: any node can report the status, and the voters may have been replaced.
    List<URI> voters =
        Stream.concat(access.voters().stream(), access.offices().keySet().stream())
            .distinct()
            .map(office -> Objects.requireNonNull(access.offices().get(office)))
            .toList();
    return new ClusterClient(access.offices(), voters, secret, access.authority(), patience);
  }

  /** The offices whose addresses this client knows, in order. */
  public synchronized List<String> offices() throws InterruptedException {
    while (!unnamed.isEmpty()) {
      askNextName();
    }
    return List.copyOf(offices.keySet());
  }

  public synchronized OfficeClient office(String name) throws InterruptedException {
    while (!offices.containsKey(name) && !unnamed.isEmpty()) {
      askNextName();
    }
    if (!offices.containsKey(name) && mayAskForMembers) {
      addMembers();
    }
    URI address = offices.get(name);
    if (address == null) {
      throw new NearjoinException(
          ErrorCode.NOT_FOUND,
          "No address is known for an office named '%s'. Known: %s%s."
              .formatted(
                  name,
                  offices.keySet().stream().limit(5).collect(Collectors.joining(", ")),
                  offices.size() > 5 ? " and " + (offices.size() - 5) + " more" : ""));
    }
    return new OfficeClient(name, connectionTo(address));
  }

  public Connection voters() {
    return voters;
  }

  public RunsClient runs() {
    return new RunsClient(voters);
  }

  @Override
  public void close() {
    http.close();
  }

  private void askNextName() throws InterruptedException {
    URI address = unnamed.getFirst();
    offices.put(connectionTo(address).get(Target.of("node")).path("office").asText(), address);
    unnamed.removeFirst();
  }

  /** The addresses that the user gave come first: a member's own may not be reachable from here. */
  private void addMembers() throws InterruptedException {
    try {
      for (JsonNode member : voters.get(Target.of("members")).path("members")) {
        offices.putIfAbsent(
            member.path("office").asText(), URI.create(member.path("api").asText()));
      }
    } catch (NearjoinException e) {
      // A writer may not list the members, and knows only the nodes that it was given.
      if (e.code() != ErrorCode.NOT_ALLOWED && e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
    }
    mayAskForMembers = false;
  }

  private Connection connectionTo(URI address) {
    Address.requireSafeApi(address);
    return new Connection(http, List.of(address), patience);
  }
}
