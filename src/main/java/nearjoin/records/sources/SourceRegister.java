package nearjoin.records.sources;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.InstantSource;
import java.util.Collection;
import java.util.List;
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

/** An office's sources and its latest loads. A change is on disk before it shows. */
public final class SourceRegister {
  public static final FileFormat FORMAT = new FileFormat("sources", 1);

  private static final int MAX_SOURCES = 100;
  private static final int REMEMBERED_LOADS = 1_000;

  private record Saved(
      @JsonProperty("sources") List<Source> sources,
      @JsonProperty("loads") List<LoadedFiles> loads) {}

  private final JsonFile<Saved> file;
  private final InstantSource clock;
  private final Runnable afterImport;
  private volatile Saved saved;

  /**
   * Forgets what lies beyond the store's {@code sequence}, as it may after a restore.
   *
   * @param afterImport runs once a load or a good pass has been noted
   */
  public SourceRegister(
      SealedFile file, Stamp stamp, InstantSource clock, long sequence, Runnable afterImport) {
    this.afterImport = afterImport;
    this.file = new JsonFile<>(file, stamp, Saved.class);
    this.clock = clock;
    saved = this.file.read().orElse(new Saved(List.of(), List.of()));
    if (saved.sources.stream().anyMatch(source -> source.owned().last() > sequence)
        || saved.loads.stream().anyMatch(load -> load.sequence() > sequence)) {
      saved =
          new Saved(
              saved.sources.stream().map(source -> source.rolledBackTo(sequence)).toList(),
              saved.loads.stream().filter(load -> load.sequence() <= sequence).toList());
      this.file.tryToWrite(saved);
    }
  }

  public List<Source> sources() {
    return saved.sources;
  }

  public long nowMillis() {
    return clock.millis();
  }

  /** When each source's last good pass began. */
  public SortedMap<String, Long> readAtMillis() {
    SortedMap<String, Long> times = new TreeMap<>();
    sources().forEach(source -> times.put(source.name(), source.readAtMillis()));
    return times;
  }

  /** Notes a good pass, and forgets the sources that this one has taken over from. */
  public void put(Source source, Collection<String> replaced) {
    replace(source, replaced);
    afterImport.run();
  }

  private synchronized void replace(Source source, Collection<String> replaced) {
    List<Source> others =
        sources().stream()
            .filter(
                other -> !other.name().equals(source.name()) && !replaced.contains(other.name()))
            .toList();
    if (others.size() >= MAX_SOURCES) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "An office has at most " + MAX_SOURCES + " sources. Drop one with `sync --forget`.");
    }
    save(Stream.concat(others.stream(), Stream.of(source)).toList(), saved.loads);
  }

  public synchronized void markFailing(String name) {
    replace(find(name).failed(), List.of());
  }

  public synchronized void forget(String name) {
    Source gone = find(name);
    save(sources().stream().filter(source -> !source.equals(gone)).toList(), saved.loads);
  }

  /** Throws, so that the office counts as absent, while a source is older than its limit. */
  public void requireFresh() {
    Optional<String> reason = staleness();
    if (reason.isPresent()) {
      throw new NearjoinException(ErrorCode.NOT_READY, reason.get());
    }
  }

  public Optional<String> problem() {
    return staleness().or(() -> first(Source::failure));
  }

  public Optional<LoadedFiles> load(String digest) {
    return saved.loads.stream().filter(load -> load.digest().equals(digest)).findAny();
  }

  public void add(LoadedFiles load) {
    remember(load);
    afterImport.run();
  }

  private synchronized void remember(LoadedFiles load) {
    Stream<LoadedFiles> earlier =
        saved.loads.stream().filter(other -> !other.digest().equals(load.digest()));
    save(sources(), Stream.concat(Stream.of(load), earlier).limit(REMEMBERED_LOADS).toList());
  }

  private Optional<String> staleness() {
    return first(source -> source.staleness(clock.millis()));
  }

  private Optional<String> first(Function<Source, Optional<String>> problem) {
    return sources().stream().map(problem).flatMap(Optional::stream).findFirst();
  }

  private Source find(String name) {
    return sources().stream()
        .filter(source -> source.name().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new NearjoinException(
                    ErrorCode.NOT_FOUND,
                    "The office has no such source. It has " + readAtMillis().keySet() + "."));
  }

  private void save(List<Source> sources, List<LoadedFiles> loads) {
    Saved next = new Saved(sources, loads);
    file.write(next);
    saved = next;
  }
}
