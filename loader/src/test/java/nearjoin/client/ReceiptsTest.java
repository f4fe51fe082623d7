package nearjoin.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReceiptsTest {
  private final AtomicLong nanos = new AtomicLong();
  private final List<String> warnings = new ArrayList<>();

  @Test
  void eachNodeIsShownItsOwnHighestAndThatOfTheRunLog() {
    Receipts receipts = new Receipts(nanos::get);
    receipts.note("north:1", "a=02.x, log-c=05.y");
    receipts.note("north:1", "a=01.z,nonsense");
    receipts.note("south:1", "b=01.x,log-c=06.y");

    assertThat(receipts.presentTo("north:1")).contains("a=02.x,log-c=06.y");
    assertThat(receipts.presentTo("east:1")).contains("log-c=06.y");
  }

  @Test
  void clientsThatShareAFileKeepEachOthersHighest(@TempDir Path folder) throws Exception {
    Path file = Files.write(folder.resolve("receipts"), new byte[] {-1, ' ', -2, '\n'});
    Receipts one = keptIn(file);
    Receipts other = keptIn(file);
    one.note("north:1", "a=02.x");
    one.save();
    other.note("north:1", "a=01.x");
    nanos.addAndGet(Duration.ofSeconds(1).toNanos());
    other.note("south:1", "b=01.x");

    assertThat(keptIn(file).presentTo("north:1")).contains("a=02.x");
    assertThat(keptIn(file).presentTo("south:1")).contains("b=01.x");
    assertThat(warnings).isEmpty();
  }

  @Test
  void aFileThatCannotBeKeptIsNamedOnceAndFailsNoCall(@TempDir Path folder) {
    Receipts receipts = keptIn(folder);
    receipts.note("north:1", "a=01.x");
    receipts.save();

    assertThat(receipts.presentTo("north:1")).contains("a=01.x");
    assertThat(warnings).singleElement().asString().contains(folder.toString());
  }

  private Receipts keptIn(Path file) {
    Receipts receipts = new Receipts(nanos::get);
    receipts.keepIn(file, warnings::add);
    return receipts;
  }
}
