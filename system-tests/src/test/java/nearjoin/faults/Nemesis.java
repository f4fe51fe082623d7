package nearjoin.faults;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * Inflicts faults, and undoes each after its time. Faults overlap freely, but a node suffers one at
 * a time, and a night harms only one copy of data that can't be recomputed: the promises don't
 * cover losing the second copy before the first is repaired.
 */
public final class Nemesis {
  private interface Undo {
    void run() throws InterruptedException;
  }

  private final Cluster cluster;
  private final Path oldCopies;
  private final Consumer<String> listener;
  private final long startNanos = System.nanoTime();
  private final List<String> diary = new ArrayList<>();
  private final Set<String> stricken = new HashSet<>();
  private final List<CompletableFuture<Void>> undoings = new ArrayList<>();
  private final Map<String, Integer> copiesTaken = new HashMap<>();
  private final Set<String> givenOldFiles = new HashSet<>();
  private CountDownLatch healing = new CountDownLatch(0);
  private boolean copyHarmedTonight;
  private boolean copyHarmedAlready;
  private boolean runMayFail;

  /** The listener hears each line of the diary as it is written. */
  public Nemesis(Cluster cluster, Path oldCopies, Consumer<String> listener) {
    this.cluster = cluster;
    this.oldCopies = oldCopies;
    this.listener = listener;
  }

  /** Copies every node's folders, to roll back to on a later night, and lets faults strike. */
  void beginNight(boolean runMayFail) {
    for (String office : cluster.offices()) {
      int copy = copiesTaken.getOrDefault(office, 0);
      for (Part part : List.of(Part.DATA_DISK, Part.MIRROR)) {
        Folders.replace(oldCopy(office, part, copy), folder(office, part));
      }
      synchronized (this) {
        copiesTaken.put(office, copy + 1);
      }
    }
    synchronized (this) {
      this.runMayFail = runMayFail;
      copyHarmedTonight = copyHarmedAlready;
      copyHarmedAlready = false;
      givenOldFiles.clear();
      healing = new CountDownLatch(1);
    }
  }

  /** For a voter that is away already, and so counts as that night's one harmed copy. */
  synchronized void harmNoCopyNextNight() {
    copyHarmedAlready = true;
  }

  /** Takes effect before it returns. It does nothing, and says so, if the victim is not free. */
  public synchronized boolean strike(
      Fault fault, String victim, Duration lasting, Random random, String occasion) {
    if (!isNight()
        || stricken.contains(victim)
        || !copiesTaken.containsKey(victim)
        || !fits(fault, victim)) {
      return false;
    }
    boolean toAll = fault == Fault.CRASH_ALL || fault == Fault.FULL_DISKS_AND_CRASH;
    List<String> victims = new ArrayList<>(toAll ? copiesTaken.keySet() : List.of(victim));
    victims.removeAll(stricken);
    note(fault + " " + victims + " for " + lasting.toMillis() + " ms " + occasion);
    if (fault == Fault.ROLL_BACK || fault == Fault.FOREIGN_WORK) {
      givenOldFiles.add(victim);
    }
    for (String office : victims) {
      stricken.add(office);
      undoLater(office, lasting, inflict(fault, office, random));
    }
    return true;
  }

  /** Ends a node and its disks for good, unless it is suffering another fault. */
  public boolean destroy(String victim) throws InterruptedException {
    if (!stop(victim)) {
      return false;
    }
    note(victim + " is destroyed");
    Folders.wipe(cluster.dataFolder(victim));
    Folders.wipe(cluster.mirrorFolder(victim));
    return true;
  }

  /** Kills a node until {@link #rebuild}, unless it is suffering another fault. */
  boolean stop(String victim) throws InterruptedException {
    synchronized (this) {
      if (!stricken.add(victim)) {
        return false;
      }
      cluster.crash(victim);
    }
    cluster.awaitExit(victim);
    return true;
  }

  /** Starts a stopped or destroyed node, on whatever its disks now hold. */
  void rebuild(String victim) throws InterruptedException {
    cluster.start(victim);
    release(victim, false);
  }

  public synchronized boolean isNight() {
    return healing.getCount() > 0;
  }

  /** Since this night began. */
  synchronized boolean gaveOldFilesTo(String office) {
    return givenOldFiles.contains(office);
  }

  /** Ends all faults now, and allows no more tonight. */
  void heal() {
    List<CompletableFuture<Void>> pending;
    synchronized (this) {
      healing.countDown();
      pending = List.copyOf(undoings);
      undoings.clear();
    }
    pending.forEach(CompletableFuture::join);
  }

  public synchronized void note(String event) {
    diary.add("%7d ms  %s".formatted((System.nanoTime() - startNanos) / 1_000_000, event));
    listener.accept(diary.getLast());
  }

  public synchronized String diary() {
    return String.join("\n", diary);
  }

  private boolean fits(Fault fault, String victim) {
    return switch (fault) {
      case WRONG_CLOCK -> runMayFail;
      case FOREIGN_LOG -> !copyHarmedTonight && cluster.service().voters().contains(victim);
      default -> true;
    };
  }

  private Undo inflict(Fault fault, String victim, Random random) {
    return switch (fault) {
      case CRASH, CRASH_ALL -> crash(victim, () -> {});
      case WIPE, ROLL_BACK, DAMAGE -> harm(fault, victim, random);
      case FOREIGN_LOG -> {
        copyHarmedTonight = true;
        moveLogAwayIfAsked(victim);
        yield crash(
            victim, () -> Folders.replace(folder(victim, Part.RUN_LOG), cluster.foreignRunLog()));
      }
      case FULL_DISK -> {
        cluster.setDiskFull(victim, true);
        yield () -> cluster.setDiskFull(victim, false);
      }
      case FULL_DISKS_AND_CRASH -> {
        cluster.setDiskFull(victim, true);
        yield () -> crash(victim, () -> {}).run();
      }
      case NO_DESCRIPTORS -> {
        cluster.setOutOfDescriptors(victim, true);
        yield () -> cluster.setOutOfDescriptors(victim, false);
      }
      case WRONG_CLOCK -> {
        cluster.setClockError(victim, Duration.ofDays(random.nextBoolean() ? 365 : -365));
        yield () -> cluster.setClockError(victim, Duration.ZERO);
      }
      case FOREIGN_WORK -> {
        String other = List.copyOf(copiesTaken.keySet()).get(random.nextInt(copiesTaken.size()));
        Path foreign = oldCopy(other, Part.WORK, copiesTaken.get(other) - 1);
        yield crash(victim, () -> Folders.replace(folder(victim, Part.WORK), foreign));
      }
      case BIT_ROT -> {
        note(BitRot.strike(folder(victim, Part.WORK), random));
        yield () -> {};
      }
      case CLONE -> {
        Path folder = oldCopies.resolve("clone-of-" + victim);
        Folders.replace(folder, oldCopies.resolve(victim + "-" + (copiesTaken.get(victim) - 1)));
        yield cluster.startClone(victim, folder)::run;
      }
      case PAUSE -> {
        cluster.pause(victim);
        yield () -> cluster.resume(victim);
      }
      case ISOLATE -> cut((from, to) -> from.equals(victim) || to.equals(victim));
      case DEAFEN -> cut((_, to) -> to.equals(victim));
      case MUTE -> cut((from, _) -> from.equals(victim));
      case SPLIT -> {
        List<String> side =
            cluster.offices().stream()
                .filter(o -> o.equals(victim) || random.nextBoolean())
                .toList();
        yield cut((from, to) -> side.contains(from) != side.contains(to));
      }
    };
  }

  /**
   * Before the founding, one log beside empty voters looks like the last of a lost cluster. The
   * voters must not adopt it, and say which folder to move. This is the operator who does that.
   */
  private void moveLogAwayIfAsked(String voter) {
    CountDownLatch tonight = healing;
    Thread.startVirtualThread(
        () -> {
          try {
            while (!tonight.await(100, TimeUnit.MILLISECONDS) && !movesLogAway(voter)) {
              // Looks again.
            }
          } catch (InterruptedException _) {
            // Nothing waits for this thread.
          }
        });
  }

  private boolean movesLogAway(String voter) throws InterruptedException {
    boolean founded = cluster.isFounded();
    boolean asked =
        cluster.problemOf(voter).orElse("").contains("If so, stop " + voter + " and move its");
    synchronized (this) {
      if (asked && founded) {
        undoings.add(
            CompletableFuture.failedFuture(
                new AssertionError(
                    "A founded cluster asks to have the log of " + voter + " moved.")));
        return true;
      } else if (!asked || !isNight() || !stricken.add(voter)) {
        return false;
      }
      note("the operator moves the run log of " + voter + " away");
      undoLater(
          voter, Duration.ZERO, crash(voter, () -> Folders.wipe(folder(voter, Part.RUN_LOG))));
      return true;
    }
  }

  private Undo crash(String victim, Runnable whileDown) {
    cluster.crash(victim);
    return () -> {
      cluster.awaitExit(victim);
      whileDown.run();
      cluster.start(victim);
    };
  }

  private Undo harm(Fault fault, String victim, Random random) {
    Part part = choosePart(victim, random);
    Path folder = folder(victim, part);
    int copy = random.nextInt(copiesTaken.get(victim));
    return crash(
        victim,
        () -> {
          String what = fault + " " + part + " of " + victim;
          switch (fault) {
            case WIPE -> Folders.wipe(folder);
            case DAMAGE -> what += ": " + Folders.damage(folder, random);
            default -> Folders.replace(folder, oldCopy(victim, part, copy));
          }
          note(what);
        });
  }

  private Part choosePart(String victim, Random random) {
    if (copyHarmedTonight || random.nextInt(3) == 0) {
      return Part.WORK;
    }
    copyHarmedTonight = true;
    List<Part> parts = new ArrayList<>(List.of(Part.STORE, Part.MIRROR, Part.DATA_DISK));
    if (cluster.service().voters().contains(victim)) {
      parts.addAll(List.of(Part.RUN_LOG, Part.RESULTS));
    }
    return parts.get(random.nextInt(parts.size()));
  }

  private Path oldCopy(String office, Part part, int copy) {
    Path root = oldCopies.resolve(office + "-" + copy);
    return part.in(root.resolve("data"), root.resolve("mirror"));
  }

  private Path folder(String office, Part part) {
    return part.in(cluster.dataFolder(office), cluster.mirrorFolder(office));
  }

  private Undo cut(BiPredicate<String, String> isCut) {
    List<List<String>> links = new ArrayList<>();
    for (String from : cluster.offices()) {
      for (String to : cluster.offices()) {
        if (!from.equals(to) && isCut.test(from, to)) {
          cluster.cut(from, to);
          links.add(List.of(from, to));
        }
      }
    }
    return () -> links.forEach(link -> cluster.mend(link.getFirst(), link.getLast()));
  }

  private void undoLater(String victim, Duration lasting, Undo undo) {
    CountDownLatch tonight = healing;
    CompletableFuture<Void> undone = new CompletableFuture<>();
    undoings.add(undone);
    Thread.startVirtualThread(
        () -> {
          try {
            boolean early = tonight.await(lasting.toNanos(), TimeUnit.NANOSECONDS);
            undo.run();
            release(victim, early);
            undone.complete(null);
          } catch (InterruptedException | RuntimeException | AssertionError e) {
            note(victim + " did not come back: " + e);
            undone.completeExceptionally(e);
          }
        });
  }

  private synchronized void release(String victim, boolean early) {
    stricken.remove(victim);
    note(victim + " is back" + (early ? " for the morning" : ""));
  }
}
