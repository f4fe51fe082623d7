package nearjoin.join.postings.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowSetTest {
  @Test
  void aCursorGivesBackTheRowsThatWereAdded() {
    Random random = new Random(1);
    for (int trial = 0; trial < 500; trial++) {
      int tenths = random.nextInt(11);
      int[] rows =
          IntStream.range(0, random.nextInt(400))
              .filter(_ -> random.nextInt(10) < tenths)
              .toArray();
      RowSet set = new RowSet();
      Arrays.stream(rows).forEach(set::add);

      RowSet.Cursor cursor = set.cursor();

      assertThat(IntStream.generate(cursor::next).limit(rows.length).toArray()).isEqualTo(rows);
      assertThat(cursor.next()).isEqualTo(RowSet.END);
    }
  }
}
