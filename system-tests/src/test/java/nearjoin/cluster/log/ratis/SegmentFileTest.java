package nearjoin.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import nearjoin.cluster.log.ratis.SegmentFile.Tail;
import org.junit.jupiter.api.Test;

/** A lone voter cuts off an unfinished entry, so no damage may pass for one. */
class SegmentFileTest extends RealVoters {
  @Test
  void everyFlippedBitIsToldFromAnUnfinishedEntry() throws Exception {
    found(List.of("a"));
    verdictsAt("a");
    stopAll();
    Path file =
        files("a").stream()
            .filter(it -> SegmentFile.firstIndexOf(it).isPresent())
            .findAny()
            .orElseThrow();
    byte[] intact = Arrays.copyOf(Files.readAllBytes(file), read(file).intactBytes());

    for (int bit = 0; bit < 8 * intact.length; bit++) {
      byte[] damaged = intact.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThat(read(Files.write(file, damaged)).tail()).as("bit %d", bit).isEqualTo(Tail.GARBLED);
    }
    Files.write(file, Arrays.copyOf(intact, intact.length - 9));
    assertThat(read(file).tail()).isEqualTo(Tail.UNFINISHED);
  }

  private static SegmentFile read(Path file) throws Exception {
    return SegmentFile.readAll(file.getParent()).getFirst();
  }
}
