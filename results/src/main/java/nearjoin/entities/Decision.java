package nearjoin.entities;

import java.util.List;
import java.util.function.Function;
import nearjoin.common.disk.FileFormat;
import nearjoin.results.format.PagedFile;
import nearjoin.results.format.PagedReader;
import nearjoin.results.format.PagedWriter;
import nearjoin.results.query.Result;
import nearjoin.results.segment.LiveSegment;

/**
 * How a run's verdicts and links differ from those of the table before. Only the leader can tell,
 * since it asks the offices.
 *
 * @param toggled for each segment of the run's result, the marks that it gains or loses
 */
public record Decision(List<Exclusions> toggled, List<Link> links) {
  public static final Decision NO_CHANGE = new Decision(List.of(), List.of());

  private static final FileFormat FORMAT = new FileFormat("entity decision", 1);

  /** Takes all that holds on each segment now, and the links that change. */
  public static Decision of(
      EntityTable before,
      Result result,
      Function<LiveSegment, Exclusions> exclusions,
      List<Link> links) {
    List<Exclusions> toggled =
        result.segments().all().parallelStream()
            .map(it -> before.exclusions(it).toggled(exclusions.apply(it)))
            .toList();
    return new Decision(
        toggled.stream().allMatch(Exclusions::isEmpty) ? List.of() : toggled, links);
  }

  Exclusions toggled(LiveSegment segment) {
    return toggled.isEmpty() ? Exclusions.NONE : toggled.get(segment.place());
  }

  public byte[] encode() {
    PagedWriter out = new PagedWriter(FORMAT);
    out.directory().list(toggled, it -> it.write(out.directory()));
    return Links.write(links, out).finish();
  }

  public static Decision open(PagedFile file) {
    PagedReader in = file.open(FORMAT);
    return new Decision(in.directory().list(() -> Exclusions.read(in.directory())), Links.read(in));
  }
}
