package nearjoin.records.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeathsByIdTest {
  @Test
  void itFindsWhatAScanFindsAtEverySize() {
    Random random = new Random(1);
    int[] hashes = random.ints(3000, 0, 500).toArray();
    DeathsById deaths = new DeathsById();
    for (int count = 1; count <= hashes.length; count++) {
      deaths.add(hashes[count - 1]);
      int first = random.nextInt(count + 1);
      int hash = random.nextInt(500);
      assertThat(deaths.from(first, hash).toArray())
          .isEqualTo(IntStream.range(first, count).filter(at -> hashes[at] == hash).toArray());
    }
  }

  @Test
  void anIdIsFoundInAFewStepsHoweverManyHaveDied() {
    DeathsById deaths = new DeathsById();
    int[] hashes = IntStream.range(0, 200_000).map(id -> IdTable.hash("id" + id)).toArray();
    IntStream.of(hashes).forEach(deaths::add);

    for (int at = 0; at < hashes.length; at += 100) {
      assertThat(deaths.from(0, hashes[at]).toArray()).contains(at);
      assertThat(deaths.inBucket(0, hashes[at]).count()).isLessThan(40);
    }
  }
}
