package nearjoin.server.trail;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.time.Instant;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.server.trail.TrailCopy.Prefix;
import org.jspecify.annotations.Nullable;

/** One pass over both copies of a trail. See {@link AuditTrail#readSince}. */
final class TrailReading {
  private static final System.Logger LOG = System.getLogger(TrailReading.class.getName());

  private final Instant since;
  private final AuditTrail.Reader reader;
  private final Consumer<String> onUnreadableDay;
  private final Map<String, TrailEntry> unanswered = new LinkedHashMap<>();
  private final Set<String> answeredEarly = new HashSet<>();
  private final SortedSet<String> incompleteDays = new TreeSet<>();

  TrailReading(Instant since, AuditTrail.Reader reader, Consumer<String> onUnreadableDay) {
    this.since = since;
    this.reader = reader;
    this.onUnreadableDay = onUnreadableDay;
  }

  void read(TrailCopy first, TrailCopy second) throws IOException {
    try {
      for (String day : daysOf(first, second).tailSet(AuditTrail.dayOf(since))) {
        readDay(day, first, second);
      }
    } catch (UncheckedIOException readersOwn) {
      throw readersOwn.getCause();
    }
    unanswered.keySet().removeAll(answeredEarly);
    for (TrailEntry entry : unanswered.values()) {
      reader.accept(entry);
    }
    if (!incompleteDays.isEmpty()) {
      throw new NearjoinException(
          ErrorCode.DISK_FAILED,
          "Neither disk of this node can read the whole audit trail of "
              + String.join(", ", incompleteDays)
              + ".");
    }
  }

  /** A folder that cannot be listed counts as a lost disk, unless both fail. */
  private static SortedSet<String> daysOf(TrailCopy first, TrailCopy second) {
    SortedSet<String> days = new TreeSet<>();
    int failures = 0;
    for (TrailCopy copy : List.of(first, second)) {
      days.addAll(copy.daysMissed());
      try {
        days.addAll(copy.days());
      } catch (IOException | UncheckedIOException e) {
        LOG.log(Level.WARNING, "A copy of the audit trail cannot be listed: " + e);
        if (++failures == 2) {
          throw new NearjoinException(
              ErrorCode.DISK_FAILED, "Neither disk of this node can list the audit trail: " + e, e);
        }
      }
    }
    return days;
  }

  private void readDay(String day, TrailCopy first, TrailCopy second) throws IOException {
    Set<Prefix> failed = new HashSet<>();
    Prefix one = measure(first, day, failed);
    Prefix other = measure(second, day, failed);
    LineSource.readBoth(
        asFarAsReadable(one, failed), this::take, asFarAsReadable(other, failed), this::take);
    if (!failed.isEmpty()) {
      onUnreadableDay.accept(day);
    }
    if (failed.size() == 2 || leavesAGap(one, other, failed) || leavesAGap(other, one, failed)) {
      incompleteDays.add(day);
    }
  }

  /** The other stands in for a copy that is unreadable or gone, unless it is known to lack some. */
  private static boolean leavesAGap(Prefix copy, Prefix other, Set<Prefix> failed) {
    boolean otherHasGaps = other.copy().missedOn(other.day()) > 0;
    return failed.contains(copy)
        ? otherHasGaps || other.bytes() == 0 || other.bytes() < copy.bytes()
        : otherHasGaps && copy.bytes() == 0;
  }

  private static Prefix measure(TrailCopy copy, String day, Set<Prefix> failed) {
    try {
      return copy.soFar(day);
    } catch (IOException e) {
      LOG.log(Level.WARNING, "A copy of the audit trail cannot be measured: " + e);
      Prefix nothing = new Prefix(copy, day, 0);
      failed.add(nothing);
      return nothing;
    }
  }

  private static LineSource asFarAsReadable(Prefix copy, Set<Prefix> failed) {
    return lines -> {
      try {
        copy.read(lines);
      } catch (IOException e) {
        LOG.log(Level.WARNING, "A copy of the audit trail cannot be read: " + e);
        failed.add(copy);
      }
    };
  }

  /** The reader's failures are unchecked here, which tells them from a disk's. */
  private void take(String line) {
    TrailEntry entry = parse(line);
    if (entry == null || entry.at().isBefore(since)) {
      return;
    } else if (entry.change() != null && entry.status() == null) {
      unanswered.put(entry.change(), entry);
      return;
    }
    // An announcement that only the second copy has is read after its answer.
    if (entry.change() != null && unanswered.remove(entry.change()) == null) {
      answeredEarly.add(entry.change());
    }
    try {
      reader.accept(entry);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
