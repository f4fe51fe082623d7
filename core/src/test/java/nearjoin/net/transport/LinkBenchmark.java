package nearjoin.net.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.net.transport.TlsNodes.Node;

/**
 * What calls cost by the interface's counters, and how long they take when one hub's link is full.
 * {@code scripts/bench-link} runs it in a network namespace. Arguments: a scratch folder, the
 * number of offices, and the hub's link if the kernel does not shape it.
 */
public final class LinkBenchmark {
  private static final Route ROUTE = new Route(1, "bench");
  private static final Route PROBE = new Route(2, "probe");
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final int BULK_BYTES = Integer.getInteger("bulk", 20_000_000);

  private final Node hub;
  private final List<String> offices;

  private LinkBenchmark(TlsNodes nodes, int count, Link link) {
    hub = nodes.start(nodes.identity("hub", Duration.ofDays(1)), "127.1.0.1", link, 96 << 20);
    offices = IntStream.range(0, count).mapToObj(i -> "office-" + i).toList();
    for (String office : offices) {
      Transport transport = nodes.start(office).transport();
      for (Route route : List.of(ROUTE, PROBE)) {
        transport.serve(route, (_, request) -> new byte[new ByteReader(request).smallNumber()]);
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    try (TlsNodes nodes = new TlsNodes(Path.of(arguments[0]))) {
      Link link = arguments.length > 2 ? Link.parse(arguments[2]) : null;
      new LinkBenchmark(nodes, Integer.parseInt(arguments[1]), link).run();
    }
  }

  private void run() throws Exception {
    List<String> one = offices.subList(0, 1);
    int share = BULK_BYTES / offices.size();
    System.out.println(
        "case                   seconds  failed  slowest probe ms  packets a call  bytes a call  over payload");
    measure("connect, 10 B each way", offices, 10, 10, false);
    measure("10 B each way", offices, 10, 10, false);
    for (int night = 0; night < 2; night++) {
      hub.transport().connections().forEach(connection -> connection.close("the night is over"));
      System.gc();
      Thread.sleep(1000);
      measure("connect again, 10 B", offices, 10, 10, false);
    }
    measure("send to one", one, BULK_BYTES / 2, 10, true);
    measure("fetch from one", one, 10, BULK_BYTES / 2, true);
    measure("send to all", offices, share, 10, true);
    measure("fetch from all", offices, 10, share, true);
    measure("fetch a frame from all", offices, 10, Frame.CHUNK_BYTES, true);
  }

  private void measure(String name, List<String> peers, int out, int back, boolean probing)
      throws Exception {
    if (probing && !name.matches(System.getProperty("cases", ".*"))) {
      return;
    }
    long[] before = loopbackCounters();
    long startNanos = System.nanoTime();
    long slowestProbeNanos = 0;
    List<Future<byte[]>> calls = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      peers.forEach(peer -> calls.add(threads.submit(() -> call(peer, ROUTE, out, back))));
      while (!calls.stream().allMatch(Future::isDone)) {
        Thread.sleep(probing ? 250 : 10);
        if (probing) {
          slowestProbeNanos =
              Math.max(
                  slowestProbeNanos,
                  nanosOf(threads, () -> call(offices.getFirst(), PROBE, 10, 10)));
        }
      }
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    Thread.sleep(300); // For the last delayed acks.
    long[] after = loopbackCounters();
    double bytes = (double) (after[0] - before[0]) / peers.size();
    System.out.printf(
        "%-22s %7.2f %7d %17d %15.1f %13.0f %12.1f%%%n",
        name,
        seconds,
        calls.stream().filter(call -> call.state() == Future.State.FAILED).count(),
        slowestProbeNanos / 1_000_000,
        (double) (after[1] - before[1]) / peers.size(),
        bytes,
        100 * (bytes / (out + back) - 1));
    calls.stream()
        .filter(call -> call.state() == Future.State.FAILED)
        .limit(1)
        .forEach(call -> System.out.println("  " + call.exceptionNow().getMessage()));
  }

  private byte[] call(String peer, Route route, int out, int back) throws InterruptedException {
    byte[] request = Arrays.copyOf(new ByteWriter().number(back).toBytes(), out);
    return hub.transport().call(peer, route, request, PATIENCE);
  }

  private static long nanosOf(ExecutorService threads, Callable<byte[]> call)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    threads.invokeAll(List.of(call));
    return System.nanoTime() - startNanos;
  }

  /** Bytes, Ethernet headers included, and packets. */
  private static long[] loopbackCounters() throws IOException {
    String line =
        Files.readAllLines(Path.of("/proc/self/net/dev")).stream()
            .filter(row -> row.contains("lo:"))
            .findFirst()
            .orElseThrow();
    String[] fields = line.strip().split("[:\\s]+", -1);
    return new long[] {Long.parseLong(fields[1]), Long.parseLong(fields[2])};
  }
}
