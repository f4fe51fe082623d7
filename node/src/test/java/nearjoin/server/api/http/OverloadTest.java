package nearjoin.server.api.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Credentials;
import nearjoin.config.access.HashedCredential;
import nearjoin.config.access.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The node is slow to check credentials here, so requests come faster than it takes them. */
@Timeout(60)
class OverloadTest {
  private static final String KNOWN = "known";

  private final List<Socket> sockets = new ArrayList<>();
  private final Semaphore checksBegun = new Semaphore(0);
  private final CountDownLatch checksMayEnd = new CountDownLatch(1);
  private ApiServer server;

  private final class SlowCredentials implements Credentials {
    @Override
    public Optional<Credential> holderOf(String secret) throws InterruptedException {
      checksBegun.release();
      checksMayEnd.await();
      return knownHolderOf(secret);
    }

    @Override
    public Optional<Credential> knownHolderOf(String secret) {
      return Optional.of(new Credential("root", Role.ADMIN, null))
          .filter(_ -> secret.equals(KNOWN));
    }

    @Override
    public List<HashedCredential> all() {
      return List.of();
    }
  }

  @BeforeEach
  void serve() throws IOException {
    Router router = new Router();
    router.get("/ready", Access.PUBLIC, _ -> Response.json("yes"));
    router.post("/write", Access.WRITE_RECORDS, _ -> Response.json("saved"));
    InetSocketAddress loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    Duration hour = Duration.ofHours(1);
    server =
        new ApiServer(
            loopback, null, new SlowCredentials(), router, new ApiServer.Waits(hour, hour, hour));
  }

  @AfterEach
  void closeAll() throws IOException {
    checksMayEnd.countDown();
    server.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void furtherRequestsWaitUnreadAndAreThenAnswered() throws Exception {
    takeAllTurns(KNOWN);
    for (int more = 0; more < 8; more++) {
      write(KNOWN);
    }
    assertThat(checksBegun.tryAcquire(300, TimeUnit.MILLISECONDS)).isFalse();

    checksMayEnd.countDown();
    for (Socket socket : sockets) {
      assertThat(status(socket)).endsWith("200");
    }
  }

  @Test
  void strangersWhoseSecretsAreBeingCheckedHoldUpNobody() throws Exception {
    takeAllTurns("unknown");
    assertThat(status(send("GET /ready HTTP/1.1\r\nHost: a\r\n\r\n"))).endsWith("200");
  }

  @Test
  void aClosedConnectionLeavesNothingInTheQueue() {
    List<Runnable> started = new ArrayList<>();
    List<Integer> read = new ArrayList<>();
    ReadingTurns turns = new ReadingTurns(started::add);
    for (int connection = 0; connection < ReadingTurns.AT_ONCE + 2; connection++) {
      int number = connection;
      turns.add(number, _ -> read.add(number));
    }
    turns.withdraw(ReadingTurns.AT_ONCE);

    started.getFirst().run();
    started.getLast().run();
    assertThat(read).containsExactly(0, ReadingTurns.AT_ONCE + 1);
  }

  private void takeAllTurns(String secret) throws IOException, InterruptedException {
    while (sockets.size() < ReadingTurns.AT_ONCE) {
      write(secret);
      checksBegun.acquire();
    }
  }

  private void write(String secret) throws IOException {
    send("POST /write HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + secret + "\r\n\r\n");
  }

  private Socket send(String text) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
    sockets.add(socket);
    socket.setSoTimeout(20_000);
    socket.getOutputStream().write(text.getBytes(US_ASCII));
    return socket;
  }

  private static String status(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), US_ASCII);
  }
}
