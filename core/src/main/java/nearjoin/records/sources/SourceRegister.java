package nearjoin.records.sources;

import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.Stamp;
import nearjoin.records.rows.LayoutReport;
import nearjoin.records.rows.TableLayouts;
import nearjoin.records.store.Attachment;
import nearjoin.records.store.RecordStore;
import org.jspecify.annotations.Nullable;

/** An office's sources and its latest loads. A change is on every disk before it shows. */
public final class SourceRegister {
  public static final String FILE_NAME = "sources";
  public static final FileFormat FORMAT = new FileFormat("sources", 1);

  private static final int MAX_SOURCES = 100;
  private static final int MAX_LOGS = 2 * MAX_SOURCES;

  /** Six for each file. */
  private static final int REMEMBERED_LOADS = 30_000;

  private final RegisterCopies copies;
  private final InstantSource clock;
  private final RecordStore store;
  private final Runnable afterImport;

  /**
   * Forgets what lies beyond the store's end, as it may after a restore.
   *
   * @param afterImport runs once a load or a good pass has been noted
   */
  public SourceRegister(
      List<SealedFile> files,
      Stamp stamp,
      InstantSource clock,
      RecordStore store,
      Runnable afterImport) {
    this.afterImport = afterImport;

    this.clock = clock;
    this.store = store;
    copies =
        new RegisterCopies(
            files,
            stamp,
            store.restored(Attachment.SOURCES),
            store.keptRegisters(FORMAT),
            this::withinStore);
  }

  private RegisterContent withinStore(RegisterContent found) {
    long end = store.position().sequence();
    return found.withLoads(
        found.loads().stream()
            .filter(load -> load.sequence() <= end)
            .map(load -> load.withTouchAtMost(store.lastTouch()))
            .toList());
  }

  public List<Source> sources() {
    return copies.content().sources();
  }

  /** For {@link RecordStore#backup(java.util.function.Supplier)}. */
  public byte[] forBackup() {
    return copies.forBackup();
  }

  public long nowMillis() {
    return clock.millis();
  }

  /** When each source's last whole reading began. */
  public SortedMap<String, Long> readAtMillis() {
    SortedMap<String, Long> times = new TreeMap<>();
    sources().stream()
        .map(notes()::aged)
        .filter(source -> source.stage() == Source.Stage.READ)
        .forEach(source -> times.put(source.name(), source.readAtMillis()));
    return times;
  }

  /** Notes a source from its first try on. One that release 0.4.0 knew takes its new name. */
  public synchronized void underWay(String name, PassUnderWay pass) {
    List<String> gone = new ArrayList<>(pass.replaced());
    Source before =
        named(name)
            .or(() -> named(pass.formerName()))
            .orElseGet(() -> Source.untried(name, pass.idPrefix(), clock.millis()));
    gone.addFirst(before.name());
    Source after = before.underWay(name, pass, limitOf(pass.maxAgeSeconds(), gone));
    if (!sources().contains(after)) {
      replace(after, gone, logs(), notes());
    }
  }

  /** False, and nothing is noted, if another pass has overtaken it. */
  public boolean passed(String name, GoodPass pass) {
    boolean noted = notePass(name, pass);
    if (noted) {
      afterImport.run();
    }
    return noted;
  }

  private synchronized boolean notePass(String name, GoodPass pass) {
    Long follows = pass.followsMillis();
    if (follows != null && follows != Source.lastPassMillis(sources(), name)) {
      return false;
    }
    List<String> replaces = named(name).map(Source::replaces).orElse(List.of());
    List<String> gone = new ArrayList<>(pass.replaces());
    gone.addFirst(name);
    gone.addAll(replaces);
    long readAtMillis = clock.millis() - Math.max(0, pass.durationMillis());
    Long limit = limitOf(pass.maxAgeSeconds(), gone);
    Map<String, FollowedLog> logs = new TreeMap<>(logs());
    Checkpoint checkpoint = pass.checkpoint();
    logs.computeIfPresent(
        name,
        (_, log) -> checkpoint == null ? log.abandoned() : log.movedTo(checkpoint, readAtMillis));
    Source after =
        new Source(name, pass.idPrefix(), readAtMillis, limit, false, Source.Stage.READ, replaces);
    replace(after, gone, logs, notes().after(pass, named(name).orElse(after)));
    return true;
  }

  /**
   * A pass that states no limit, such as one by hand, keeps that of the source that it continues.
   */
  private @Nullable Long limitOf(@Nullable Long stated, List<String> continued) {
    return stated != null
        ? stated
        : continued.stream()
            .flatMap(name -> named(name).map(Source::maxAgeSeconds).stream())
            .findFirst()
            .orElse(null);
  }

  private void replace(
      Source source,
      Collection<String> replaced,
      Map<String, FollowedLog> logs,
      SourceNotes notes) {
    List<Source> others =
        sources().stream()
            .filter(
                other -> !other.name().equals(source.name()) && !replaced.contains(other.name()))
            .map(other -> other.beside(source.name()))
            .toList();
    if (others.size() >= MAX_SOURCES) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "An office has at most " + MAX_SOURCES + " sources. Drop one with `sync --forget`.");
    }
    Map<String, FollowedLog> kept = new TreeMap<>(logs);
    replaced.stream()
        .filter(other -> !other.equals(source.name()))
        .forEach(other -> kept.computeIfPresent(other, (_, log) -> log.abandoned()));
    save(Stream.concat(others.stream(), Stream.of(source)).toList(), loads(), kept, notes);
  }

  public synchronized void markFailing(String name) {
    replace(find(name).failed(), List.of(), logs(), notes());
  }

  /** Of a source that was replaced, only the slot or some records may be left to forget. */
  public synchronized void forget(String name) {
    Map<String, FollowedLog> logs = new TreeMap<>(logs());
    if (logs.remove(name) == null && replacedSources().noneMatch(name::equals)) {
      var _ = find(name);
    }
    List<Source> others =
        sources().stream()
            .filter(source -> !source.name().equals(name))
            .map(source -> source.beside(name))
            .toList();
    save(others, loads(), logs, notes());
  }

  /** The network cards of the machine that has the source's database, if any are noted. */
  public List<String> machine(String name) {
    return copies.content().machines().getOrDefault(name, List.of());
  }

  /** Returns the cards that are noted afterwards. */
  public synchronized List<String> claim(String name, MachineClaim claim) {
    if (machine(find(name).name()).equals(claim.replaces())) {
      Map<String, List<String>> machines = new TreeMap<>(copies.content().machines());
      machines.put(name, claim.cards());
      copies.save(copies.content().withMachines(machines));
    }
    return machine(name);
  }

  /** A source that has never followed a log has one without slot or checkpoint. */
  public FollowedLog log(String name) {
    return logs().getOrDefault(name, new FollowedLog(null, 0, clock.millis(), null));
  }

  public synchronized void noteLog(String name, LogReport report) {
    Map<String, FollowedLog> logs = new TreeMap<>(logs());
    logs.put(find(name).name(), log(name).reported(report));
    if (logs.size() > MAX_LOGS) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "Too many former sources still have a slot. Drop those with `sync --forget`.");
    } else if (!logs.equals(logs())) {
      save(sources(), loads(), logs, notes());
    }
  }

  public SortedMap<String, LogLag> lags() {
    SortedMap<String, LogLag> lags = new TreeMap<>();
    logs().forEach((name, log) -> lags.put(name, log.lag(clock.millis())));
    return lags;
  }

  /**
   * Throws, so that the office counts as absent, while a source is older than its limit or has left
   * records behind.
   */
  public void requireFresh() {
    Optional<String> reason = staleness();
    if (reason.isPresent()) {
      throw new NearjoinException(ErrorCode.NOT_READY, reason.get());
    }
  }

  public Optional<String> problem() {
    return Stream.of(staleness().or(() -> first(Source::failure)), first(this::clashes), idleSlot())
        .flatMap(Optional::stream)
        .reduce((one, other) -> one + " " + other);
  }

  private Optional<String> clashes(Source source) {
    return Optional.ofNullable(notes().clashes().get(source.name()))
        .map(
            rows ->
                "The `sync` of %s skips %d rows, since others' records have their ids. Its output names them."
                    .formatted(source.name(), rows));
  }

  /** Nothing will ever move the slot of a source that was replaced. */
  private Optional<String> idleSlot() {
    return logs().keySet().stream()
        .flatMap(
            name -> {
              Optional<Source> source = named(name);
              Long limit = source.isEmpty() ? Long.valueOf(0) : source.get().maxAgeSeconds();
              return log(name).idleSlot(name, limit, clock.millis()).stream();
            })
        .findFirst();
  }

  public Optional<LoadedFiles> load(String digest) {
    return loads().stream().filter(load -> load.digest().equals(digest)).findAny();
  }

  /** No later write is of a load that has ended, and that the office remembers. */
  public long loadedUntil() {
    return loads().stream().mapToLong(LoadedFiles::sequence).max().orElse(0);
  }

  /** The sequence numbers after them. Their digests do not show their files in any other form. */
  public LongSummaryStatistics loadsOfRelease040() {
    return loads().stream()
        .filter(LoadedFiles::isOfRelease040)
        .mapToLong(LoadedFiles::sequence)
        .summaryStatistics();
  }

  public TableLayouts layouts() {
    return notes().layouts();
  }

  public synchronized void note(LayoutReport report) {
    TableLayouts next = layouts().with(report, store.position().records());
    if (!next.equals(layouts())) {
      save(sources(), loads(), logs(), notes().withLayouts(next));
    }
  }

  public void add(LoadedFiles load) {
    remember(load);
    afterImport.run();
  }

  private synchronized void remember(LoadedFiles load) {
    Stream<LoadedFiles> earlier =
        loads().stream().filter(other -> !other.digest().equals(load.digest()));
    save(
        sources(),
        Stream.concat(Stream.of(load), earlier).limit(REMEMBERED_LOADS).toList(),
        logs(),
        notes());
  }

  private Optional<String> staleness() {
    return first(source -> notes().aged(source).staleness(clock.millis()))
        .or(() -> replacedSources().flatMap(name -> leftBehind(name).stream()).findFirst());
  }

  private Stream<String> replacedSources() {
    return sources().stream().flatMap(source -> source.replaces().stream());
  }

  /** No pass updates them, so their rows may have changed or gone long ago. */
  private Optional<String> leftBehind(String replaced) {
    long tag = SourceTag.of(replaced);
    long records =
        store.recordsBySource().entrySet().stream()
            .filter(it -> SourceTag.withoutOrigin(it.getKey()) == tag)
            .mapToLong(Map.Entry::getValue)
            .sum();
    return Optional.of(
            """
            The source %s was replaced, but no pass has taken over %d of its records, so its office \
            counts as absent. Keep them with `sync --forget %1$s`, or add --delete-records."""
                .formatted(replaced, records))
        .filter(_ -> records > 0);
  }

  private Optional<String> first(Function<Source, Optional<String>> problem) {
    return sources().stream().map(problem).flatMap(Optional::stream).findFirst();
  }

  private Optional<Source> named(@Nullable String name) {
    return sources().stream().filter(source -> source.name().equals(name)).findAny();
  }

  private Source find(String name) {
    return named(name)
        .orElseThrow(
            () ->
                new NearjoinException(
                    ErrorCode.NOT_FOUND,
                    "The office has no such source. It has %s."
                        .formatted(sources().stream().map(Source::name).toList())));
  }

  private List<LoadedFiles> loads() {
    return copies.content().loads();
  }

  private Map<String, FollowedLog> logs() {
    return copies.content().logs();
  }

  private SourceNotes notes() {
    return copies.content().notes();
  }

  private void save(
      List<Source> sources,
      List<LoadedFiles> loads,
      Map<String, FollowedLog> logs,
      SourceNotes notes) {
    Map<String, List<String>> machines = new TreeMap<>(copies.content().machines());
    machines.keySet().retainAll(sources.stream().map(Source::name).toList());
    copies.save(
        new RegisterContent(sources, loads, logs, machines, notes.following(sources(), sources)));
  }
}
