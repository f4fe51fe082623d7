package nearjoin.cluster.history;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import nearjoin.common.codec.Hashes;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/** What the run log knows of its own marks and their witnesses. Part of its state. */
public final class LogHistory {

  /** Of the marks that are held, so many keep their hashes. */
  private static final int RECENT_MARKS = 16;

  private static final int REMEMBERED_EPOCHS = 1000;

  @JsonProperty("era")
  private long era;

  /** Oldest first. It has every mark from the one that is held. */
  @JsonProperty("recent")
  private final List<LogMark> recent = new ArrayList<>();

  /** By epoch, the count of its last change. */
  @JsonProperty("ends")
  private final NavigableMap<Long, Long> ends = new TreeMap<>();

  /** The count of the last change that a quorum is known to hold. */
  @JsonProperty("held")
  private long held;

  @JsonProperty("panel")
  private @Nullable List<String> panel;

  @JsonProperty("handover")
  private @Nullable Handover handover;

  /** Those who became or ceased to be possible witnesses since the last change that was held. */
  @JsonProperty("moved")
  private final SortedSet<String> moved = new TreeSet<>();

  /** The epoch that began at a start which the witnesses have yet to confirm. */
  @JsonProperty("doubt")
  private @Nullable Long doubt;

  /** Of the marks that members hold and this log lacks, the one of the highest era. */
  @JsonProperty("lost")
  private @Nullable LogMark lost;

  /** The first of the eras that an operator has ended while no loss was known. */
  @JsonProperty("unprovenEra")
  private @Nullable Long unprovenEra;

  /** When an operator last accepted what is known to be a loss. */
  @JsonProperty("lossAcceptedAtMillis")
  private @Nullable Long lossAcceptedAtMillis;

  /**
   * A change of the panel that is not held yet.
   *
   * @param former null if the log had named none
   */
  private record Handover(
      @JsonProperty("former") @Nullable List<String> former, @JsonProperty("count") long count) {}

  public LogMark last() {
    return recent.isEmpty() ? LogMark.NONE : recent.getLast();
  }

  public long held() {
    return held;
  }

  public Optional<LogMark> lastHeld() {
    return recent.stream().filter(it -> it.count() == held).findFirst();
  }

  /** The count that must be held before a read. A new panel changes nothing that a reader sees. */
  public long visible() {
    return handover != null && handover.count() == last().count()
        ? last().count() - 1
        : last().count();
  }

  /** The marks from the one that is held to the last, each of which follows from those before. */
  public List<LogMark> chain() {
    return recent.stream().filter(it -> it.count() >= held).toList();
  }

  public Optional<List<String>> panel() {
    return Optional.ofNullable(panel);
  }

  public OptionalLong doubt() {
    return doubt == null ? OptionalLong.empty() : OptionalLong.of(doubt);
  }

  public boolean hasLostChanges() {
    return lost != null;
  }

  public Optional<Long> lossAcceptedAtMillis() {
    return Optional.ofNullable(lossAcceptedAtMillis);
  }

  /** Given all who could be on a panel now. */
  public Quorum quorum(Collection<String> candidates) {
    Set<String> all = new TreeSet<>(candidates);
    all.addAll(moved);
    Set<String> steady = new TreeSet<>(candidates);
    steady.removeAll(moved);
    List<Quorum.Group> panels =
        Stream.concat(
                panel().stream(), Optional.ofNullable(handover).map(Handover::former).stream())
            .map(Quorum.Group::of)
            .toList();
    boolean hadNone = handover != null && handover.former() == null;
    return new Quorum(hadNone ? List.of() : panels, panels, new Quorum.Group(all, steady));
  }

  /** Present while the log takes no change and answers no client. */
  public Optional<String> whyStopped() {
    if (lost != null) {
      return Optional.of(
          "The run log has gone back: it lacks changes that were saved, such as runs, verdicts or settings. Put the voters' newest disks back, or trust this voter to go on without those changes.");
    }
    return Optional.ofNullable(doubt)
        .map(
            _ ->
                "Most voters have restarted, and too few of the run log's witnesses have confirmed that it is whole. Start the absent offices, or trust this voter.");
  }

  public void requireGoing() {
    Optional<String> why = whyStopped();
    if (why.isPresent()) {
      throw new NearjoinException(ErrorCode.NOT_READY, why.get());
    }
  }

  /** Whether the mark shows a loss that no operator has given up. */
  public boolean lacks(LogMark mark) {
    return mark.era() > era || (mark.era() == era && !hasHad(mark));
  }

  /** Whether {@link #noteLost} would change anything. */
  public boolean isNews(LogMark mark) {
    return lacks(mark)
        ? lost == null || lost.era() < mark.era()
        : unprovenEra != null && mark.era() >= unprovenEra && !hasHad(mark);
  }

  private boolean hasHad(LogMark mark) {
    Long end = ends.get(mark.epoch());
    if (end == null) {
      return mark.count() == 0
          || (ends.size() >= REMEMBERED_EPOCHS && mark.epoch() < ends.firstKey());
    }
    return mark.count() <= end
        && recent.stream().noneMatch(it -> it.count() == mark.count() && !it.equals(mark));
  }

  /**
   * Counts a change.
   *
   * @param movers those whom it made or unmade as possible witnesses
   */
  public void noteChange(long epoch, long entryHash, Collection<String> movers) {
    LogMark before = last();
    recent.add(
        new LogMark(era, epoch, before.count() + 1, Hashes.mix(before.hash() * 31 + entryHash)));
    ends.put(epoch, before.count() + 1);
    if (ends.size() > REMEMBERED_EPOCHS) {
      ends.pollFirstEntry();
    }
    // A restore may bring more members than there were, and begins an era.
    if (before.era() == era) {
      moved.addAll(movers);
    }
  }

  /** A log in doubt keeps all that tells its unheld changes from those of a lost history. */
  public void noteHeld(LogMark mark) {
    requireGoing();
    if (mark.count() <= held || !recent.contains(mark)) {
      return;
    }
    held = mark.count();
    recent.removeIf(it -> it.count() <= held - RECENT_MARKS);
    if (handover != null && handover.count() <= held) {
      handover = null;
    }
    if (mark.equals(last())) {
      moved.clear();
    }
  }

  /** The change that is counted next names another panel. */
  public void name(List<String> witnesses) {
    if (handover != null) {
      throw new NearjoinException(ErrorCode.SUPERSEDED, "The witnesses are changing already.");
    }
    handover = new Handover(panel, last().count() + 1);
    panel = List.copyOf(witnesses);
  }

  /** Most voters have started, and the log goes on in this epoch. */
  public void beginDoubt(long epoch) {
    doubt = epoch;
  }

  public void endDoubt(long epoch) {
    if (doubt != null && doubt == epoch) {
      doubt = null;
    }
  }

  /** Returns whether it is news. A loss that an operator has given up beforehand is only stated. */
  public boolean noteLost(LogMark mark, long atMillis) {
    if (!isNews(mark)) {
      return false;
    } else if (lacks(mark)) {
      lost = mark;
    } else {
      unprovenEra = null;
      lossAcceptedAtMillis = atMillis;
    }
    return true;
  }

  /**
   * An operator lets the log go on as it is.
   *
   * @param present the panel from now on, if too few of the witnesses are left; or null
   */
  public void accept(@Nullable List<String> present, long atMillis) {
    Long unproven = lost == null ? Optional.ofNullable(unprovenEra).orElse(era) : null;
    if (lost != null) {
      lossAcceptedAtMillis = atMillis;
    }
    if (present != null) {
      panel = List.copyOf(present);
      handover = null;
    }
    beginEra(atMillis);
    unprovenEra = unproven;
  }

  /** For a founding or a restore, which gives up all earlier marks. */
  public void beginEra(long atMillis) {
    era = Math.max(atMillis, Math.max(era, lost == null ? 0 : lost.era()) + 1);
    doubt = null;
    lost = null;
    unprovenEra = null;
  }
}
