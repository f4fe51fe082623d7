package nearjoin.join.signatures;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.messages.BatchRequest;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.net.transport.ForwardingTransport;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import nearjoin.simulation.InMemoryIfRoomy;
import nearjoin.simulation.QuietLogs;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Owner a fetches a page from office b, whose preparation is held before its commit. Every run is
 * held to brute force.
 */
class EarlyPagesTest {
  @TempDir(factory = InMemoryIfRoomy.class)
  Path folder;

  @RegisterExtension final QuietLogs logs = new QuietLogs(true);

  private final CompletableFuture<Boolean> commits = new CompletableFuture<>();
  private final AtomicInteger earlyCalls = new AtomicInteger();
  private final List<Long> askedFrom = new CopyOnWriteArrayList<>();
  private final AtomicBoolean ownersDiskIsFull = new AtomicBoolean();
  private SignatureRig rig;
  private long run;

  @BeforeEach
  void holdOnePage() {
    rig = new SignatureRig(folder, List.of("a", "b", "c"), 1, 1);
    rig.owners = List.of("a");
    rig.disks.put("a", ownersDisk());
    rig.disks.put("b", holdingTheFirstCommit());
    rig.transports = this::allowingOneEarlyPage;
    rig.bePatient();
    rig.registry.randomDay(600, 600);
    run = rig.begin(true);
    rig.await("a page is held", () -> earlyCalls.get() > 1);
    assertThat(heldPages()).hasSize(1);
  }

  @AfterEach
  void stop() {
    commits.complete(true);
    rig.close();
  }

  @Test
  void whatCameEarlyIsNotSentAgain() {
    commits.complete(true);

    rig.awaitComplete(run);
    assertThat(askedFrom).isEmpty();
    assertThat(heldPages()).isEmpty();
  }

  @Test
  void itOutlivesTheOwnersRestart() {
    rig.restart("a", _ -> {});
    commits.complete(true);

    rig.awaitComplete(run);
    assertThat(askedFrom).isEmpty();
    assertThat(heldPages()).isEmpty();
  }

  @Test
  void anOwnerWithAFullDiskGivesItUp() {
    ownersDiskIsFull.set(true);
    rig.registry.randomDay(200, 600);
    long next = rig.begin(true);
    rig.await("no page is held", () -> heldPages().isEmpty());
    ownersDiskIsFull.set(false);
    commits.complete(true);

    rig.awaitComplete(next);
    assertThat(askedFrom).startsWith(0L);
  }

  @Test
  void aChainThatHasGrownIsFollowedFromThere() {
    rig.registry.randomDay(200, 600);
    long next = rig.begin(true);
    commits.complete(true);

    rig.awaitComplete(next);
    assertThat(askedFrom).isNotEmpty().doesNotContain(0L);
  }

  @Test
  void thePagesOfAFailedPreparationAreVoid() {
    commits.complete(false);

    rig.awaitComplete(run);
    assertThat(askedFrom).hasSize(1);
    assertThat(rig.runs.published.getLast().notes())
        .containsEntry("signatures", rig.runExactly().notes().get("largest_cell"));
    assertThat(heldPages()).isEmpty();
  }

  @Test
  void aDamagedPageIsFetchedAgain() throws IOException {
    Files.write(heldPages().getFirst(), new byte[100]);
    commits.complete(true);

    rig.awaitComplete(run);
    assertThat(askedFrom).containsExactly(0L);
  }

  @Test
  void anErasureLeavesNoPageHeld() throws Exception {
    rig.forget("a", "b");

    assertThat(heldPages()).isEmpty();
  }

  private List<Path> heldPages() {
    return Stream.of(rig.work("a").toFile().listFiles((_, name) -> name.startsWith("cell-")))
        .flatMap(cell -> Stream.ofNullable(cell.toPath().resolve("inbox").toFile().listFiles()))
        .flatMap(Stream::of)
        .filter(file -> file.getName().startsWith("held-"))
        .map(file -> file.toPath())
        .toList();
  }

  private Disk ownersDisk() {
    return new Disk() {
      @Override
      public FileChannel open(Path file, OpenOption... options) throws IOException {
        if (ownersDiskIsFull.get() && file.getParent().endsWith("inbox")) {
          throw new IOException("No space left on device");
        }
        return Disk.REAL.open(file, options);
      }
    };
  }

  private Disk holdingTheFirstCommit() {
    AtomicBoolean first = new AtomicBoolean(true);
    return new Disk() {
      @Override
      public void rename(Path from, Path to) throws IOException {
        if (to.endsWith("office/manifest") && first.getAndSet(false) && !commits.join()) {
          throw new IOException("The disk has failed once.");
        }
        Disk.super.rename(from, to);
      }
    };
  }

  private Transport allowingOneEarlyPage(Transport real) {
    return new ForwardingTransport() {
      @Override
      public Transport inner() {
        return real;
      }

      @Override
      public byte[] call(String peer, Route route, byte[] request, Duration patience)
          throws InterruptedException {
        if (peer.equals("b") && route.equals(SignatureRoutes.BATCHES)) {
          askedFrom.add(BatchRequest.decode(request).from());
        } else if (peer.equals("b")
            && route.equals(SignatureRoutes.EARLY_BATCHES)
            && earlyCalls.incrementAndGet() > 1) {
          throw new NearjoinException(ErrorCode.NOT_READY, "One page is enough.");
        }
        return real.call(peer, route, request, patience);
      }
    };
  }
}
