package nearjoin.entities;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import nearjoin.common.disk.FileFormat;
import nearjoin.results.format.PagedFile;
import nearjoin.results.format.PagedReader;
import nearjoin.results.format.PagedWriter;
import nearjoin.results.query.Result;
import nearjoin.results.segment.LiveSegment;
import org.jspecify.annotations.Nullable;

/**
 * How a run's verdicts and links differ from those of the table before. Only the leader can tell,
 * since it asks the offices.
 *
 * @param toggled for each segment of the run's result, the marks that it gains or loses
 * @param undecided null if those records are as before, and their entities have lost none
 */
public record Decision(List<Exclusions> toggled, List<Link> links, @Nullable Undecided undecided) {
  public static final Decision NO_CHANGE = new Decision(List.of(), List.of(), null);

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
        toggled.stream().allMatch(Exclusions::isEmpty) ? List.of() : toggled, links, null);
  }

  public Decision with(Undecided now, EntityTable before) {
    return new Decision(toggled, links, now.equals(asIn(before)) ? null : now);
  }

  Undecided undecidedAfter(EntityTable before) {
    return undecided == null ? asIn(before) : undecided;
  }

  private static Undecided asIn(EntityTable table) {
    return new Undecided(table.manifest().unread(), List.of());
  }

  Exclusions toggled(LiveSegment segment) {
    return toggled.isEmpty() ? Exclusions.NONE : toggled.get(segment.place());
  }

  public byte[] encode() {
    PagedWriter out = new PagedWriter(FORMAT);
    out.directory().list(toggled, it -> it.write(out.directory()));
    Links.write(links, out);
    // It comes last, since files from below cluster version 5 end here.
    Optional.ofNullable(undecided).ifPresent(it -> it.write(out.directory()));
    return out.finish();
  }

  public static Decision open(PagedFile file) {
    PagedReader in = file.open(FORMAT);
    return new Decision(
        in.directory().list(() -> Exclusions.read(in.directory())),
        Links.read(in),
        in.directory().remaining() > 0 ? Undecided.read(in.directory()) : null);
  }
}
