package nearjoin.server.api.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.client.ClusterClient;
import nearjoin.client.Guard;
import nearjoin.client.OfficeClient;
import nearjoin.client.Target;
import nearjoin.server.api.LoneOffice;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A write that comes late, or rests on an old look at the office, undoes no other, as far as the
 * node can see that under plain writes.
 */
class LateWriteTest {
  private static final Target RECORD = Target.of("offices", "north", "records", "7");

  private LoneOffice north;
  private ClusterClient client;
  private OfficeClient office;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    north = new LoneOffice(folder, "north");
    north.allowPlainWrites();
    client = north.client();
    office = client.office("north");
  }

  @AfterEach
  void stop() {
    client.close();
    north.close();
  }

  @Test
  void aWriteUnderAnOlderTokenDoesNotLandOnALaterOne() throws Exception {
    String token =
        office
            .connection()
            .send("POST", Target.of("offices", "north", "fencing-tokens"), Map.of())
            .path("fencing_token")
            .asText();
    office.put("7", bytes("{\"text\":\"corrected\"}"));

    Target late = RECORD.with("fencing_token", token);
    assertThatThrownBy(() -> office.connection().send("PUT", late, Map.of("text", "first")))
        .hasMessageContaining("A later write came first");
    assertThat(north.records()).containsEntry("7", "{\"text\":\"corrected\"}");
  }

  @Test
  void aWriteWithoutATokenIsDroppedOnceItsClientHasGone() throws Exception {
    north.pause();
    try (Socket socket = connect()) {
      socket.getOutputStream().write(put("{}", "keep-alive"));
      socket.shutdownOutput();
      north.resume();
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).contains("SUPERSEDED");
    }
    assertThat(north.records()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_000_000})
  void noBatchOfAnAbandonedBulkWriteIsSaved(int bytesNeverSent) throws Exception {
    office.write(lines(1, "corrected"));
    String ids = "\"0\"\n".repeat(5_000);
    north.pause();
    try (Socket socket = connect()) {
      String head =
          head(
              "POST /v1/offices/north/deletions",
              "Content-Length: " + (ids.length() + bytesNeverSent));
      socket.getOutputStream().write(bytes(head + ids));
      socket.shutdownOutput();
      north.resume();
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
    assertThat(north.records()).containsKey("0");
  }

  @Test
  void noBatchOfAnAbandonedBulkWriteWithoutALengthIsSaved() throws Exception {
    office.write(lines(1, "corrected"));
    try (Socket socket = connect()) {
      socket.getOutputStream().write(bytes(chunked("deletions") + chunk("\"0\"\n".repeat(9_000))));
      socket.shutdownOutput();
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
    assertThat(north.records()).containsKey("0");
  }

  /** As through a proxy, which keeps its connection to the node after the client has given up. */
  @Test
  void aWriteWithoutATokenDoesNotLandOnOneThatConnectedLater() throws Exception {
    try (Socket proxy = connect();
        Socket later = connect()) {
      assertThat(answerTo(later, put("{\"text\":\"corrected\"}", "close"))).contains("200 OK");
      assertThat(answerTo(proxy, put("{}", "close"))).contains("NOT_READY", "arrived later");
    }
    assertThat(north.records()).containsEntry("7", "{\"text\":\"corrected\"}");
  }

  @Test
  void aWriteWhoseBodyIsHeldUpDoesNotLandOnALaterOne() throws Exception {
    try (Socket proxy = usedConnection()) {
      CountDownLatch headIsRead = new CountDownLatch(1);
      north.beforeEachCall(_ -> headIsRead.countDown());
      proxy.getOutputStream().write(bytes(chunked("records")));
      headIsRead.await();
      office.delete(List.of("7"));
      assertThat(answerTo(proxy, bytes(chunk("{\"id\":7}") + chunk("")))).contains("arrived later");
    }
    assertThat(north.records()).isEmpty();
  }

  /** A body with a length is as old as its head. A stream's line may be newer than the clerk's. */
  @ParameterizedTest
  @CsvSource({"true, clerk", "false, export"})
  void aLongUploadGetsThroughBesideAClerk(boolean hasLength, String kept) throws Exception {
    long start = System.nanoTime();
    byte[] body = lines(5_000, "export");
    try (Socket upload = connect()) {
      CountDownLatch headIsRead = new CountDownLatch(1);
      north.beforeEachCall(_ -> headIsRead.countDown());
      String fixed =
          head(
              "POST /v1/offices/north/records",
              "Connection: close\r\nContent-Length: " + body.length);
      upload.getOutputStream().write(bytes(hasLength ? fixed : chunked("records")));
      headIsRead.await();
      office.put("7", bytes("{\"text\":\"clerk\"}"));
      byte[] rest = hasLength ? body : bytes(chunk(new String(body, UTF_8)) + chunk(""));
      String answer = answerTo(upload, rest);
      assumeTrue(
          hasLength || System.nanoTime() - start < StallWatch.STALL.toNanos(), "It stalled.");
      assertThat(answer).contains("200 OK");
    }
    assertThat(north.records()).hasSize(5_000).containsEntry("7", "{\"text\":\"" + kept + "\"}");
  }

  @Test
  void aLongStreamThatHasStalledDoesNotLandOnAWriteFromMeanwhile() throws Exception {
    try (Socket upload = connect()) {
      // More than the sockets hold, so the node has begun to read once it is sent.
      upload.setSendBufferSize(1 << 16);
      String lines = new String(lines(50_000, "export"), UTF_8);
      upload.getOutputStream().write(bytes(chunked("records") + chunk(lines)));
      Thread.sleep(StallWatch.STALL);
      office.put("7", bytes("{\"text\":\"clerk\"}"));
      Thread.sleep(StallWatch.STALL);
      office.put("7", bytes("{\"text\":\"clerk\"}"));
      assertThat(answerTo(upload, bytes(chunk("")))).contains("arrived later");
    }
    assertThat(north.records()).containsEntry("7", "{\"text\":\"clerk\"}");
  }

  @Test
  void aSecondStallDoesNotHideTheFirst() throws Exception {
    StallWatch watch = new StallWatch(new ByteArrayInputStream(new byte[1]));
    assertThat(watch.read()).isZero();
    Thread.sleep(StallWatch.STALL.plusMillis(1));
    long first = watch.progress().orElseThrow();
    Thread.sleep(StallWatch.STALL.plusMillis(1));
    assertThat(watch.progress()).hasValue(first);
  }

  @Test
  void theWaitForTheFirstRowIsNoStall() throws Exception {
    StallWatch watch = new StallWatch(new ByteArrayInputStream(new byte[1]));
    Thread.sleep(StallWatch.STALL.plusMillis(1));
    long firstRow = System.nanoTime();
    assertThat(watch.read()).isZero();
    assertThat(watch.progress().orElse(firstRow) - firstRow).isNotNegative();
  }

  @Test
  void aLongUploadOnAConnectionFromBeforeAWriteLosesNoLineInSilence() throws Exception {
    byte[] body = lines(5_000, "export");
    try (Socket early = connect();
        Socket later = connect()) {
      assertThat(answerTo(later, put("{}", "close"))).contains("200 OK");
      String headers = "Connection: close\r\nContent-Length: " + body.length;
      early.getOutputStream().write(bytes(head("POST /v1/offices/north/records", headers)));
      assertThat(answerTo(early, body)).contains("NOT_READY");
    }
  }

  @Test
  void aPooledConnectionWritesOverWhatWasSavedWhileItWasIdle() throws Exception {
    try (Socket pooled = usedConnection()) {
      office.put("7", bytes("{\"text\":\"first\"}"));
      assertThat(answerTo(pooled, put("{}", "close"))).contains("200 OK");
    }
    assertThat(north.records()).containsEntry("7", "{}");
  }

  @Test
  void lookingForTheEndOfAConnectionLosesNoPipelinedRequest() throws Exception {
    try (Socket socket = connect()) {
      // Together they are more than the server reads at once.
      for (int i = 0; i < 100; i++) {
        String body = "{\"text\":\"%d %s\"}".formatted(i, LoneOffice.filler(i));
        socket.getOutputStream().write(put(body, i < 99 ? "keep-alive" : "close"));
      }
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .endsWith("{\"changed\":1,\"sequence\":100}");
    }
  }

  @Test
  void clientsThatWriteTheSameRecordsAtOnceAllFinish() throws Exception {
    List<Callable<OfficeClient.Saved>> writers =
        IntStream.range(0, 4)
            .<Callable<OfficeClient.Saved>>mapToObj(
                writer -> () -> office.write(lines(5_000, "by " + writer)))
            .toList();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<OfficeClient.Saved> saved : threads.invokeAll(writers)) {
        assertThat(saved.get().lines()).isEqualTo(5_000);
      }
    }
    assertThat(north.records()).hasSize(5_000);
  }

  @Test
  void guardedWritesLeaveWhatWasWrittenSinceTheirClientLooked() throws Exception {
    office.write(lines(4, "old"));
    Guard guard = Guard.after(office.size());
    office.put("1", bytes("{\"text\":\"by hand\"}"));
    office.put("3", bytes("{\"text\":\"by hand\"}"));

    assertThat(office.under(guard).write(lines(2, "new")).changed()).isEqualTo(1);
    assertThat(office.under(guard).delete(List.of("2", "3")).changed()).isEqualTo(1);

    assertThat(guard.left()).isEqualTo(2);
    assertThat(guard.leftIds()).containsExactly("1", "3");
    assertThat(north.records().toString())
        .isEqualTo("{0={\"text\":\"new\"}, 1={\"text\":\"by hand\"}, 3={\"text\":\"by hand\"}}");
  }

  @Test
  void guardedWritesAreRefusedByAnOfficeWithAnotherHistory(@TempDir Path folder) throws Exception {
    office.write(lines(2, "one history"));
    Guard guard = Guard.after(office.size());
    try (LoneOffice restored = new LoneOffice(folder, "north");
        ClusterClient other = restored.client()) {
      other.office("north").write(lines(2, "another"));
      assertThatThrownBy(() -> other.office("north").under(guard).delete(List.of("0")))
          .hasMessageContaining("gone back");
      assertThat(restored.records()).hasSize(2);
    }
  }

  @Test
  void aGuardFromBeforeACompactionBringsNoRecordBack() throws Exception {
    office.write(lines(2, "old"));
    OfficeClient.Size seen = office.size();
    office.delete(List.of("0"));
    assertThat(north.store().retainFrom(north.store().position())).isTrue();

    assertThatThrownBy(() -> office.under(Guard.after(seen)).write(lines(2, "new")))
        .hasMessageContaining("no longer keeps its history");
    Target withoutMark = Target.of("offices", "north", "records").with("after", seen.sequence());
    assertThat(office.connection().send("POST", withoutMark, lines(2, "new")).path("left").asInt())
        .isEqualTo(1);
    assertThat(north.records()).containsOnly(Map.entry("1", "{\"text\":\"new\"}"));
  }

  @Test
  void aSeriesGoesOnAddingRecordsAfterACompactionThatDroppedNoLaterDeletion() throws Exception {
    office.write(lines(2, "old"));
    office.delete(List.of("1"));
    Guard guard = Guard.after(office.size());
    office.under(guard).write(lines(1, "new"));
    assertThat(north.store().retainFrom(north.store().position())).isTrue();

    office.under(guard).write(lines(3, "new"));
    assertThat(guard.left()).isZero();
    assertThat(north.records()).containsOnlyKeys("0", "1", "2");
  }

  @Test
  void aSeriesFailsRatherThanLeaveOutRecordsThatMayNeverHaveBeenDeleted() throws Exception {
    office.write(lines(2, "old"));
    Guard guard = Guard.after(office.size());
    office.delete(List.of("1"));
    office.under(guard).write(lines(1, "new"));
    assertThat(north.store().retainFrom(north.store().position())).isTrue();

    office.under(guard).write(lines(1, "late"));
    assertThat(guard.leftIds()).containsExactly("0");
    assertThatThrownBy(() -> office.under(guard).write(lines(3, "new")))
        .hasMessageContaining("no longer keeps its history");
    assertThat(north.records()).containsOnlyKeys("0");
  }

  @Test
  void aLoadIsNotNotedUpToAWriteThatTheOfficeLacks() throws Exception {
    office.write(lines(2, "saved"));
    Target loads = Target.of("offices", "north", "loads");
    Map<String, Object> load = Map.of("digest", "abc", "modified_millis", 0, "sequence", 3);
    assertThatThrownBy(() -> office.connection().send("POST", loads, load))
        .hasMessageContaining("has no write 3");
    assertThat(north.sources.load("abc")).isEmpty();
  }

  private Socket connect() throws IOException {
    return new Socket(InetAddress.getLoopbackAddress(), north.port());
  }

  private Socket usedConnection() throws IOException {
    Socket socket = connect();
    socket.getOutputStream().write(bytes(head("GET /v1/node", "Connection: keep-alive")));
    for (int read = 0; read != '}'; read = socket.getInputStream().read()) {
      assertThat(read).isNotNegative();
    }
    return socket;
  }

  private static String answerTo(Socket socket, byte[] request) throws IOException {
    socket.getOutputStream().write(request);
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }

  private String chunked(String kind) throws IOException {
    return head(
        "POST /v1/offices/north/" + kind, "Connection: close\r\nTransfer-Encoding: chunked");
  }

  private static String chunk(String text) {
    return "%x\r\n%s\r\n".formatted(text.length(), text);
  }

  private String head(String call, String headers) throws IOException {
    return "%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n%s\r\n\r\n"
        .formatted(call, north.secret(), headers);
  }

  private byte[] put(String body, String connection) throws IOException {
    String headers = "Connection: %s\r\nContent-Length: %d".formatted(connection, body.length());
    return bytes(head("PUT " + RECORD, headers) + body);
  }

  private static byte[] lines(int count, String text) {
    return bytes(
        IntStream.range(0, count)
            .mapToObj(id -> "{\"id\":%d,\"text\":\"%s\"}\n".formatted(id, text))
            .collect(Collectors.joining()));
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
