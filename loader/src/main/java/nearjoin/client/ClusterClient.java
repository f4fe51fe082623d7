package nearjoin.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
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

  /** Found without a quorum. That roster may be old, so an office that it lacks is not unknown. */
  private final Map<String, URI> unconfirmed = new TreeMap<>();

  private boolean mayAskForMembers;
  private boolean knowsAllMembers;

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
    Map<String, URI> nodes = access.nodes();
    List<URI> voters =
        Stream.concat(access.voters().stream(), nodes.keySet().stream())
            .distinct()
            .map(office -> Objects.requireNonNull(nodes.get(office)))
            .toList();
    return new ClusterClient(nodes, voters, secret, access.authority(), patience);
  }

  /** The nodes that this client was given, in order. Each must answer. */
  public synchronized List<String> offices() throws InterruptedException {
    for (URI address : List.copyOf(unnamed)) {
      askName(address, connectionTo(address));
    }
    return List.copyOf(offices.keySet());
  }

  /** Those that answer, and all members if the credential may list them. */
  public synchronized List<String> knownOffices() throws InterruptedException {
    Retries retries = new Retries(1, patience);
    while (mayAskForMembers) {
      Optional<NearjoinException> failure = lookFor(null);
      if (failure.isPresent() && mayAskForMembers) {
        Map<String, String> shown = apisInStatus();
        if (!shown.isEmpty()) {
          return List.copyOf(shown.keySet());
        }
        retries.after(failure.get(), Duration.ZERO);
      }
    }
    return List.copyOf(offices.keySet());
  }

  /** Needs only some node that knows the office's address, whichever others are down. */
  public synchronized OfficeClient office(String name) throws InterruptedException {
    Retries retries = new Retries(1, patience);
    while (!unconfirmed.containsKey(name)) {
      Optional<NearjoinException> failure = lookFor(name);
      if (failure.isEmpty()) {
        break;
      } else if (mayAskForMembers && !offices.isEmpty()) {
        apisInStatus().entrySet().stream()
            .filter(it -> !it.getValue().isEmpty())
            .forEach(it -> unconfirmed.put(it.getKey(), URI.create(it.getValue())));
      }
      if (!unconfirmed.containsKey(name)) {
        retries.after(failure.get(), Duration.ZERO);
      }
    }
    URI address = offices.getOrDefault(name, unconfirmed.get(name));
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

  /** Keeps the nodes' receipts beside the credential's file, for later clients to present. */
  public ClusterClient keepingReceiptsBeside(Path credentialFile, Consumer<String> warnings) {
    try {
      Path real = credentialFile.toRealPath();
      if (Files.isRegularFile(real)) {
        http.receipts().keepIn(Path.of(real + ".receipts"), warnings);
      }
    } catch (IOException _) {
      // The secret came through a pipe, which has no folder.
    }
    return this;
  }

  public Connection voters() {
    return voters;
  }

  void switchTo(String secret) {
    http.switchTo(secret);
  }

  public RunsClient runs() {
    return new RunsClient(voters);
  }

  @Override
  public void close() {
    http.close();
  }

  /** Asks each node at most once. Returns a failure only if asking again might find the office. */
  private Optional<NearjoinException> lookFor(@Nullable String office) throws InterruptedException {
    BooleanSupplier found = () -> office != null && offices.containsKey(office);
    NearjoinException failure = null;
    for (URI address : List.copyOf(unnamed)) {
      try {
        if (!found.getAsBoolean()) {
          askName(address, connectionTo(address).oneOfSeveral().once());
        }
      } catch (NearjoinException e) {
        failure = e;
      }
    }
    if (failure != null && offices.isEmpty()) {
      return Optional.of(failure);
    }
    try {
      if (!found.getAsBoolean() && mayAskForMembers) {
        addMembers(voters.once());
      }
    } catch (NearjoinException e) {
      failure = e;
    }
    return found.getAsBoolean() || knowsAllMembers
        ? Optional.empty()
        : Optional.ofNullable(failure);
  }

  /** By member. The status needs no quorum. An earlier release leaves the addresses empty. */
  private Map<String, String> apisInStatus() throws InterruptedException {
    Map<String, String> apis = new TreeMap<>();
    try {
      for (JsonNode node : voters.once().get(Target.of("status")).path("nodes")) {
        apis.put(node.path("office").asText(), node.path("api").asText());
      }
    } catch (NearjoinException worthAnotherTry) {
      return Map.of();
    }
    return apis;
  }

  private void askName(URI address, Connection node) throws InterruptedException {
    offices.put(node.get(Target.of("node")).path("office").asText(), address);
    unnamed.remove(address);
  }

  /** The addresses that the user gave come first: a member's own may not be reachable from here. */
  private void addMembers(Connection anyVoter) throws InterruptedException {
    try {
      for (JsonNode member : anyVoter.get(Target.of("members")).path("members")) {
        offices.putIfAbsent(
            member.path("office").asText(), URI.create(member.path("api").asText()));
      }
      knowsAllMembers = true;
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
