package nearjoin.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.github.luben.zstd.Zstd;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.lab.bench.BenchReport.Compressed;
import nearjoin.lab.workload.DayKind;
import nearjoin.lab.workload.Profile;
import nearjoin.lab.workload.Workload;
import nearjoin.lab.workload.WorkloadSpec;
import org.junit.jupiter.api.Test;

class ShipmentTest {
  private final Workload workload =
      new Workload(
          WorkloadSpec.of(30_000, 30, Profile.REGIONAL, 1).withDays(List.of(DayKind.NO_CHANGE)));

  @Test
  void countsWhatTheCodecMakesOfEachOfficesValues() throws Exception {
    long direct = IntStream.range(0, 30).mapToLong(this::compressedSize).sum();

    Compressed whole = compress(0, Long.MAX_VALUE);

    assertThat(whole.sampledShare()).isOne();
    assertThat(whole.bytes()).isCloseTo(direct, withinPercentage(2));
  }

  @Test
  void aSampleIsLabelledAndScaledUp() throws Exception {
    Compressed sampled = compress(0, 6_000);

    assertThat(sampled.sampledShare()).isBetween(0.15, 0.25);
    assertThat(sampled.bytes()).isCloseTo(compress(0, Long.MAX_VALUE).bytes(), withinPercentage(3));
  }

  @Test
  void aDayWithoutChangesShipsNothing() throws Exception {
    assertThat(compress(1, Long.MAX_VALUE).bytes()).isZero();
  }

  private Compressed compress(int day, long sample) throws Exception {
    return new Shipment(new GeneratedInput(workload), day, sample)
        .compress(List.of(Codec.ZSTD_3))
        .codecs()
        .getFirst();
  }

  private long compressedSize(int office) {
    String text = workload.live(office, 0).map(r -> r.valuesLine() + "\n").collect(joining());
    return Zstd.compress(text.getBytes(UTF_8), 3).length;
  }
}
