package nearjoin.join.signatures.owner;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.messages.Assignment;
import nearjoin.join.signatures.messages.BatchPage;
import nearjoin.join.signatures.messages.BatchRequest;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.runtime.SignatureContext;

/**
 * Fetches a first run's batches from offices that are still signing, whose links would otherwise
 * stand idle. No statement covers these pages yet, so they are held apart until {@link BatchIntake}
 * finds that the stated chain goes through them. Any failure only ends the head start.
 */
final class EarlyPages implements AutoCloseable {
  private final SignatureContext node;
  private final int cell;
  private final Inbox inbox;
  private final boolean afterFailure;
  private final Set<String> asked = new HashSet<>();
  private final Map<String, Fetch> fetches = new ConcurrentHashMap<>();
  private final long beganNanos = System.nanoTime();

  /** The start of one office's chain. */
  final class Fetch {
    private final List<Inbox.Held> pages = new ArrayList<>();
    private final String office;
    private final Thread thread = Thread.ofVirtual().unstarted(this::follow);
    private volatile boolean wantsMore = true;
    private long head;
    private boolean stopped;

    private Fetch(String office) {
      this.office = office;
    }

    /** The hash after its last page, or 0. It waits for the page that is on the link. */
    long finish() throws InterruptedException {
      wantsMore = false;
      thread.join();
      return head;
    }

    /** After {@link #finish}. */
    List<Inbox.Held> pages() {
      return pages;
    }

    /** Deletes its pages. */
    synchronized void drop() {
      stop();
      pages.forEach(Inbox.Held::drop);
    }

    private synchronized void stop() {
      stopped = true;
      thread.interrupt();
    }

    private void follow() {
      try {
        while (wantsMore) {
          byte[] request = new BatchRequest(cell, head, 0, OptionalLong.empty(), false).encode();
          byte[] answer = node.call(office, SignatureRoutes.EARLY_BATCHES, request);
          if (answer.length == 0 || !add(answer, () -> inbox.hold(office, head, answer))) {
            return;
          }
        }
      } catch (InterruptedException | NearjoinException _) {
        // The ordinary fetch tells what is wrong. An office of 0.5.0 merely lacks the route.
      }
    }

    private synchronized boolean add(byte[] answer, Supplier<Inbox.Held> file) {
      long next = BatchPage.decode(answer).headAfter(head);
      if (stopped || next == head) {
        return false;
      }
      pages.add(file.get());
      head = next;
      return true;
    }
  }

  /**
   * An office whose pages an earlier session has left is asked for no more of them.
   *
   * @param afterFailure then it keeps and fetches nothing, since the disk may be full
   */
  EarlyPages(SignatureContext node, int cell, Inbox inbox, boolean afterFailure) {
    this.node = node;
    this.cell = cell;
    this.inbox = inbox;
    this.afterFailure = afterFailure;
    for (Inbox.Held held : inbox.heldAtStart()) {
      if (afterFailure || held.page().filter(page -> resume(page, held)).isEmpty()) {
        held.drop();
      }
    }
    asked.addAll(fetches.keySet());
  }

  /**
   * Drops the pages that are of no more use, and asks each office once at most. For the cell's
   * thread.
   *
   * @param isNew whether the cell has nothing of an office
   */
  void follow(Assignment assignment, Predicate<String> isNew) {
    for (String office : fetches.keySet()) {
      if (!assignment.offices().containsKey(office) || !isNew.test(office)) {
        take(office).ifPresent(Fetch::drop);
      }
    }
    // Small offices have stated by then, and are spared the message.
    boolean late = System.nanoTime() - beganNanos > node.ticks(1).toNanos();
    if (late && !afterFailure && assignment.baseRun() == 0 && assignment.more()) {
      assignment.offices().entrySet().stream()
          .filter(it -> it.getValue().heads().isEmpty() && isNew.test(it.getKey()))
          .map(Map.Entry::getKey)
          .filter(asked::add)
          .forEach(this::start);
    }
  }

  /** The caller drops it, or gives it back. Any thread may call. */
  Optional<Fetch> take(String office) {
    return Optional.ofNullable(fetches.remove(office));
  }

  void giveBack(Fetch fetch) {
    fetches.put(fetch.office, fetch);
  }

  @Override
  public void close() {
    fetches.values().forEach(Fetch::stop);
  }

  private boolean resume(Inbox.Page page, Inbox.Held held) {
    Fetch fetch = fetches.computeIfAbsent(page.office(), Fetch::new);
    return page.from() == fetch.head && fetch.add(page.answer(), () -> held);
  }

  private void start(String office) {
    Fetch fetch = new Fetch(office);
    fetch.thread.start();
    fetches.put(office, fetch);
  }
}
