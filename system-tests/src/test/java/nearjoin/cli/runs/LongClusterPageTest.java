package nearjoin.cli.runs;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import nearjoin.cli.Cli;
import nearjoin.common.json.Json;
import org.eclipse.jetty.util.UrlEncoded;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Against a fake voter, whose clusters are as long as those with 100 of the longest ids. */
class LongClusterPageTest {
  private int latestRun;

  @Test
  void aWindowThatNoAnswerCouldHoldComesInPartsFromOneRun(@TempDir Path folder) throws IOException {
    Path secret = Files.writeString(folder.resolve("secret"), "secret");
    HttpServer voter =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    voter.createContext("/v1/clusters", this::answer);
    voter.start();
    try {
      String url = "--url=http://127.0.0.1:" + voter.getAddress().getPort();
      Cli.Outcome listed =
          Cli.run(
              "clusters",
              "--offset=5",
              "--limit=2300",
              "--members=100",
              url,
              "--credential-file=" + secret);

      assertThat(
              listed.succeeded().out().lines().skip(1).map(it -> it.strip().replaceAll(".* ", "")))
          .isEqualTo(IntStream.range(5, 2305).mapToObj(it -> "run1/" + it).toList());
      for (int offset : new int[] {0, 7900}) {
        var joined =
            Cli.run(
                    "clusters",
                    "--json",
                    "--offset=" + offset,
                    "--limit=1100",
                    "--members=100",
                    url,
                    "--credential-file=" + secret)
                .json();
        assertThat(joined.path("next_from").asText()).isEqualTo(offset == 0 ? "1100" : "");
      }
    } finally {
      voter.stop(0);
    }
  }

  private void answer(HttpExchange exchange) throws IOException {
    var query = UrlEncoded.decodeQuery(exchange.getRequestURI().getRawQuery());
    int run = query.containsKey("run") ? Integer.parseInt(query.getValue("run")) : ++latestRun;
    int offset = Integer.parseInt(query.getValue("offset"));
    ObjectNode page = Json.object().put("run", run).put("offset", offset).put("total", 9000);
    int end = offset + Integer.parseInt(query.getValue("limit"));
    if (end < 9000) {
      page.put("next_from", end);
    }
    for (int at = offset; at < end; at++) {
      page.withArrayProperty("items")
          .addObject()
          .put("padding", "x".repeat(30_000))
          .putArray("members")
          .addObject()
          .put("id", "run" + run + "/" + at);
    }
    try (exchange) {
      exchange.getResponseHeaders().add("Content-Type", "application/json");
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(Json.bytes(page));
    }
  }
}
