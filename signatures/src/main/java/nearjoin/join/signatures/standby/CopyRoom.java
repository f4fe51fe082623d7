package nearjoin.join.signatures.standby;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.join.signatures.runtime.Nonce;
import nearjoin.join.signatures.runtime.SignatureContext;

/**
 * Keeps a node's copies, under all rules, from filling a disk that its own work needs. The shares
 * are of the disk that cells could have: what is free, and what they hold.
 */
public final class CopyRoom implements AutoCloseable {
  /** A copy grows only while one part in so many stays free. */
  private static final int FREE_TO_GROW = 6;

  /** With less than one in so many free, copies are deleted, the largest first. */
  private static final int FREE_TO_STAY = 10;

  final Set<Copy> copies = ConcurrentHashMap.newKeySet();
  final Set<Commits> heads = ConcurrentHashMap.newKeySet();

  private final SignatureContext node;
  private volatile long promotionMark = Nonce.next();
  private final Thread watcher = Thread.ofVirtual().unstarted(this::watch);

  public CopyRoom(SignatureContext node) {
    this.node = node;
  }

  /** See {@link nearjoin.join.Join#promotionMark}. */
  public long promotionMark() {
    return promotionMark;
  }

  void notePromotion() {
    promotionMark = Nonce.next();
  }

  synchronized void add(Copy copy) {
    copies.add(copy);
    if (watcher.getState() == Thread.State.NEW) {
      watcher.start();
    }
  }

  /** How much more copies may take. */
  long bytes() {
    return Math.max(0, freeBeyond(FREE_TO_GROW));
  }

  @Override
  public void close() {
    watcher.interrupt();
  }

  private void watch() {
    try {
      while (true) {
        Thread.sleep(node.ticks(1));
        if (freeBeyond(FREE_TO_STAY) < 0) {
          copies.stream()
              .filter(it -> it.diskBytes() > 0)
              .max(Comparator.comparingLong(Copy::diskBytes))
              .ifPresent(Copy::giveUp);
        }
      }
    } catch (InterruptedException stopped) {
      // The node is closing.
    }
  }

  private long freeBeyond(int parts) {
    long held =
        copies.stream().mapToLong(Copy::diskBytes).sum()
            + heads.stream().mapToLong(Commits::diskBytes).sum();
    try {
      long free = node.disk().freeBytes(Files.createDirectories(node.folder()));
      return free - free / parts - held / parts;
    } catch (IOException unknown) {
      return 0;
    }
  }
}
