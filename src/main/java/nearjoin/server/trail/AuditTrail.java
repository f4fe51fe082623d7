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
import java.util.TreeSet;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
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

  /** The days that the copies may hold differently. At the start, that is all. */
  private final SortedSet<String> unequal = new TreeSet<>();

  private boolean listed;

  /** Takes entries one by one. */
  public interface Reader {
    void accept(TrailEntry entry) throws IOException;
  }

  /**
   * @param onGap is run when a copy has missed an entry
   */
  public AuditTrail(Path folder, Path mirror, Runnable onGap) {
    first = new TrailCopy(folder);
    second = new TrailCopy(mirror);
    this.onGap = onGap;
  }

  /** Returns once the entry is synced. Throws {@code DISK_FAILED} if neither disk takes it. */
  public synchronized void add(TrailEntry entry) {
    List<String> line = List.of(new String(Json.bytes(entry), UTF_8));
    List<Exception> failures = new ArrayList<>();
    for (TrailCopy copy : List.of(first, second)) {
      try {
        copy.append(dayOf(entry.at()), line);
      } catch (IOException | NearjoinException e) {
        failures.add(e);
      }
    }
    if (!failures.isEmpty() && unequal.add(dayOf(entry.at()))) {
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
      readBoth(day, first, lines, second, lines);
    }
    unanswered.keySet().removeAll(answeredEarly);
    for (TrailEntry entry : unanswered.values()) {
      reader.accept(entry);
    }
  }

  /** Gives each copy what only the other has. If it throws {@code DISK_FAILED}, call it again. */
  public void catchUp() {
    Exception failure = null;
    for (String day : unequalDays()) {
      try {
        equalise(day);
      } catch (IOException | NearjoinException e) {
        // One day that cannot be read must not keep the others on one disk.
        failure = e;
      }
    }
    if (failure != null) {
      throw cannotCatchUp(failure);
    }
  }

  private synchronized List<String> unequalDays() {
    try {
      if (!listed) {
        unequal.addAll(days());
        listed = true;
      }
      return List.copyOf(unequal);
    } catch (IOException e) {
      throw cannotCatchUp(e);
    }
  }

  private synchronized void equalise(String day) throws IOException {
    if (!first.equalsOn(day, second)) {
      copyMissing(day, first, second);
      copyMissing(day, second, first);
    }
    unequal.remove(day);
  }

  private static NearjoinException cannotCatchUp(Exception cause) {
    return new NearjoinException(
        ErrorCode.DISK_FAILED,
        "The two copies of the audit trail cannot be made equal: " + cause,
        cause);
  }

  private static void copyMissing(String day, TrailCopy from, TrailCopy to) throws IOException {
    List<String> missing = new ArrayList<>();
    readBoth(
        day,
        to,
        _ -> {},
        from,
        line -> {
          missing.add(line);
          if (missing.size() == LINES_IN_A_REPAIR) {
            to.append(day, missing);
            missing.clear();
          }
        });
    if (!missing.isEmpty()) {
      to.append(day, missing);
    }
  }

  /**
   * Reads all lines of one copy, and then those that only the other has. Equal lines are counted.
   */
  private static void readBoth(
      String day, TrailCopy one, TrailCopy.Lines all, TrailCopy other, TrailCopy.Lines rest)
      throws IOException {
    LongIntHashMap counts = new LongIntHashMap();
    one.read(
        day,
        line -> {
          counts.addTo(hash(line), 1);
          all.accept(line);
        });
    other.read(
        day,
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
