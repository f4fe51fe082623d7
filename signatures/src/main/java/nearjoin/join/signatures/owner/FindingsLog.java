package nearjoin.join.signatures.owner;

import com.carrotsearch.hppc.LongHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.runtime.Blob;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.runtime.Nonce;
import nearjoin.join.signatures.verify.Match;

/**
 * What a cell has found since the base run, in pages that the leader fetches in order. Each page
 * has a mark that no other log has, so a leader that quotes one has exactly the pages up to it.
 */
final class FindingsLog {
  private static final int MOST_PART_MATCHES = 100_000;
  private static final long CODED_MATCH_BYTES = 200;

  /** So many leave the heap and the manifest for a file. */
  private static final int MATCHES_PER_PART =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 12, 10_000, MOST_PART_MATCHES);

  /** A smaller part might stay in the manifest. */
  private static final int LEAST_PART_MATCHES = 4_000;

  /** As an object, and in the manifest while that is written. */
  private static final int MATCH_BYTES = 120;

  /** A cluster's pairs travel in the fewest bytes on one page. */
  private static final int PARTS_PER_PAGE =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 28, 1, 8);

  /** Groups are of signature ids. */
  record Content(List<Match> matches, List<long[]> groups) {}

  record Page(long mark, List<Blob> parts) {
    /** The room for coding it, if it is a long one, which a larger heap may have made. */
    long codingBytes() {
      return (parts.size() - 1L) * MOST_PART_MATCHES * CODED_MATCH_BYTES;
    }
  }

  private final ManifestFolder files;
  private final List<Page> pages = new ArrayList<>();
  private final List<Blob> openParts = new ArrayList<>();
  private final List<Match> open = new ArrayList<>();
  private long start = Nonce.next();
  private int matchesPerPart = MATCHES_PER_PART;

  FindingsLog(ManifestFolder files) {
    this.files = files;
  }

  long start() {
    return start;
  }

  void setRoom(long bytes) {
    matchesPerPart = Math.clamp(bytes / MATCH_BYTES, LEAST_PART_MATCHES, MATCHES_PER_PART);
  }

  long heapBytes() {
    return (long) MATCH_BYTES * open.size();
  }

  List<Page> pages() {
    return pages;
  }

  void add(Match match) {
    open.add(match);
    if (open.size() < matchesPerPart) {
      return;
    }
    if (openParts.size() + 1 < PARTS_PER_PAGE && isClustered()) {
      endPart(List.of());
    } else {
      endPage(List.of());
    }
  }

  /** Lone pairs gain little from a long page, which keeps the leader waiting for them. */
  private boolean isClustered() {
    LongHashSet ends = new LongHashSet();
    open.forEach(match -> ends.addAll(match.idA(), match.idB()));
    return 2 * ends.size() < 3 * open.size();
  }

  /** Returns whether there was anything to put on a page. */
  boolean endPage(List<long[]> groups) {
    if (open.isEmpty() && openParts.isEmpty() && groups.isEmpty()) {
      return false;
    }
    endPart(groups);
    pages.add(new Page(Nonce.next(), List.copyOf(openParts)));
    openParts.clear();
    return true;
  }

  /** Only a page's last part has groups. */
  Content read(Page page) {
    List<Content> parts = page.parts().stream().map(this::read).toList();
    return new Content(
        parts.stream().flatMap(it -> it.matches().stream()).toList(), parts.getLast().groups());
  }

  /** Empty if the mark is not of this log. */
  Optional<List<long[]>> groupsUpTo(long mark) {
    int end = pages.stream().map(Page::mark).toList().indexOf(mark) + 1;
    return end == 0 && mark != start
        ? Optional.empty()
        : Optional.of(
            pages.subList(0, end).stream()
                .flatMap(page -> read(page.parts().getLast()).groups().stream())
                .toList());
  }

  /** Begins another log, with some of this one's matches and none of its groups. */
  void restart(Predicate<Match> kept) {
    List<Blob> old = blobs().toList();
    openParts.clear();
    pages.clear();
    start = Nonce.next();
    open.removeIf(kept.negate());
    old.forEach(part -> read(part).matches().stream().filter(kept).forEach(this::add));
  }

  Stream<Blob> blobs() {
    return Stream.concat(pages.stream().flatMap(page -> page.parts().stream()), openParts.stream());
  }

  void write(ByteWriter out) {
    out.number(start)
        .list(pages, page -> out.number(page.mark()).list(page.parts(), part -> part.write(out)));
    out.list(openParts, part -> part.write(out));
    out.list(open, match -> match.write(out));
  }

  void read(ByteReader in) {
    start = in.number();
    pages.addAll(in.list(() -> new Page(in.number(), in.list(() -> Blob.read(in)))));
    openParts.addAll(in.list(() -> Blob.read(in)));
    open.addAll(in.list(() -> Match.read(in)));
  }

  private void endPart(List<long[]> groups) {
    ByteWriter out = new ByteWriter();
    out.list(open, match -> match.write(out));
    out.list(groups, group -> out.ascending(Arrays.stream(group).sorted().toArray()));
    openParts.add(files.put(out.toBytes()));
    open.clear();
  }

  private Content read(Blob part) {
    ByteReader in = new ByteReader(files.get(part));
    return new Content(in.list(() -> Match.read(in)), in.list(in::ascending));
  }
}
