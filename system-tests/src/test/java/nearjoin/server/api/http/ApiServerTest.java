package nearjoin.server.api.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import nearjoin.client.ClusterClient;
import nearjoin.client.Connection;
import nearjoin.client.Patience;
import nearjoin.client.Target;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApiServerTest {
  private record Greeting(String name, @Nullable Integer timesOver) {}

  private static final Patience ONE_TRY =
      new Patience(Duration.ofSeconds(20), Duration.ZERO, _ -> {});

  @TempDir Path folder;
  private final Router router = new Router();
  private final List<AutoCloseable> opened = new ArrayList<>();
  private String admin;

  @BeforeEach
  void makeCredential() throws IOException {
    admin = add("root", Role.ADMIN, null);
  }

  @AfterEach
  void closeAll() throws Exception {
    for (AutoCloseable each : opened) {
      each.close();
    }
  }

  @Test
  void eachRoleReachesOnlyItsRoutes() throws Exception {
    for (Access access : Access.values()) {
      router.get("/v1/{office}/" + access, access, _ -> Response.json("in"));
    }
    URI node = serve(router);
    assertThat(admitted(node, admin)).containsExactly(Access.values());
    assertThat(admitted(node, add("ann", Role.AUDITOR, null)))
        .containsExactly(
            Access.PUBLIC,
            Access.TICKET,
            Access.ANY_ROLE,
            Access.MONITOR,
            Access.READ_POSITION,
            Access.READ_RESULTS,
            Access.READ_FINDINGS);
    assertThat(admitted(node, add("cleo", Role.CLERK, "north")))
        .containsExactly(Access.PUBLIC, Access.TICKET, Access.ANY_ROLE, Access.READ_FINDINGS);
    assertThat(admitted(node, add("prometheus", Role.MONITOR, null)))
        .containsExactly(
            Access.PUBLIC, Access.TICKET, Access.ANY_ROLE, Access.MONITOR, Access.READ_POSITION);
    assertThat(admitted(node, add("nina", Role.WRITER, "north")))
        .containsExactly(
            Access.PUBLIC,
            Access.TICKET,
            Access.ANY_ROLE,
            Access.READ_POSITION,
            Access.READ_RECORDS,
            Access.WRITE_RECORDS);
    assertThat(admitted(node, add("sam", Role.WRITER, "south")))
        .containsExactly(Access.PUBLIC, Access.TICKET, Access.ANY_ROLE);
    assertThat(admitted(node, "nj_unknown")).containsExactly(Access.PUBLIC, Access.TICKET);

    CredentialFile.revoke(credentials(), "root");
    assertThat(admitted(node, admin)).containsExactly(Access.PUBLIC, Access.TICKET);
  }

  @Test
  void anyTextSurvivesThePathAndTheQuery() throws Exception {
    router
        .get(
            "/v1/echo/{text}",
            Access.ADMIN,
            request ->
                Response.json(List.of(request.path("text"), request.query("q").orElseThrow())))
        .takes("q");
    Connection node = connect(admin, serve(router));
    for (String text :
        List.of("a/b", ".", "..", "a b+c", "%2F", "?#&=", "Renée 😀", "*;", "a\\b", "%", "..;x")) {
      assertThat(node.get(Target.of("echo", text).with("q", text)))
          .extracting(JsonNode::asText)
          .containsExactly(text, text);
    }
  }

  @Test
  void mistakesGetAStatusAndAStableCode() throws Exception {
    router.post("/v1/greet", Access.ADMIN, request -> Response.json(request.json(Greeting.class)));
    URI node = serve(router);
    assertThat(raw(node, "POST", "/v1/greet", "{\"name\":\"Ada\"}")).startsWith("200");
    assertThat(raw(node, "GET", "/v1/greet", "")).startsWith("405").contains("takes POST");
    assertThat(raw(node, "GET", "/v1/other", "")).startsWith("404").contains("NOT_FOUND");
    assertThat(raw(node, "GET", "/v1/%ff", "")).startsWith("400").contains("UTF-8");
    assertThat(raw(node, "POST", "/v1/greet?loud=1", "{}")).contains("Unknown parameter 'loud'");
    assertThat(raw(node, "POST", "/v1/greet?a=1&a=2", "{}")).contains("'a' is given twice");
    assertThat(raw(node, "GET", "/" + "x".repeat(40_000), "")).contains("OVER_LIMIT");
    assertThat(raw(node, "POST", "/v1/greet", "{")).startsWith("400").contains("not valid JSON");
    assertThat(raw(node, "POST", "/v1/greet", "{}")).contains("needs the field 'name'");
    assertThat(raw(node, "POST", "/v1/greet", "{\"name\":\"A\",\"x\":1}")).contains("field 'x'");
    assertThat(raw(node, "POST", "/v1/greet", "{\"name\":\"A\",\"times_over\":1.5}"))
        .contains("'times_over' has the wrong form");
    assertThat(raw(node, "POST", "/v1/greet", " ".repeat(8 << 20)))
        .startsWith("413")
        .contains("OVER_LIMIT");
  }

  @Test
  void aStreamThatBreaksOffIsNeverTakenForWhole() throws Exception {
    router.get(
        "/v1/cut/{bytes}",
        Access.ADMIN,
        request ->
            Response.stream(
                "text/csv",
                out -> {
                  try (out) {
                    out.write(new byte[(int) request.pathNumber("bytes")]);
                    throw new NearjoinException(ErrorCode.DAMAGED, "A bad block.");
                  }
                }));
    Connection node = connect(admin, serve(router));
    assertThat(codeOf(() -> node.stream(Target.of("cut", 0)))).isEqualTo(ErrorCode.DAMAGED);
    assertThat(codeOf(() -> node.stream(Target.of("cut", 1 << 20)).readAllBytes()))
        .isEqualTo(ErrorCode.UNREACHABLE);
  }

  @Test
  void aStreamThatFallsSilentEnds() throws Exception {
    CountDownLatch never = new CountDownLatch(1);
    opened.add(never::countDown);
    router.get(
        "/v1/stall",
        Access.ADMIN,
        _ ->
            Response.stream(
                "text/csv",
                out -> {
                  out.write(1);
                  out.flush();
                  never.await();
                }));
    Patience brief = new Patience(Duration.ofSeconds(1), Duration.ofSeconds(30), _ -> {});
    InputStream body = connect(admin, serve(router)).with(brief).stream(Target.of("stall"));
    assertThatThrownBy(body::readAllBytes).hasMessageContaining("fell silent");
  }

  @Test
  void farMoreWritesThanOtherCallsMayWaitAtOnce() throws Exception {
    int writes = 3 * RequestSlots.OF_EACH_KIND;
    Semaphore entered = new Semaphore(0);
    CountDownLatch release = new CountDownLatch(1);
    router.post(
        "/v1/hold",
        Access.WRITE_RECORDS,
        _ -> {
          entered.release();
          release.await();
          return Response.json("done");
        });
    Connection node = connect(admin, serve(router));
    try (ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<JsonNode>> held = new ArrayList<>();
      try {
        while (held.size() < writes) {
          held.add(callers.submit(() -> node.send("POST", Target.of("hold"), new byte[0])));
          assertThat(entered.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
        }
      } finally {
        release.countDown();
      }
      assertThat(held.getLast().get().asText()).isEqualTo("done");
    }
  }

  @Test
  void writesAreBoundedByTheirBytes() {
    WriteBudget budget = new WriteBudget(150 << 10);
    budget.take("small", 600);
    budget.take("of unknown length", -1);
    assertThatThrownBy(() -> budget.take("third", 0)).hasMessageContaining("open writes");

    budget.release("of unknown length");
    budget.take("third", 600);
    budget.take("fourth", 600);
    assertThatThrownBy(() -> budget.take("fifth", 600)).hasMessageContaining("open writes");
  }

  @Test
  void requestsPastTheLimitAreRefusedAtOnce() throws Exception {
    CountDownLatch entered = new CountDownLatch(RequestSlots.OF_EACH_KIND);
    CountDownLatch release = new CountDownLatch(1);
    router.get(
        "/v1/hold",
        Access.ADMIN,
        _ -> {
          entered.countDown();
          release.await();
          return Response.json("done");
        });
    Connection node = connect(admin, serve(router));
    try (ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<JsonNode>> held =
          IntStream.range(0, RequestSlots.OF_EACH_KIND)
              .mapToObj(_ -> callers.submit(() -> node.get(Target.of("hold"))))
              .toList();
      entered.await();
      ErrorCode refusal = codeOf(() -> node.get(Target.of("hold")));
      release.countDown();
      assertThat(refusal).isEqualTo(ErrorCode.NOT_READY);
      assertThat(held.getLast().get().asText()).isEqualTo("done");
    }
  }

  @Test
  void aCallPassesOverDeadFrozenAndUnreadyNodesUnderOneKey() throws Exception {
    List<String> seen = new CopyOnWriteArrayList<>();
    Router unready = new Router();
    unready.post(
        "/v1/start",
        Access.ADMIN,
        request -> {
          seen.add(request.idempotencyKey().orElseThrow());
          return Response.error(ErrorCode.NOT_READY, "Catching up.");
        });
    router.post(
        "/v1/start",
        Access.ADMIN,
        request -> Response.json(request.idempotencyKey().orElseThrow()));
    ServerSocket frozen = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    opened.add(frozen);
    URI dead = serve(new Router());
    AutoCloseable dying = opened.getLast();
    Connection nodes =
        connect(admin, dead, address(frozen.getLocalPort()), serve(unready), serve(router));
    dying.close();

    String key = nodes.send("POST", Target.of("start"), Map.of()).asText();
    assertThat(seen).containsExactly(key);
  }

  @Test
  void secretsNeverTravelInTheClearOffLoopback() {
    InetSocketAddress elsewhere = InetSocketAddress.createUnresolved("north.example", 0);
    assertThatThrownBy(
            () -> new ApiServer(elsewhere, null, new CredentialFile(credentials()), router))
        .hasMessageContaining("needs HTTPS");
    assertThatThrownBy(() -> connect(admin, URI.create("http://north.example:7401")))
        .hasMessageContaining("https://HOST:PORT");
  }

  private List<Access> admitted(URI node, String secret) throws InterruptedException {
    Connection connection = connect(secret, node);
    List<Access> admitted = new ArrayList<>();
    for (Access access : Access.values()) {
      try {
        connection.get(Target.of("north", access));
        admitted.add(access);
      } catch (NearjoinException e) {
        assertThat(e.code()).isEqualTo(ErrorCode.NOT_ALLOWED);
      }
    }
    return admitted;
  }

  private String raw(URI node, String method, String path, String body) throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpResponse<String> response =
          client.send(
              HttpRequest.newBuilder(node.resolve(path))
                  .header("Authorization", "Bearer " + admin)
                  .method(method, BodyPublishers.ofString(body))
                  .build(),
              HttpResponse.BodyHandlers.ofString());
      return response.statusCode() + " " + response.body();
    }
  }

  private static ErrorCode codeOf(Callable<?> call) {
    return assertThrows(NearjoinException.class, call::call).code();
  }

  private URI serve(Router routes) throws IOException {
    InetSocketAddress loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    ApiServer server = new ApiServer(loopback, null, new CredentialFile(credentials()), routes);
    opened.add(server);
    return address(server.port());
  }

  private Connection connect(String secret, URI... nodes) {
    ClusterClient client = new ClusterClient(Map.of(), List.of(nodes), secret, null, ONE_TRY);
    opened.add(client);
    return client.voters();
  }

  private static URI address(int port) {
    return URI.create("http://127.0.0.1:" + port);
  }

  private String add(String name, Role role, String office) throws IOException {
    return CredentialFile.add(credentials(), new Credential(name, role, office));
  }

  private Path credentials() {
    return folder.resolve("credentials.json");
  }
}
