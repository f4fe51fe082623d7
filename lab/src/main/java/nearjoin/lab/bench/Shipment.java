package nearjoin.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.lab.bench.BenchReport.Compressed;
import nearjoin.lab.oracle.Cores;
import org.apache.commons.io.output.CountingOutputStream;

/**
 * What the offices would send to a centre for one day: the values of the records written, and the
 * ids deleted. Field names and the ids of written records are left out, in the rival's favour.
 */
final class Shipment {
  private static final int LINES_PER_WRITE = 1_000;

  /** What an xz -9 encoder holds, with room to spare. */
  private static final long HEAP_BYTES_PER_THREAD = 1_500_000_000;

  private record Office(int number, long records) {}

  private record Packed(long bytes, double cpuSeconds) {}

  /**
   * The sizes under some codecs.
   *
   * @param smallestBytes if each office takes its best
   */
  record Sizes(List<Compressed> codecs, long smallestBytes) {}

  private final BenchInput input;
  private final int day;
  private final List<Office> sample;
  private final double sampledShare;

  /** A sample is of offices evenly spaced by size, since large ones compress better. */
  Shipment(BenchInput input, int day, long sampleRecords) {
    this.input = input;
    this.day = day;
    List<Office> offices =
        IntStream.range(0, input.offices().size())
            .mapToObj(at -> new Office(at, input.writeCount(at, day)))
            .sorted(Comparator.comparingLong(Office::records).reversed())
            .toList();
    long records = recordsOf(offices);
    int stride = Math.clamp(Math.ceilDiv(records, sampleRecords), 1, offices.size());
    sample =
        IntStream.iterate((stride - 1) / 2, at -> at < offices.size(), at -> at + stride)
            .mapToObj(offices::get)
            .map(office -> new Office(office.number(), Math.min(office.records(), sampleRecords)))
            .toList();
    sampledShare = records == 0 ? 1 : (double) recordsOf(sample) / records;
  }

  Sizes compress(List<Codec> codecs) throws IOException, InterruptedException {
    long heapLimit = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD;
    List<Packed> packed =
        Tasks.runAll(
            Math.clamp(heapLimit, 1, Cores.count()),
            sample.stream()
                .flatMap(
                    office -> codecs.stream().<Callable<Packed>>map(c -> () -> pack(office, c)))
                .toList());
    List<List<Packed>> byOffice =
        packed.stream().gather(Gatherers.windowFixed(codecs.size())).toList();
    long smallest =
        byOffice.stream()
            .mapToLong(office -> office.stream().mapToLong(Packed::bytes).min().orElseThrow())
            .sum();
    return new Sizes(
        IntStream.range(0, codecs.size())
            .mapToObj(at -> total(codecs.get(at), byOffice.stream().map(o -> o.get(at)).toList()))
            .toList(),
        Math.round(smallest / sampledShare));
  }

  private Compressed total(Codec codec, List<Packed> offices) {
    return new Compressed(
        codec.command(),
        Math.round(offices.stream().mapToLong(Packed::bytes).sum() / sampledShare),
        offices.stream().mapToDouble(Packed::cpuSeconds).sum() / sampledShare,
        sampledShare);
  }

  /** Times the codec alone, and not the making of the records. */
  private Packed pack(Office office, Codec codec) throws IOException {
    Stream<String> lines =
        Stream.concat(
            input.writtenValues(office.number(), day).limit(office.records()),
            input.deletedIds(office.number(), day));
    var batches = lines.gather(Gatherers.windowFixed(LINES_PER_WRITE)).iterator();
    if (!batches.hasNext()) {
      return new Packed(0, 0);
    }
    var counter = new CountingOutputStream(OutputStream.nullOutputStream());
    double seconds = 0;
    try (OutputStream out = codec.compressor().compressInto(counter)) {
      while (batches.hasNext()) {
        byte[] text = (String.join("\n", batches.next()) + "\n").getBytes(UTF_8);
        double before = cpuSeconds();
        out.write(text);
        seconds += cpuSeconds() - before;
      }
    }
    return new Packed(counter.getByteCount(), seconds);
  }

  private static double cpuSeconds() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1e9;
  }

  private static long recordsOf(List<Office> offices) {
    return offices.stream().mapToLong(Office::records).sum();
  }
}
