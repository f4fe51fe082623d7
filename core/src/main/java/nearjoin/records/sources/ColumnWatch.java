package nearjoin.records.sources;

import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.identity.Stamp;
import nearjoin.records.sources.ColumnCensus.Column;
import nearjoin.records.sources.UnreadColumn.Cause;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.NamedColumn;
import org.jspecify.annotations.Nullable;

/**
 * Notices when an office's column is renamed or cannot be read, which would otherwise pass for "no
 * duplicates". The office judges for itself, so a night costs no byte while all is well.
 */
public final class ColumnWatch {
  public static final FileFormat CENSUS_FORMAT = ColumnCensus.FORMAT;
  public static final FileFormat FORMAT = new FileFormat("column-norms", 1);

  /** A column that gains this share of what another has lost is that one under a new name. */
  private static final double MOVED_SHARE = 0.9;

  private record Watched(
      @JsonProperty("name") NamedColumn name,
      @JsonProperty("norm") ColumnNorm norm,
      @JsonProperty("unread") @Nullable UnreadColumn unread) {}

  private record Counted(@JsonProperty("name") NamedColumn name, @JsonProperty("read") long read) {}

  private record Night(
      @JsonProperty("run") long run,
      @JsonProperty("sequence") long sequence,
      @JsonProperty("columns") List<Counted> columns) {
    static final Night NONE = new Night(0, 0, List.of());
  }

  /** The serial tells the newer of two copies. */
  private record Memory(
      @JsonProperty("serial") long serial,
      @JsonProperty("columns") List<Watched> columns,
      @JsonProperty("latest") Night latest,
      @JsonProperty("before") Night before) {}

  /** One column's count beside its norm. */
  private record Look(
      NamedColumn name, ColumnNorm norm, ColumnCount now, ColumnCount written, long stopped) {

    static Look at(NamedColumn name, Column column, @Nullable Watched old, long sequence) {
      ColumnCount now = column.after(0);
      ColumnNorm norm = old == null ? ColumnNorm.first(now, sequence) : old.norm.upTo(sequence);
      ColumnCount written = column.after(norm.since());
      long stopped = norm.stoppedIn(now, written, old != null && old.unread != null);
      return new Look(name, norm, now, written, stopped);
    }

    double gained() {
      return norm.gained(now);
    }

    @Nullable UnreadColumn unread() {
      if (norm.isUnreadable(now)) {
        return new UnreadColumn(name, Cause.UNREADABLE, now.unreadable());
      } else if (stopped > 0) {
        return new UnreadColumn(name, Cause.STOPPED, stopped);
      }
      // An empty column may be another office's name for one that is filled.
      return name.column() == null && norm.isEmpty(now)
          ? new UnreadColumn(name, Cause.EMPTY, now.records())
          : null;
    }
  }

  private final RecordStore store;
  private final ColumnCensus census;
  private final List<JsonFile<Memory>> copies;

  /** The status reads it while a count is under way. */
  private volatile Memory memory;

  /**
   * @param norms on both disks, since they cannot be counted again
   */
  public ColumnWatch(SealedFile counts, List<SealedFile> norms, Stamp stamp, RecordStore store) {
    this.store = store;
    census = new ColumnCensus(new JsonFile<>(counts, stamp, ColumnCensus.Saved.class), store);
    copies = norms.stream().map(it -> new JsonFile<>(it, stamp, Memory.class)).toList();
    memory =
        copies.stream()
            .flatMap(it -> it.read().stream())
            .max(Comparator.comparingLong(Memory::serial))
            .orElse(new Memory(0, List.of(), Night.NONE, Night.NONE));
  }

  /** As of the last cutoff or acceptance. */
  public List<UnreadColumn> unread() {
    return unreadAmong(memory.columns);
  }

  /** Takes the run's settings {@link MatchSettings#at} this office, as the next two do. */
  public synchronized List<UnreadColumn> atCutoff(
      long run, Position cutoff, MatchSettings settings) {
    Map<NamedColumn, Column> counts = census.at(cutoff, settings, true);
    Memory old = memory;
    if (!counts.isEmpty() || !old.columns.isEmpty()) {
      List<Counted> read = new ArrayList<>();
      counts.forEach((name, column) -> read.add(new Counted(name, column.after(0).read())));
      Memory next =
          new Memory(
              old.serial + 1,
              judge(counts, cutoff.sequence(), _ -> false),
              new Night(run, cutoff.sequence(), read),
              old.latest.run == run ? old.before : old.latest);
      copies.forEach(it -> it.tryToWrite(next));
      memory = next;
    }
    return unread();
  }

  /** Of the records as they are now. It changes nothing. */
  public synchronized ColumnProfile profile(MatchSettings settings) {
    Position now = store.position();
    Map<NamedColumn, Column> counts = census.at(now, settings, false);
    return profile(counts, now.sequence(), judge(counts, now.sequence(), _ -> false));
  }

  /** Takes those of these columns that are unread for usual as they are now. */
  public synchronized ColumnProfile accept(MatchSettings settings, Predicate<NamedColumn> wanted) {
    Position now = store.position();
    Map<NamedColumn, Column> counts = census.at(now, settings, false);
    Memory old = memory;
    Memory next =
        new Memory(old.serial + 1, judge(counts, now.sequence(), wanted), old.latest, old.before);
    copies.forEach(it -> it.write(next));
    memory = next;
    return profile(counts, now.sequence(), next.columns);
  }

  private ColumnProfile profile(Map<NamedColumn, Column> counts, long sequence, List<Watched> all) {
    Night since = sequence > memory.latest.sequence ? memory.latest : memory.before;
    Map<NamedColumn, Long> then =
        since.columns.stream().collect(toMap(Counted::name, Counted::read));
    List<ColumnProfile.Row> rows = new ArrayList<>();
    counts.forEach(
        (name, column) -> {
          ColumnCount now = column.after(0);
          Long change = then.containsKey(name) ? now.read() - then.get(name) : null;
          rows.add(new ColumnProfile.Row(name, now, column.after(since.sequence).filled(), change));
        });
    return new ColumnProfile(since.run, rows, unreadAmong(all));
  }

  private List<Watched> judge(
      Map<NamedColumn, Column> counts, long sequence, Predicate<NamedColumn> accepted) {
    Map<NamedColumn, Watched> known =
        memory.columns.stream().collect(toMap(Watched::name, it -> it));
    List<Look> looks = new ArrayList<>();
    counts.forEach((name, column) -> looks.add(Look.at(name, column, known.get(name), sequence)));
    List<Watched> all = new ArrayList<>();
    for (Look look : looks) {
      UnreadColumn unread = look.unread();
      List<Look> beside = looks.stream().filter(it -> it.name.isBeside(look.name)).toList();
      if (unread != null && (hasMoved(look, beside) || accepted.test(look.name))) {
        all.add(
            new Watched(look.name, look.norm.accepting(look.now, look.written, sequence), null));
      } else if (look.stopped > 0 || beside.stream().anyMatch(it -> it.stopped > 0)) {
        // A gain must still show on the night when the last of the others' losses is made good.
        all.add(new Watched(look.name, look.norm, unread));
      } else {
        all.add(
            new Watched(look.name, look.norm.following(look.now, look.written, sequence), unread));
      }
    }
    return all;
  }

  /** Whether others have gained what it lost. If two have lost and one has gained, neither has. */
  private static boolean hasMoved(Look column, List<Look> beside) {
    long lost = column.stopped + beside.stream().mapToLong(Look::stopped).sum();
    return column.stopped > 0
        && beside.stream().mapToDouble(Look::gained).sum() >= MOVED_SHARE * lost;
  }

  private static List<UnreadColumn> unreadAmong(List<Watched> columns) {
    return columns.stream().map(Watched::unread).filter(Objects::nonNull).toList();
  }
}
