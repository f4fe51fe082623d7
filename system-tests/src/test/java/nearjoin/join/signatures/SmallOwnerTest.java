package nearjoin.join.signatures;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import nearjoin.results.ResultHeap;
import nearjoin.simulation.InMemoryIfRoomy;
import nearjoin.simulation.QuietLogs;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** An owner, a, whose heap is too small for something that cannot be done in parts. */
class SmallOwnerTest {
  private static final int TINY_HEAP_MB = 19;

  @TempDir(factory = InMemoryIfRoomy.class)
  Path folder;

  @RegisterExtension final QuietLogs logs = new QuietLogs(true);
  private SignatureRig rig;

  @BeforeEach
  void start() {
    rig = new SignatureRig(folder, List.of("a", "b", "c"), 1, 1);
    rig.owners = List.of("a");
    rig.registry.randomDay(100, 100);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void aLargeBatchWaitsOnDiskForTheHeapThatTheOwnerNames() {
    rig.runExactly();
    for (int i = 0; i < 100; i++) {
      rig.registry.put("b", "long" + i, Registry.words(Registry.word("long", i) + "x", 12_000));
    }
    restartOwner(TINY_HEAP_MB);
    long run = rig.begin(false);
    int neededMb = awaitRefusal("a batch of signatures");
    long sent = rig.bytes("signatures");

    restartOwner(neededMb);

    assertThat(rig.awaitComplete(run).notes()).containsEntry("mode", "changes only");
    assertThat(rig.bytes("signatures")).isEqualTo(sent);
  }

  @Test
  void soDoManyDeaths() {
    for (int i = 0; i < 8000; i++) {
      rig.registry.put("b", "short" + i, Registry.words(Registry.word("short", i) + "x", 2));
    }
    rig.runExactly();
    for (int i = 0; i < 8000; i++) {
      rig.registry.delete("b", "short" + i);
    }
    restartOwner(TINY_HEAP_MB);
    long run = rig.begin(false);
    int neededMb = awaitRefusal("deleted records");
    long sent = rig.bytes("signatures");

    restartOwner(neededMb);

    rig.awaitComplete(run);
    assertThat(rig.bytes("signatures")).isEqualTo(sent);
  }

  @Test
  void aLargeClusterWaitsTooAndAnOwnerThatShrinksKeepsIt() {
    rig.runExactly();
    for (int i = 0; i < 1500; i++) {
      rig.registry.put(i < 20 ? "c" : "b", "copy" + i, Registry.words("deed", 8));
    }
    rig.awaitPublished(rig.begin(false));
    restartOwner(TINY_HEAP_MB);
    long sent = rig.bytes("signatures");
    long run = rig.begin(false);

    restartOwner(awaitRefusal("clusters"));

    assertThat(rig.awaitComplete(run).notes()).containsEntry("mode", "nothing changed");
    assertThat(rig.bytes("signatures")).isEqualTo(sent);
  }

  private void restartOwner(int heapMb) {
    rig.heap = new ResultHeap((long) heapMb << 20);
    rig.restart("a", _ -> {});
  }

  private int awaitRefusal(String what) {
    Pattern refusal = Pattern.compile("needs at least ([0-9]+) MB of heap for .*" + what);
    Matcher found = refusal.matcher("");
    rig.await(what, () -> found.reset(rig.runs.standing.awaited().getOrDefault("a", "")).find());
    return Integer.parseInt(found.group(1));
  }
}
