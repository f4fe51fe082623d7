package nearjoin.join.signatures.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import nearjoin.common.disk.Disk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InboxTest {
  @TempDir Path folder;

  @Test
  void pagesStayInTheirOrderUntilTheyAreDeleted() {
    Inbox first = open();
    List<String> offices = "abcdefghijkl".chars().mapToObj(Character::toString).toList();
    offices.forEach(office -> first.put(page(office)));
    assertThat(takeAll(first)).isEqualTo(offices);

    Inbox second = open();
    assertThat(second.take().orElseThrow()).usingRecursiveComparison().isEqualTo(page("a"));
    second.put(page("m"));
    second.deleteTaken();

    assertThat(String.join("", takeAll(open()))).isEqualTo("bcdefghijklm");
  }

  @Test
  void everyChangedByteAndEveryCutDropsThePage() throws IOException {
    open().put(page("a"));
    Path file = folder.resolve("inbox/1");
    byte[] intact = Files.readAllBytes(file);
    for (int i = 0; i < intact.length; i++) {
      byte[] changed = intact.clone();
      changed[i] ^= (byte) (1 << (i % 8));
      for (byte[] torn : List.of(changed, Arrays.copyOf(intact, i))) {
        Files.write(file, torn);
        assertThat(takeAll(open())).isEmpty();
      }
    }
  }

  @Test
  void anErasedOfficesPagesGoAndNoLateOneComes() {
    Inbox closed = open();
    List.of("a", "b", "a").forEach(office -> closed.put(page(office)));
    closed.close();

    open().erase("a");
    closed.put(page("a"));

    assertThat(takeAll(open())).containsExactly("b");
  }

  private Inbox open() {
    return new Inbox(Disk.REAL, folder);
  }

  private static Inbox.Page page(String office) {
    return new Inbox.Page(office, 7, -3, new byte[] {1, 2, 3});
  }

  private static List<String> takeAll(Inbox inbox) {
    List<String> offices = new ArrayList<>();
    while (!inbox.isEmpty()) {
      inbox.take().ifPresent(page -> offices.add(page.office()));
    }
    return offices;
  }
}
