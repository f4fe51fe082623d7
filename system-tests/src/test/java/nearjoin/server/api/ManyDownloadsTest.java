package nearjoin.server.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.common.SmallHeap;
import nearjoin.common.json.Json;
import nearjoin.records.store.Change;
import nearjoin.records.tokens.ValidRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManyDownloadsTest {
  @Test
  void downloadsOfPairsShareAQuarterOfTheHeap(@TempDir Path folder) throws Exception {
    SmallHeap.run(256, getClass(), "download", folder);
  }

  static void download(Path folder) throws Exception {
    List<Socket> readers = new ArrayList<>();
    try (AuditedCluster cluster = new AuditedCluster(folder, false)) {
      for (String office : List.of("a", "b")) {
        write(cluster, office, 1500, at -> put(at, "one form for all of them"));
      }
      cluster.nodes.completeRun("a");

      // Half of them ask each way, and neither half would fill the quarter.
      List<String> paths = List.of("/v1/pairs", "/v1/exports");
      String status = "200";
      while (status.equals("200") && readers.size() < 16) {
        status = begin(cluster, paths.get(readers.size() % 2), readers);
      }

      assertThat(status).isEqualTo("503");
      assertThat(readers).hasSizeGreaterThan(8);
      assertThat(cluster.get("clusters").path("items")).isNotEmpty();
      for (Socket reader : readers) {
        reader.close();
      }
    }
  }

  @Test
  void gonePairsAreExplainedBeyondTheFirstRound(@TempDir Path folder) throws Exception {
    int pairs = 10_100;
    try (AuditedCluster cluster = new AuditedCluster(folder, false)) {
      for (String office : List.of("a", "b")) {
        write(cluster, office, pairs, at -> put(at, words(at)));
      }
      cluster.nodes.completeRun("a");
      write(cluster, "b", pairs, at -> Change.delete("p" + at));
      cluster.nodes.completeRun("a");

      String table = cluster.export("content=gone&format=jsonl").body();

      // An office that is slow to answer makes it "corrected_or_deleted".
      assertThat(table.lines().toList()).hasSize(pairs).allMatch(it -> it.endsWith("deleted\"}"));
    }
  }

  /** Reads the status, and no more. */
  private static String begin(AuditedCluster cluster, String path, List<Socket> readers)
      throws IOException {
    URI node = URI.create(cluster.url);
    Socket socket = new Socket(node.getHost(), node.getPort());
    readers.add(socket);
    String headers = " HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + cluster.secret + "\r\n\r\n";
    socket.getOutputStream().write(("GET " + path + headers).getBytes(US_ASCII));
    return new String(socket.getInputStream().readNBytes(12), US_ASCII).substring(9);
  }

  private static void write(
      AuditedCluster cluster, String office, int count, IntFunction<Change> change)
      throws InterruptedException {
    cluster.nodes.node(office).requireWritable();
    cluster.nodes.node(office).store().write(IntStream.range(0, count).mapToObj(change).toList());
  }

  private static Change put(int number, String text) {
    return Change.put(ValidRecord.parse(Json.bytes(Map.of("id", "p" + number, "text", text))));
  }

  private static String words(int pair) {
    return IntStream.range(0, 8)
        .mapToObj(at -> "w" + at + "x" + pair)
        .collect(Collectors.joining(" "));
  }
}
