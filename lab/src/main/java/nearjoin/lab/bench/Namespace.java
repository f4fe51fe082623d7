package nearjoin.lab.bench;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import nearjoin.common.error.NearjoinException;
import nearjoin.lab.local.Ports;

/**
 * A network namespace that holds the benchmark and its cluster, and nothing else. A process cannot
 * move its threads into one, so the benchmark starts itself again inside.
 */
public final class Namespace {
  /**
   * With one segment a packet, the kernel builds and counts every header that a wire would carry.
   */
  private static final Tool RAISE_LOOPBACK =
      Tool.of("ip", "link", "set", "lo", "up", "mtu", "1500", "gso_max_segs", "1");

  private Namespace() {}

  /**
   * Takes over this process's namespace if it is new, which shows in that not even loopback is up.
   * One that is in use is never changed.
   */
  public static Optional<Namespace> claim() throws InterruptedException {
    try {
      if (!Tool.of("ip", "-oneline", "link", "show", "up").run().isBlank()) {
        return Optional.empty();
      }
      RAISE_LOOPBACK.run();
      return Optional.of(new Namespace());
    } catch (IOException | NearjoinException noTools) {
      return Optional.empty();
    }
  }

  /** Why no namespace with packet counters can be made here, if none can. */
  public static Optional<String> obstacle() throws InterruptedException {
    try {
      unshare().with(RAISE_LOOPBACK.command()).run();
      unshare().with("nft", "add table inet probe").run();
      return Optional.empty();
    } catch (IOException | NearjoinException refused) {
      return Optional.of(String.valueOf(refused.getMessage()));
    }
  }

  /** Runs a command in a new namespace, and returns its exit code. */
  public static int run(List<String> command, OutputStream out, OutputStream err)
      throws IOException, InterruptedException {
    Process inside = new ProcessBuilder(unshare().with(command).command()).start();
    try (var _ = new ExitHook(() -> stop(inside))) {
      Thread errors = Thread.startVirtualThread(() -> copyErrors(inside, err));
      inside.getInputStream().transferTo(out);
      errors.join();
      return inside.waitFor();
    }
  }

  PacketFilter filterOn(Ports ports) throws IOException, InterruptedException {
    return new PacketFilter(ports);
  }

  /** nft lives in a folder that is not on an ordinary user's path. */
  private static Tool unshare() {
    boolean root = new UnixSystem().getUid() == 0;
    return Tool.of("unshare", "--net")
        .with(root ? List.of() : List.of("--map-root-user"))
        .with("env", "PATH=" + System.getenv("PATH") + ":/usr/sbin");
  }

  /** Waits, so that the process has stopped its nodes by the time that the prompt returns. */
  private static void stop(Process process) {
    process.toHandle().destroy();
    process.onExit().join();
  }

  private static void copyErrors(Process process, OutputStream err) {
    try {
      process.getErrorStream().transferTo(err);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
