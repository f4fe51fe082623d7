package nearjoin.records.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.identity.Stamps;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceRegisterTest {
  @TempDir Path folder;
  private String office = "north";
  private Instant now = Instant.EPOCH;

  @Test
  void afterARestoreNumbersThatAreGivenOutAgainBelongToNobody() {
    SourceRegister before = open(0);
    before.put(source(0, 4, 6, 9), List.of());
    before.add(new LoadedFiles("early", 0, 6));
    before.add(new LoadedFiles("late", 0, 9));

    open(7);

    SourceRegister after = open(20);
    assertThat(after.sources().getFirst().owned().bounds()).containsExactly(0, 4, 6, 7);
    assertThat(after.load("early")).isPresent();
    assertThat(after.load("late")).isEmpty();
    assertThat(open(6).sources().getFirst().owned().bounds()).containsExactly(0, 4);
  }

  @Test
  void withoutALimitOnlyAFailingSourceGrowsStale() {
    SourceRegister register = open(0);
    register.put(source(), List.of());
    now = now.plus(Duration.ofDays(2));
    register.requireFresh();

    register.markFailing("deeds");
    assertThatThrownBy(register::requireFresh).hasMessageContaining("sync --forget deeds");
  }

  @Test
  void anotherOfficesFileGivesNoRightToDelete() {
    open(9).put(source(0, 9), List.of());
    office = "south";
    assertThat(open(9).sources()).isEmpty();
  }

  private static Source source(long... owned) {
    return new Source("deeds", "", 0, null, false, new SequenceRanges(owned));
  }

  private SourceRegister open(long sequence) {
    var file = new SealedFile(Disk.REAL, folder.resolve("sources"), SourceRegister.FORMAT);
    return new SourceRegister(file, Stamps.of(office), () -> now, sequence, () -> {});
  }
}
