package nearjoin.results.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.disk.Disk;
import nearjoin.results.NumberColumn;
import nearjoin.results.OfficeRecords;
import nearjoin.results.RecordRef;
import nearjoin.results.RecordTable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchTest {
  @TempDir Path folder;

  @Test
  void aChoiceFromOverlappingFilesEqualsAPlainMap() {
    Random random = new Random(1);
    Scratch scratch = new Scratch(Disk.REAL, folder, 0);
    for (int round = 0; round < 30; round++) {
      long limit = 10L << random.nextInt(30);
      SortedMap<Long, RecordRef> plain = new TreeMap<>();
      List<OfficeRecords> files = new ArrayList<>();
      for (int file = random.nextInt(5); file > 0; file--) {
        OfficeRecords.Builder some = new OfficeRecords.Builder("a");
        long[] numbers =
            random
                .doubles(random.nextInt(4000))
                .mapToLong(it -> (long) (limit * Math.pow(it, 5)))
                .toArray();
        for (long number : NumberColumn.ascending(numbers).stream().toArray()) {
          plain.put(
              number,
              new RecordRef("a", number, file + "-" + number, "k" + number % 3, random.nextInt()));
          some.add(plain.get(number));
        }
        files.add(scratch.move(some.build()));
      }
      Set<Long> wanted =
          plain.keySet().stream().map(it -> it + random.nextInt(2)).collect(Collectors.toSet());
      OfficeRecords chosen =
          OfficeRecords.union("a", files)
              .among(NumberColumn.ascending(wanted.stream().mapToLong(it -> it).toArray()));
      plain.keySet().retainAll(wanted);

      assertThat(IntStream.range(0, chosen.size()).mapToObj(chosen::ref).toList())
          .isEqualTo(List.copyOf(plain.values()));
      for (long number : wanted) {
        int place = chosen.find(number);
        assertThat(place == RecordTable.ABSENT ? null : chosen.ref(place))
            .isEqualTo(plain.get(number));
      }
    }
    scratch.release();
  }

  @Test
  void aFileTakesNoHeapHasNoNameAndIsGoneOnceReleased() {
    Scratch scratch = new Scratch(Disk.REAL, folder, 0);
    PackedNumbers numbers = scratch.add(out -> out.numbers(100_000, at -> at)).numbers();

    assertThat(numbers.get(99_999)).isEqualTo(99_999);
    assertThat(scratch.excessBytes()).isZero();
    assertThat(folder).isEmptyDirectory();
    scratch.release();
    assertThatThrownBy(() -> numbers.get(0)).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void whatTheDiskRefusesDoesNotStayOnTheHeap() throws IOException {
    Scratch scratch = new Scratch(Disk.REAL, Files.createFile(folder.resolve("no folder")), 0);

    assertThatThrownBy(() -> scratch.add(out -> out.numbers(100_000, at -> at)))
        .hasMessageContaining("no folder");
    assertThat(scratch.excessBytes()).isZero();
  }

  @Test
  void allShareOneAllowanceOfMappingsAndGiveTheirsBack() {
    Semaphore allowed = new Semaphore(1);
    List<Scratch> rules =
        Stream.generate(() -> new Scratch(Disk.REAL, folder, 0, allowed)).limit(3).toList();
    Consumer<PagedWriter> large = out -> out.numbers(100_000, at -> at);

    rules.get(0).add(large);
    rules.get(1).add(large);
    rules.get(0).release();
    rules.get(2).add(large);

    assertThat(rules).map(it -> it.excessBytes() > 0).containsExactly(false, true, false);
  }
}
