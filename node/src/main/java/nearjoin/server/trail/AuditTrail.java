package nearjoin.server.trail;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.server.trail.TrailCopy.Prefix;

/**
 * A node's trail, on both its disks. An entry counts once either has it, and the trail is all that
 * they have together. What one lacks is copied from the other by {@link #catchUp}. If entries may
 * have gone with a lost disk, the trail gets a lasting entry that says so.
 */
public final class AuditTrail {
  private static final System.Logger LOG = System.getLogger(AuditTrail.class.getName());
  private static final int LINES_IN_A_REPAIR = 100;
  private static final Duration WAIT_FOR_VOTERS = Duration.ofSeconds(3);

  private final TrailCopy first;
  private final TrailCopy second;
  private final Runnable onGap;
  private volatile Runnable onCall = () -> {};
  private final CountDownLatch compared = new CountDownLatch(1);

  /** Guards the appends. It is fair, so that calls get their turn during a long repair. */
  private final Lock appending = new ReentrantLock(true);

  /**
   * The days that the copies may hold differently, each with the number of its failures. At the
   * start, that is all days.
   */
  private final ConcurrentMap<String, Long> unequal = new ConcurrentSkipListMap<>();

  /** Guarded by {@link #appending}, as is the next. */
  private final LossWatch losses;

  /** Whether the loss that the copies now show is in the trail. */
  private boolean lossIsStated;

  /** Whether {@link #unequal} has had every day since a copy was last found replaced. */
  private volatile boolean listed;

  private record Day(Prefix first, Prefix second) {}

  /** Takes entries one by one. */
  public interface Reader {
    void accept(TrailEntry entry) throws IOException;
  }

  /**
   * @param onGap is run when a copy has missed an entry, or cannot be read
   */
  public AuditTrail(Path folder, Path mirror, Runnable onGap) {
    this(new TrailCopy(folder), new TrailCopy(mirror), onGap);
  }

  AuditTrail(TrailCopy first, TrailCopy second, Runnable onGap) {
    this.first = first;
    this.second = second;
    this.onGap = onGap;
    losses = new LossWatch(first, second);
  }

  /** Has the action run after each call's entry. */
  public void onCall(Runnable action) {
    onCall = action;
  }

  /** Returns once the entry is synced. Throws {@code DISK_FAILED} if neither disk takes it. */
  public void add(TrailEntry entry) {
    List<String> line = List.of(new String(Json.bytes(entry), UTF_8));
    List<Exception> failures = new ArrayList<>();
    List<TrailCopy> failed = new ArrayList<>();
    boolean isNewGap = false;
    appending.lock();
    try {
      for (TrailCopy copy : List.of(first, second)) {
        try {
          copy.append(dayOf(entry.at()), line);
        } catch (IOException | NearjoinException e) {
          failures.add(e);
          failed.add(copy);
        }
      }
      if (failed.size() == 1) {
        failed.getFirst().noteMissed(dayOf(entry.at()));
      }
      if (!failed.isEmpty()) {
        isNewGap = noteGap(dayOf(entry.at()));
      } else if (losses.isCheckpointDue()) {
        // A copy that was replaced while this process ran shows only in its files.
        noteGap(dayOf(entry.at()));
      }
    } finally {
      appending.unlock();
    }
    if (isNewGap) {
      LOG.log(Level.WARNING, "A copy of the audit trail cannot be written: " + failures);
    }
    if (failures.size() == 2) {
      throw new NearjoinException(
          ErrorCode.DISK_FAILED,
          "Neither disk of this node takes an entry of the audit trail, so the call is refused: "
              + failures.getFirst().getMessage(),
          failures.getFirst());
    } else if (entry.missingSince() == null) {
      onCall.run();
    }
  }

  /** Any gap that the voters can show is stated by now. */
  public void noteCompared() {
    compared.countDown();
  }

  /** Briefly, so that a trail which has just gone back is read with its gap. */
  public boolean awaitComparison() throws InterruptedException {
    return compared.await(WAIT_FOR_VOTERS.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** For disks that have gone back together, which the copies cannot show, to an unknown time. */
  public void stateRollback() {
    add(TrailEntry.gap(Instant.EPOCH));
  }

  /**
   * Day by day. A change's answer stands in for the entry that announced it, and changes without an
   * answer come last. Throws {@code DISK_FAILED} at the end if neither copy gave a day whole.
   */
  public void readSince(Instant since, Reader reader) throws IOException {
    Optional<Instant> hidden;
    appending.lock();
    try {
      stateLoss();
      hidden = Optional.empty();
    } catch (IOException | NearjoinException _) {
      hidden = losses.hiddenSince();
    } finally {
      appending.unlock();
    }
    new TrailReading(since, reader, this::noteGap).read(first, second);
    if (hidden.isPresent()) {
      throw new NearjoinException(
          ErrorCode.DISK_FAILED,
          "Neither disk of this node can give the whole audit trail since %s: one cannot be read, and the other may have missed entries."
              .formatted(hidden.get()));
    }
  }

  /**
   * Gives each copy what only the other has, while entries are added. Call it from one thread, and
   * again if it throws {@code DISK_FAILED}.
   *
   * @return false if a copy has missed another entry meanwhile
   */
  public boolean catchUp() {
    appending.lock();
    try {
      stateLoss();
    } catch (IOException | NearjoinException e) {
      throw cannotCatchUp(e);
    } finally {
      appending.unlock();
    }
    listDays();
    Exception failure = null;
    for (Map.Entry<String, Long> gap : new TreeMap<>(unequal).entrySet()) {
      try {
        equalise(gap.getKey());
        unequal.remove(gap.getKey(), gap.getValue());
      } catch (IOException | NearjoinException e) {
        // One day that cannot be read must not keep the others on one disk.
        failure = e;
      }
    }
    if (failure != null) {
      throw cannotCatchUp(failure);
    }
    return checkpointIfEqual();
  }

  private void stateLoss() throws IOException {
    if (losses.showsReplacement()) {
      listed = false;
      Optional<Instant> since = losses.lostSince();
      if (since.isPresent() && !lossIsStated) {
        add(TrailEntry.gap(since.get()));
        lossIsStated = true;
      }
    }
  }

  private boolean checkpointIfEqual() {
    appending.lock();
    try {
      if (!unequal.isEmpty() || !listed) {
        return false;
      }
      losses.noteEqual();
      lossIsStated = false;
      return true;
    } catch (IOException | NearjoinException e) {
      throw cannotCatchUp(e);
    } finally {
      appending.unlock();
    }
  }

  /** Returns whether it is the day's first since its last repair. */
  private boolean noteGap(String day) {
    boolean isNew = unequal.merge(day, 1L, Long::sum) == 1;
    if (isNew) {
      onGap.run();
    }
    return isNew;
  }

  private void listDays() {
    try {
      if (!listed) {
        for (TrailCopy copy : List.of(first, second)) {
          copy.days().forEach(day -> unequal.putIfAbsent(day, 0L));
        }
        listed = true;
      }
    } catch (IOException e) {
      throw cannotCatchUp(e);
    }
  }

  private void equalise(String day) throws IOException {
    long missedByFirst = first.missedOn(day);
    long missedBySecond = second.missedOn(day);
    if (!first.equalsOn(day, second)) {
      Day both = soFar(day);
      copyMissing(both.first(), both.second());
      copyMissing(both.second(), both.first());
    }
    first.noteRepaired(day, missedByFirst);
    second.noteRepaired(day, missedBySecond);
  }

  /** Between two entries, so that none seems to be missing only because it is on its way. */
  private Day soFar(String day) throws IOException {
    appending.lock();
    try {
      return new Day(first.soFar(day), second.soFar(day));
    } finally {
      appending.unlock();
    }
  }

  private static NearjoinException cannotCatchUp(Exception cause) {
    return new NearjoinException(
        ErrorCode.DISK_FAILED,
        "The two copies of the audit trail cannot be made equal: " + cause,
        cause);
  }

  private void copyMissing(Prefix from, Prefix to) throws IOException {
    List<String> missing = new ArrayList<>();
    LineSource.readBoth(
        to,
        _ -> {},
        from,
        line -> {
          missing.add(line);
          if (missing.size() == LINES_IN_A_REPAIR) {
            append(to, missing);
            missing.clear();
          }
        });
    if (!missing.isEmpty()) {
      append(to, missing);
    }
  }

  private void append(Prefix to, List<String> lines) throws IOException {
    appending.lock();
    try {
      to.copy().append(to.day(), lines);
    } finally {
      appending.unlock();
    }
  }

  static String dayOf(Instant time) {
    return LocalDate.ofInstant(time, ZoneOffset.UTC).toString();
  }
}
