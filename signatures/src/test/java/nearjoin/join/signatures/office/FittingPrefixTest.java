package nearjoin.join.signatures.office;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FittingPrefixTest {
  @Test
  void itKeepsTheLongestPrefixThatFitsWhateverTheOrder() {
    Random random = new Random(1);
    for (int round = 0; round < 1000; round++) {
      int[] weights = random.ints(1 + random.nextInt(20), 0, 150).toArray();
      List<Integer> order = new ArrayList<>(IntStream.range(0, weights.length).boxed().toList());
      Collections.shuffle(order, random);
      int budget = random.nextInt(1000);
      FittingPrefix<Integer> prefix = new FittingPrefix<>(budget);

      order.forEach(at -> prefix.add(at, at, weights[at]));

      assertThat(prefix.list())
          .isEqualTo(
              IntStream.range(0, weights.length)
                  .filter(at -> at == 0 || IntStream.of(weights).limit(at + 1L).sum() <= budget)
                  .boxed()
                  .toList());
    }
  }
}
