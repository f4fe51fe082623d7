package nearjoin.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import nearjoin.client.ClusterClient;
import nearjoin.client.Patience;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.FaultyDisk;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.Stamp;
import nearjoin.common.identity.Stamps;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import nearjoin.config.access.Terms;
import nearjoin.records.sources.SourceRegister;
import nearjoin.records.store.Attachment;
import nearjoin.records.store.RecordStore;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.ApiServer;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Route;
import nearjoin.server.api.http.Router;
import nearjoin.server.api.records.RecordEndpoints;
import nearjoin.server.api.records.SourceEndpoints;
import org.jspecify.annotations.Nullable;

/** An office's real store behind its real endpoints, with no cluster around it. */
public final class LoneOffice implements AutoCloseable {
  public final SourceRegister sources;
  private final Stamp stamp;
  private final FaultyDisk disk = new FaultyDisk(1);
  private volatile long reported;
  private volatile Path storeFolder;
  private final Path secretFile;
  private volatile RecordStore store;
  private final ApiServer server;
  private volatile Consumer<String> watcher = _ -> {};
  private volatile UnaryOperator<Router.Handler> interceptor = UnaryOperator.identity();
  private volatile CountDownLatch awake = new CountDownLatch(0);

  public LoneOffice(Path parent, String name) throws IOException {
    this(parent, name, _ -> {}, null);
  }

  /**
   * An office that has been at work before.
   *
   * @param past makes its earlier writes
   * @param sourcesJson what its file of sources holds
   */
  public LoneOffice(
      Path parent, String name, Consumer<RecordStore> past, @Nullable String sourcesJson)
      throws IOException {
    Path folder = Files.createTempDirectory(parent, name);
    Path credentials = folder.resolve("credentials.json");
    Terms terms = Terms.of(Role.WRITER, Terms.DEFAULT_LIFETIME, new Terms.Change(null, null));
    String secret =
        CredentialFile.add(credentials, new Credential("clerk", Role.WRITER, name).with(terms));
    secretFile = Files.writeString(folder.resolve("secret"), secret);
    stamp = Stamps.of(name);
    storeFolder = folder.resolve("store");
    store = RecordStore.open(disk, Stamps.of(name), List.of(storeFolder));
    Router router = new Router();
    router.get("/v1/node", Access.ANY_ROLE, _ -> Response.json(Map.of("office", name)));
    var file = new SealedFile(disk, folder.resolve("sources"), SourceRegister.FORMAT);
    past.accept(store);
    if (sourcesJson != null) {
      file.write(stamp.write(new ByteWriter()).text(sourcesJson).toBytes());
    }
    sources =
        new SourceRegister(List.of(file), Stamps.of(name), InstantSource.system(), store, () -> {});
    new RecordEndpoints(
            name,
            this::storeOnceAwake,
            this::storeOnceAwake,
            Optional::empty,
            () -> reported = store.position().sequence(),
            _ -> storeOnceAwake().backup(() -> Map.of(Attachment.SOURCES, sources.forBackup())),
            sources,
            _ -> {
              throw new NearjoinException(ErrorCode.NOT_FOUND, "A lone office has no runs.");
            })
        .addTo(router);
    new SourceEndpoints(name, this::storeOnceAwake, sources).addTo(router);
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = new ApiServer(anyPort, null, new CredentialFile(credentials), watched(router));
  }

  /** The options that point a command at this office, as its writer. */
  public List<Object> options() {
    return List.of("--url", "http://127.0.0.1:" + server.port(), "--credential-file", secretFile);
  }

  /** Tells the watcher of each call, as in {@code PUT /v1/offices/{office}/records/{id}}, first. */
  public void beforeEachCall(Consumer<String> watcher) {
    this.watcher = watcher;
  }

  public void aroundEachCall(UnaryOperator<Router.Handler> interceptor) {
    this.interceptor = interceptor;
  }

  private Router watched(Router plain) {
    Router router = new Router();
    for (Route route : plain.routes()) {
      Router.Handler handler =
          request -> {
            watcher.accept(route.method() + " " + route.path());
            return interceptor.apply(route.handler()).handle(request);
          };
      Route copy =
          switch (route.method()) {
            case "GET" -> router.get(route.path(), route.access(), handler);
            case "PUT" -> router.put(route.path(), route.access(), handler);
            case "POST" -> router.post(route.path(), route.access(), handler);
            default -> router.delete(route.path(), route.access(), handler);
          };
      copy.takes(List.copyOf(route.parameters()));
    }
    return router;
  }

  public RecordStore store() {
    return store;
  }

  /** A copy of the store's folder, as it is now. */
  public Path snapshot() throws IOException {
    return copyOf(storeFolder);
  }

  /** The records go back. The file of sources does not. */
  public void rollBackTo(Path snapshot) throws IOException {
    store.close();
    storeFolder = copyOf(snapshot);
    store = RecordStore.open(disk, stamp, List.of(storeFolder));
  }

  private static Path copyOf(Path folder) throws IOException {
    Path copy = Files.createTempDirectory(folder.getParent(), "store");
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }
    return copy;
  }

  /** Calls about records wait until {@link #resume}, as they do in a paused node. */
  public void pause() {
    awake = new CountDownLatch(1);
  }

  public void resume() {
    awake.countDown();
  }

  private RecordStore storeOnceAwake() throws InterruptedException {
    awake.await();
    return store;
  }

  public ClusterClient client() throws IOException {
    URI url = URI.create("http://127.0.0.1:" + port());
    return new ClusterClient(Map.of(), List.of(url), secret(), null, Patience.DEFAULT);
  }

  public int port() {
    return server.port();
  }

  public String secret() throws IOException {
    return Files.readString(secretFile);
  }

  /** The live records' fields, by id. */
  public Map<String, String> records() {
    Map<String, String> records = new TreeMap<>();
    store
        .at(store.position())
        .scanAfter(0, _ -> true, live -> records.put(live.id(), new String(live.fields(), UTF_8)));
    return records;
  }

  public void revokeWriter() throws IOException {
    CredentialFile.revoke(secretFile.resolveSibling("credentials.json"), "clerk");
  }

  public void allowPlainWrites() throws IOException {
    CredentialFile.change(
        secretFile.resolveSibling("credentials.json"), "clerk", new Terms.Change(true, null));
  }

  /** The last write that the voters would have been told of. */
  public long reported() {
    return reported;
  }

  public long sequence() {
    return store.position().sequence();
  }

  /** 400 characters that the store cannot compress below 300 bytes, so that a disk does fill. */
  public static String filler(int seed) {
    byte[] bytes = new byte[300];
    new Random(seed).nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  public void limitDisk(long bytes) {
    disk.limitRoom(storeFolder, bytes);
  }

  public void healDisk() {
    disk.heal();
  }

  @Override
  public void close() {
    server.close();
    store.close();
  }
}
