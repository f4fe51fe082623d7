package nearjoin.lab.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PortsTest {
  @Test
  void clustersOfOneProcessShareNoPortEvenBeforeTheyListen() {
    assertThat(
            Stream.generate(() -> Ports.findFree(4))
                .limit(60)
                .flatMapToInt(ports -> IntStream.range(ports.base(), ports.api(ports.places()))))
        .doesNotHaveDuplicates();
  }
}
