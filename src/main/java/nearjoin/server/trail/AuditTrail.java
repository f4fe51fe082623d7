package nearjoin.server.trail;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.LongIntHashMap;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.server.trail.TrailCopy.Prefix;
import org.jspecify.annotations.Nullable;

/**
 * A node's trail, on both its disks. An entry counts once either has it, and the trail is all that
 * they have together. What one lacks is copied from the other by {@link #catchUp}.
 */
public final class AuditTrail {
  private static final System.Logger LOG = System.getLogger(AuditTrail.class.getName());
  private static final int LINES_IN_A_REPAIR = 100;

  private final TrailCopy first;
  private final TrailCopy second;
  private final Runnable onGap;

  /** Guards the appends. It is fair, so that calls get their turn during a long repair. */
  private final Lock appending = new ReentrantLock(true);

  /**
   * The days that the copies may hold differently, each with the number of entries that one has
   * missed. At the start, that is all days.
   */
  private final ConcurrentMap<String, Long> unequal = new ConcurrentSkipListMap<>();

  private boolean listed;

  private record Day(Prefix first, Prefix second) {}

  /** Takes entries one by one. */
  public interface Reader {
    void accept(TrailEntry entry) throws IOException;
  }

  /**
   * @param onGap is run when a copy has missed an entry
   */
  public AuditTrail(Path folder, Path mirror, Runnable onGap) {
    this(new TrailCopy(folder), new TrailCopy(mirror), onGap);
  }

  AuditTrail(TrailCopy first, TrailCopy second, Runnable onGap) {
    this.first = first;
    this.second = second;
    this.onGap = onGap;
  }

  /** Returns once the entry is synced. Throws {@code DISK_FAILED} if neither disk takes it. */
  public void add(TrailEntry entry) {
    List<String> line = List.of(new String(Json.bytes(entry), UTF_8));
    List<Exception> failures = new ArrayList<>();
    appending.lock();
    try {
      for (TrailCopy copy : List.of(first, second)) {
        try {
          copy.append(dayOf(entry.at()), line);
        } catch (IOException | NearjoinException e) {
          failures.add(e);
        }
      }
    } finally {
      appending.unlock();
    }
    if (!failures.isEmpty() && unequal.merge(dayOf(entry.at()), 1L, Long::sum) == 1) {
      LOG.log(Level.WARNING, "A copy of the audit trail cannot be written: " + failures);
      onGap.run();
    }
    if (failures.size() == 2) {
      throw new NearjoinException(
          ErrorCode.DISK_FAILED,
          "Neither disk of this node takes an entry of the audit trail, so the call is refused: "
              + failures.getFirst().getMessage(),
          failures.getFirst());
    }
  }

  /**
   * Day by day. A change's answer stands in for the entry that announced it, and changes without an
   * answer come last.
   */
  public void readSince(Instant since, Reader reader) throws IOException {
    Map<String, TrailEntry> unanswered = new LinkedHashMap<>();
    Set<String> answeredEarly = new HashSet<>();
    TrailCopy.Lines lines =
        line -> {
          TrailEntry entry = parse(line);
          if (entry == null || entry.at().isBefore(since)) {
            return;
          } else if (entry.change() != null && entry.status() == null) {
            unanswered.put(entry.change(), entry);
          } else {
            // An announcement that only the second copy has is read after its answer.
            if (entry.change() != null && unanswered.remove(entry.change()) == null) {
              answeredEarly.add(entry.change());
            }
            reader.accept(entry);
          }
        };
    for (String day : days().tailSet(dayOf(since))) {
      readBoth(first.soFar(day), lines, second.soFar(day), lines);
    }
    unanswered.keySet().removeAll(answeredEarly);
    for (TrailEntry entry : unanswered.values()) {
      reader.accept(entry);
    }
  }

  /**
   * Gives each copy what only the other has, while entries are added. Call it from one thread, and
   * again if it throws {@code DISK_FAILED}.
   *
   * @return false if a copy has missed another entry meanwhile
   */
  public boolean catchUp() {
    listDaysOnce();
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
    return unequal.isEmpty();
  }

  private void listDaysOnce() {
    try {
      if (!listed) {
        days().forEach(day -> unequal.putIfAbsent(day, 0L));
        listed = true;
      }
    } catch (IOException e) {
      throw cannotCatchUp(e);
    }
  }

  private void equalise(String day) throws IOException {
    if (!first.equalsOn(day, second)) {
      Day both = soFar(day);
      copyMissing(both.first(), both.second());
      copyMissing(both.second(), both.first());
    }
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
    readBoth(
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

  /**
   * Reads all lines of one copy, and then those that only the other has. Equal lines are counted.
   */
  private static void readBoth(Prefix one, TrailCopy.Lines all, Prefix other, TrailCopy.Lines rest)
      throws IOException {
    LongIntHashMap counts = new LongIntHashMap();
    one.read(
        line -> {
          counts.addTo(hash(line), 1);
          all.accept(line);
        });
    other.read(
        line -> {
          if (counts.addTo(hash(line), -1) < 0) {
            rest.accept(line);
          }
        });
  }

  private SortedSet<String> days() throws IOException {
    SortedSet<String> days = new TreeSet<>(first.days());
    days.addAll(second.days());
    return days;
  }

  private static long hash(String line) {
    return Hashing.xxh3_64().hashCharsToLong(line);
  }

  private static String dayOf(Instant time) {
    return LocalDate.ofInstant(time, ZoneOffset.UTC).toString();
  }

  private static @Nullable TrailEntry parse(String line) {
    try {
      return Json.MAPPER.readValue(line, TrailEntry.class);
    } catch (JsonProcessingException e) {
      LOG.log(Level.WARNING, "The audit trail has a torn line, which is left out.");
      return null;
    }
  }
}
