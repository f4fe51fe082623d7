package nearjoin.lab.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OwnersTest {
  @Test
  void theListedRecordsMostlyHaveTheSurnameOfTheirFirst(@TempDir Path folder) throws IOException {
    var workload =
        new Workload(
            WorkloadSpec.of(5000, 6, Profile.OWNERS, 1).withDays(List.of(DayKind.ORDINARY)));
    DayFolders.write(workload, folder, _ -> {});

    List<String[]> listed =
        Files.readAllLines(folder.resolve("same-owners.csv")).stream()
            .skip(1)
            .map(it -> it.split(","))
            .toList();

    assertThat(listed).hasSizeBetween(420, 580).noneMatch(it -> it[0].equals(it[2]));
    assertThat(listed)
        .filteredOn(
            it -> {
              var first = new RecordPlace(workload.numberOf(it[2]), Integer.parseInt(it[3]));
              String text =
                  workload
                      .record(workload.numberOf(it[0]), Integer.parseInt(it[1]), 1)
                      .valuesLine();
              return text.toUpperCase(Locale.ROOT)
                  .contains(Owner.at(1, first).surname().toUpperCase(Locale.ROOT));
            })
        .hasSizeBetween(listed.size() * 8 / 10, listed.size() * 95 / 100);
  }
}
