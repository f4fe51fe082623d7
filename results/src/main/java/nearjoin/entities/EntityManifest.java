package nearjoin.entities;

import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.FileFormat;
import nearjoin.results.format.ByteStrings;
import nearjoin.results.format.PagedFile;
import nearjoin.results.format.PagedReader;
import nearjoin.results.format.PagedWriter;
import org.jspecify.annotations.Nullable;

/**
 * The root of an {@link EntityTable}, whose digest the run log names. These fields are the
 * directory of a {@link PagedFile}. Its strings are each segment's live rows, and then the {@link
 * Exclusions}.
 *
 * @param result the digest that the run's result had when it was published
 * @param revision see {@link Recipe#revision}
 * @param links their file, unless there never was a link
 * @param stale the numbers of the entities that an erasure has changed since the run
 * @param unread see {@link Undecided}
 */
public record EntityManifest(
    String result,
    long revision,
    List<Item> segments,
    @Nullable String links,
    List<Long> stale,
    RunHistory history,
    List<Undecided.Unread> unread) {
  static final FileFormat FORMAT = new FileFormat("entity manifest", 1);
  static final EntityManifest EMPTY =
      new EntityManifest("", 0, List.of(), null, List.of(), RunHistory.EMPTY, List.of());

  /** A segment, and how many records its live rows have. */
  record Item(String file, int liveNames) {}

  /** A manifest with its file's two sections. */
  record Stored(EntityManifest manifest, ByteStrings liveRows, ByteStrings exclusions) {}

  public static EntityManifest of(PagedFile file) {
    return read(file).manifest();
  }

  static Stored read(PagedFile file) {
    PagedReader sections = file.open(FORMAT);
    ByteReader in = sections.directory();
    String result = in.text();
    long revision = in.number();
    List<Item> segments = in.list(() -> new Item(in.text(), in.smallNumber()));
    String links = in.flag() ? in.text() : null;
    List<Long> stale = in.list(in::number);
    RunHistory runs = RunHistory.read(in);
    ByteStrings liveRows = sections.strings();
    ByteStrings exclusions = sections.strings();
    RunHistory history =
        new RunHistory(runs.runs(), runs.feedAfter(), in.remaining() > 0 ? in.number() : 0);
    List<Undecided.Unread> unread =
        in.remaining() > 0 ? in.list(() -> Undecided.Unread.read(in)) : List.of();
    return new Stored(
        new EntityManifest(result, revision, segments, links, stale, history, unread),
        liveRows,
        exclusions);
  }

  /** Those without which the ids are lost. */
  public Set<String> essentialFiles() {
    return Stream.concat(segments.stream().map(Item::file), Stream.ofNullable(links))
        .collect(Collectors.toSet());
  }

  /** With those that only the feed needs. */
  public Set<String> files() {
    Set<String> files = new HashSet<>(essentialFiles());
    history.runs().forEach(it -> files.addAll(it.files()));
    return files;
  }

  /** The exclusions are by {@link LiveSegment#identity}. */
  byte[] encode(List<BitSet> live, SequencedMap<List<String>, Exclusions> exclusions) {
    PagedWriter file = new PagedWriter(FORMAT);
    ByteWriter out = file.directory().text(result).number(revision);
    out.list(segments, it -> out.text(it.file).number(it.liveNames)).flag(links != null);
    Optional.ofNullable(links).ifPresent(out::text);
    history.write(out.list(stale, out::number));
    ByteWriter marks = new ByteWriter();
    marks.list(
        exclusions.entrySet(), it -> it.getValue().write(marks.list(it.getKey(), marks::text)));
    file.strings(live.size(), at -> live.get(at).toByteArray()).strings(1, _ -> marks.toBytes());
    // These come last, since files from below cluster versions 4 and 5 end before them.
    if (history.departuresFirstFrom() > 0 || !unread.isEmpty()) {
      file.directory().number(history.departuresFirstFrom());
    }
    if (!unread.isEmpty()) {
      file.directory().list(unread, it -> it.write(file.directory()));
    }
    return file.finish();
  }

  static SequencedMap<List<String>, Exclusions> readExclusions(ByteStrings section) {
    ByteReader in = new ByteReader(section.get(0));
    SequencedMap<List<String>, Exclusions> exclusions = new LinkedHashMap<>();
    for (int left = in.count(); left > 0; left--) {
      exclusions.put(in.list(in::text), Exclusions.read(in));
    }
    return exclusions;
  }
}
