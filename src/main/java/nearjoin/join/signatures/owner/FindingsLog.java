package nearjoin.join.signatures.owner;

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
  private static final int MATCHES_PER_PAGE = 100_000;

  /** Groups are of signature ids. */
  record Content(List<Match> matches, List<long[]> groups) {}

  record Page(long mark, Blob content) {}

  private final ManifestFolder files;
  private final List<Page> pages = new ArrayList<>();
  private final List<Match> open = new ArrayList<>();
  private long start = Nonce.next();

  FindingsLog(ManifestFolder files) {
    this.files = files;
  }

  long start() {
    return start;
  }

  List<Page> pages() {
    return pages;
  }

  void add(Match match) {
    open.add(match);
    if (open.size() == MATCHES_PER_PAGE) {
      endPage(List.of());
    }
  }

  /** Returns whether there was anything to put on a page. */
  boolean endPage(List<long[]> groups) {
    if (open.isEmpty() && groups.isEmpty()) {
      return false;
    }
    ByteWriter out = new ByteWriter();
    out.list(open, match -> match.write(out));
    out.list(groups, group -> out.ascending(Arrays.stream(group).sorted().toArray()));
    pages.add(new Page(Nonce.next(), files.put(out.toBytes())));
    open.clear();
    return true;
  }

  Content read(Page page) {
    ByteReader in = new ByteReader(files.get(page.content()));
    return new Content(in.list(() -> Match.read(in)), in.list(in::ascending));
  }

  /** Empty if the mark is not of this log. */
  Optional<List<long[]>> groupsUpTo(long mark) {
    int end = pages.stream().map(Page::mark).toList().indexOf(mark) + 1;
    return end == 0 && mark != start
        ? Optional.empty()
        : Optional.of(
            pages.subList(0, end).stream().flatMap(page -> read(page).groups().stream()).toList());
  }

  /** Begins another log, with some of this one's matches and none of its groups. */
  void restart(Predicate<Match> kept) {
    List<Page> old = List.copyOf(pages);
    pages.clear();
    start = Nonce.next();
    open.removeIf(kept.negate());
    old.forEach(page -> read(page).matches().stream().filter(kept).forEach(this::add));
  }

  Stream<Blob> blobs() {
    return pages.stream().map(Page::content);
  }

  void write(ByteWriter out) {
    out.number(start).list(pages, page -> page.content().write(out.number(page.mark())));
    out.list(open, match -> match.write(out));
  }

  void read(ByteReader in) {
    start = in.number();
    pages.addAll(in.list(() -> new Page(in.number(), Blob.read(in))));
    open.addAll(in.list(() -> Match.read(in)));
  }
}
