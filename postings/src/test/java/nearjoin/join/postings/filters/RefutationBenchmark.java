package nearjoin.join.postings.filters;

import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import nearjoin.records.tokens.Threshold;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** The time to refute one posting against a whole list of records made from the same form. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(1)
public class RefutationBenchmark {
  private static final int FORM_TOKENS = 45;
  private static final int PROBES = 1024;

  @Param({"100", "10000"})
  public int listLength;

  private final Random random = new Random(1);
  private final Bounds bounds = new Bounds(Threshold.DEFAULT);
  private PostingList list;
  private List<Posting> probes;
  private int next;

  @Setup
  public void fill() {
    list =
        new AnonymousPostings(Stream.generate(this::posting).limit(listLength).toList())
            .at(RefinementLevels.GUEST, bounds);
    probes = Stream.generate(this::posting).limit(PROBES).toList();
  }

  @Benchmark
  public boolean refute() {
    next = (next + 1) % PROBES;
    return list.admits(probes.get(next));
  }

  private Posting posting() {
    byte[] tail = new byte[FORM_TOKENS + 15 + random.nextInt(10)];
    for (int i = 0; i < tail.length; i++) {
      tail[i] = (byte) (i < FORM_TOKENS ? i : random.nextInt(Sketch.BUCKETS));
    }
    int position = 3 + random.nextInt(5);
    int size = position + 1 + tail.length;
    return new Posting(bounds.lead(size, position), size, Sketch.of(tail));
  }
}
