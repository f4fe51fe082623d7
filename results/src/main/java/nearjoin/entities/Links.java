package nearjoin.entities;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import nearjoin.common.disk.FileFormat;
import nearjoin.results.format.ByteStrings;
import nearjoin.results.format.PagedFile;
import nearjoin.results.format.PagedReader;
import nearjoin.results.format.PagedWriter;

/** The links that are not withdrawn, oldest first. Their file has one string for each. */
public record Links(List<Link> all) {
  /** They are all on the heap during a publication. */
  public static final int MOST_BYTES = 16 << 20;

  static final Links NONE = new Links(List.of());

  private static final FileFormat FORMAT = new FileFormat("entity links", 1);

  public static Links open(PagedFile file) {
    return file.memo().get(Links.class, Links.class, () -> new Links(read(file.open(FORMAT))));
  }

  /** Each change replaces the link between the same two records. */
  public Links with(List<Link> changes) {
    if (changes.isEmpty()) {
      return this;
    }
    Map<Link.Ends, Link> links = byEnds();
    for (Link change : changes) {
      links.compute(
          change.ends(), (_, _) -> change.state() == Link.State.WITHDRAWN ? null : change);
    }
    return new Links(List.copyOf(links.values()));
  }

  /** Those that turn these links into the others, whatever state each is in. */
  public List<Link> changesInto(Links others) {
    Map<Link.Ends, Link> outdated = byEnds();
    List<Link> changes = new ArrayList<>();
    for (Link link : others.all) {
      Link old = outdated.remove(link.ends());
      if (old == null || !link.in(old.state()).equals(old)) {
        changes.add(link.in(Link.State.WAITING));
      }
    }
    outdated.values().forEach(it -> changes.add(it.in(Link.State.WITHDRAWN)));
    return changes;
  }

  public Map<Link.Ends, Link> byEnds() {
    Map<Link.Ends, Link> links = new LinkedHashMap<>();
    all.forEach(it -> links.put(it.ends(), it));
    return links;
  }

  public List<Link.Ends> active() {
    return all.stream().filter(it -> it.state() == Link.State.ACTIVE).map(Link::ends).toList();
  }

  byte[] encode() {
    return write(all, new PagedWriter(FORMAT)).finish();
  }

  static PagedWriter write(List<Link> links, PagedWriter out) {
    return out.strings(links.size(), at -> links.get(at).encode());
  }

  static List<Link> read(PagedReader in) {
    ByteStrings links = in.strings();
    return IntStream.range(0, links.starts().size() - 1)
        .mapToObj(at -> Link.decode(links.get(at)))
        .toList();
  }
}
