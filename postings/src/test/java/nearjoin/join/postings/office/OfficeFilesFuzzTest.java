package nearjoin.join.postings.office;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import nearjoin.common.codec.Fuzz;
import nearjoin.join.postings.filters.Posting;
import nearjoin.join.postings.filters.Sketch;
import nearjoin.join.postings.messages.Generation;
import nearjoin.join.postings.messages.OfficePlan;
import nearjoin.join.postings.messages.PushedPostings;
import nearjoin.join.postings.messages.Workspace;
import nearjoin.join.postings.order.FrequencyTable;
import nearjoin.join.postings.order.Layout;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.join.scratch.MappedFiles;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mangled working file of an office is refused, or reads as it was written. */
class OfficeFilesFuzzTest {
  private static final TokenOrder ORDER =
      TokenOrder.of(
          MatchSettings.DEFAULT,
          new Layout(1, 1, 1, Layout.FULL_HASH_BITS),
          List.of(new FrequencyTable(new byte[0], new byte[0], 100, 0)));
  private static final int RECORDS = 5;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"manifest", "settled/profiles", "settled/postings-0"})
  void anIndexNeverGivesOtherPostings(String name) throws IOException {
    try (MappedFiles mapped = new MappedFiles()) {
      OfficePlan plan = new OfficePlan("a", new Position(0, RECORDS, 0, RECORDS, 0), true, 0);
      StoredIndex.NOTHING.extend(folder, ORDER, new Numbers(RECORDS, 20), plan, mapped);
    }
    Path file = folder.resolve(name);
    List<Object> intact = openIndex();
    Fuzz.ON_DISK.check(
        Files.readAllBytes(file),
        bytes -> {
          Files.write(file, bytes);
          assertThat(openIndex()).isEqualTo(intact);
        });
  }

  @Test
  void aGuestBookNeverGivesOtherGuests() throws IOException {
    PushedPostings guests = new PushedPostings();
    for (int key = 0; key < 20; key++) {
      guests.add(key * key, new Posting(key % 5, 60 + key, new Sketch(31L * key, 0)));
    }
    Workspace workspace = new Workspace(folder);
    Generation first = Generation.of(1, 0, Generation.NONE);
    PushedPostings kept =
        new PushedPostingStore(workspace, first, ORDER, 0).admit(0, guests.encode(ORDER, 0), 1);
    Path file = workspace.path(first.number(), "guests-0-0000000000000001");
    PushedPostingStore tonight =
        new PushedPostingStore(workspace, Generation.of(2, 0, first.number()), ORDER, 0);
    byte[] nobody = new PushedPostings().encode(ORDER, 0);
    Fuzz.ON_DISK.check(
        Files.readAllBytes(file),
        bytes -> {
          Files.write(file, bytes);
          assertThat(tonight.admit(1, nobody, 2)).isEqualTo(kept);
        });
  }

  private List<Object> openIndex() throws IOException {
    try (MappedFiles mapped = new MappedFiles()) {
      StoredIndex index =
          StoredIndex.open(folder, ORDER, cutoff -> cutoff.sequence() == RECORDS, mapped)
              .orElseThrow(() -> new IOException("not used"));
      return List.of(
          index.firstNewPointer(),
          index.dead().length,
          new PrefixIndex(ORDER, index).tally(0).count(),
          index.layers().getFirst().files().stream()
              .map(file -> file.content().asByteBuffer())
              .toList()
              .hashCode());
    }
  }
}
