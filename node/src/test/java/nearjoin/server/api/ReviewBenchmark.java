package nearjoin.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.json.Json;

/**
 * Times the review page's calls on a running voter. Each auditor makes about one a second, chosen
 * at random, and one call in twelve is a verdict. The arguments are the voter's URL, a file with an
 * admin's secret, the numbers of auditors and of seconds, and a seed.
 */
final class ReviewBenchmark {
  private static final List<String> CALLS =
      List.of(
          "GET summary",
          "GET progress",
          "GET findings?limit=12&offset=SOME",
          "GET findings?limit=12&office=OFFICE",
          "GET findings?limit=12&state=fixed&offset=SOME",
          "GET clusters?limit=12&offset=SOME",
          "GET clusters?limit=12&show=new&office=OFFICE",
          "GET clusters?limit=12&show=unreviewed&offset=SOME",
          "GET clusters?limit=12&verdict=duplicate&office=OFFICE",
          "GET clusters?limit=12&kind=deed&min_percent=PERCENT",
          "GET clusters/CLUSTER",
          "PUT verdicts?run=RUN&cluster=CLUSTER");

  private final HttpClient http = HttpClient.newHttpClient();
  private final Map<String, Queue<Long>> millisByCall = new ConcurrentSkipListMap<>();
  private final String url;
  private final String secret;

  private ReviewBenchmark(String url, String secret) {
    this.url = url;
    this.secret = secret;
  }

  public static void main(String[] arguments) throws Exception {
    ReviewBenchmark bench =
        new ReviewBenchmark(arguments[0], Files.readString(Path.of(arguments[1])).strip());
    JsonNode list = Json.MAPPER.readTree(bench.send("GET clusters?limit=1"));
    Instant end = Instant.now().plusSeconds(Integer.parseInt(arguments[3]));
    Parallel.forEach(
        Integer.parseInt(arguments[2]),
        auditor ->
            bench.audit(
                list, end, new SplittableRandom(Long.parseLong(arguments[4]) * 1000 + auditor)));
    bench.millisByCall.forEach(ReviewBenchmark::print);
    print("all", bench.millisByCall.values().stream().flatMap(Queue::stream).toList());
  }

  private void audit(JsonNode list, Instant end, SplittableRandom random)
      throws InterruptedException {
    while (Instant.now().isBefore(end)) {
      Thread.sleep(random.nextInt(2000));
      String call = CALLS.get(random.nextInt(CALLS.size()));
      long start = System.nanoTime();
      send(
          call.replace("SOME", String.valueOf(random.nextInt(10_000)))
              .replace("OFFICE", "office-%04d".formatted(random.nextInt(600)))
              .replace("PERCENT", String.valueOf(85 + 5 * random.nextInt(3)))
              .replace("CLUSTER", String.valueOf(1 + random.nextInt(list.path("total").asInt())))
              .replace("RUN", list.path("run").asText()));
      millisByCall
          .computeIfAbsent(call, _ -> new ConcurrentLinkedQueue<>())
          .add((System.nanoTime() - start) / 1_000_000);
    }
  }

  private String send(String call) throws InterruptedException {
    String[] parts = call.split(" ", 2);
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + "/v1/" + parts[1]))
            .method(
                parts[0],
                HttpRequest.BodyPublishers.ofString(
                    parts[0].equals("PUT") ? "{\"finding\":\"duplicate\"}" : ""))
            .header("Authorization", "Bearer " + secret)
            .build();
    try {
      HttpResponse<String> answer = http.send(request, HttpResponse.BodyHandlers.ofString());
      if (answer.statusCode() != 200) {
        throw new IllegalStateException(call + ": " + answer.body());
      }
      return answer.body();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void print(String call, Collection<Long> millis) {
    List<Long> sorted = millis.stream().sorted().toList();
    System.out.printf(
        "%-58s %5d calls, median %4d ms, 99th percentile %4d, worst %4d%n",
        call,
        sorted.size(),
        sorted.get(sorted.size() / 2),
        sorted.get(sorted.size() * 99 / 100),
        sorted.getLast());
  }
}
