package nearjoin.common.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Random;
import nearjoin.common.error.NearjoinException;

/**
 * Feeds a decoder mangled copies of valid bytes, under a cap on memory and time. Takes {@code
 * -Dfuzz.times}, which multiplies the trials, and {@code -Dfuzz.seed}.
 *
 * @param trials that overwrite bytes. A quarter as many mangle them in a second way
 */
public record Fuzz(int trials, long mostBytesAllocated) {
  public static final Fuzz DEFAULT = new Fuzz(5000, 8 << 20);

  /** For decoders that read a file, which each trial must write first. */
  public static final Fuzz ON_DISK = DEFAULT.withTrials(500);

  private static final int TIMES = Integer.getInteger("fuzz.times", 1);
  private static final long SEED = Long.getLong("fuzz.seed", 1);
  private static final Duration LONGEST = Duration.ofMinutes(2).multipliedBy(TIMES);
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** It may return, or refuse with a {@link NearjoinException} or an {@link IOException}. */
  public interface Decoder {
    void decode(byte[] bytes) throws IOException, InterruptedException;
  }

  public Fuzz withTrials(int other) {
    return new Fuzz(other, mostBytesAllocated);
  }

  public void check(byte[] valid, Decoder decoder) {
    check(valid, decoder, Mangling.SPLICE);
  }

  /** Also with JSON that parses, but has the wrong shape. */
  public void checkJson(byte[] valid, Decoder decoder) {
    check(valid, decoder, Mangling.RESHAPE_JSON);
  }

  private void check(byte[] valid, Decoder decoder, Mangling second) {
    assertTimeoutPreemptively(LONGEST, () -> run(valid, decoder, second));
  }

  private void run(byte[] valid, Decoder decoder, Mangling second)
      throws IOException, InterruptedException {
    decoder.decode(valid);
    Random random = new Random(SEED);
    int refused = 0;
    int overwrites = trials * TIMES;
    for (int trial = 0; trial < overwrites + overwrites / 4; trial++) {
      byte[] mangled = (trial < overwrites ? Mangling.OVERWRITE : second).apply(valid, random);
      try {
        refused += refuses(decoder, mangled) ? 1 : 0;
      } catch (RuntimeException | Error e) {
        throw new AssertionError("On the input " + HexFormat.of().formatHex(mangled), e);
      }
    }
    assertThat(refused).isPositive();
  }

  private boolean refuses(Decoder decoder, byte[] bytes) throws InterruptedException {
    long before = THREADS.getCurrentThreadAllocatedBytes();
    boolean refused = false;
    try {
      decoder.decode(bytes);
    } catch (NearjoinException | IOException _) {
      refused = true;
    }
    assertThat(THREADS.getCurrentThreadAllocatedBytes() - before).isLessThan(mostBytesAllocated);
    return refused;
  }
}
