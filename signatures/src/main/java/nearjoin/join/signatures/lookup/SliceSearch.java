package nearjoin.join.signatures.lookup;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.concurrent.Replies;
import nearjoin.join.RecordChecks;
import nearjoin.join.signatures.lookup.index.Found;
import nearjoin.join.signatures.lookup.index.Query;
import nearjoin.join.signatures.slices.SegmentName;
import nearjoin.join.signatures.slices.hub.SliceFiles;
import org.jspecify.annotations.Nullable;

/**
 * Has the hubs of a site search a sliced cell, each segment on one hub that has it. It greets none,
 * since that would end a join. Safe for many threads.
 *
 * <p>A request names the cell. Without a query, the hub answers with its segments' numbers. With
 * one it names a share by a digest, and lists its segments only if the hub does not know that.
 */
final class SliceSearch {
  /**
   * What the hubs found.
   *
   * @param unsearched the offices with a segment that no hub could search
   */
  record Outcome(Found found, Set<String> unsearched) {}

  private record Share(long digest, List<SegmentName> segments) {
    static Share of(List<SegmentName> segments) {
      ByteWriter out = new ByteWriter();
      return new Share(Hashes.digest(out.list(segments, it -> it.write(out)).toBytes()), segments);
    }
  }

  private record Deal(Map<String, Share> byHub, Set<String> unsearched) {}

  private final CellName cell;
  private final List<SegmentName> segments;
  private final BriefCalls calls;
  private final RecordChecks.Context cluster;
  private volatile @Nullable Deal lastWhole;

  SliceSearch(
      CellName cell, List<SegmentName> segments, BriefCalls calls, RecordChecks.Context cluster) {
    this.cell = cell;
    this.segments = segments;
    this.calls = calls;
    this.cluster = cluster;
  }

  Outcome search(Query query) throws InterruptedException {
    Set<String> failed = new HashSet<>();
    for (Deal known = lastWhole; ; known = null) {
      Deal deal = known != null ? known : dealWithout(failed);
      Replies<Found> replies =
          Parallel.askEach(
              deal.byHub().keySet(),
              hub -> ask(hub, Objects.requireNonNull(deal.byHub().get(hub)), query));
      if (replies.failures().isEmpty()) {
        lastWhole = deal.unsearched().isEmpty() ? deal : null;
        return new Outcome(
            replies.answers().values().stream().reduce(Found.NONE, Found::and), deal.unsearched());
      }
      lastWhole = null;
      failed.addAll(replies.failures().keySet());
    }
  }

  /** A hub's side. */
  static byte[] answer(ByteReader request, SliceFiles files, Supplier<SliceIndex> index)
      throws InterruptedException {
    ByteWriter out = new ByteWriter();
    if (!request.flag()) {
      return out.ascending(files.numbers()).toBytes();
    }
    Optional<Found> found =
        index
            .get()
            .search(
                request.fixed(Long.BYTES),
                request.list(() -> SegmentName.read(request)),
                Query.read(request));
    return out.list(found.stream().toList(), it -> out.ascending(it.ids()).flag(it.cut()))
        .toBytes();
  }

  private Found ask(String hub, Share share, Query query) throws InterruptedException {
    for (List<SegmentName> listed : List.of(List.<SegmentName>of(), share.segments())) {
      ByteWriter out = cell.write(LookupRoutes.writer()).flag(true);
      query.write(out.fixed(share.digest(), Long.BYTES).list(listed, it -> it.write(out)));
      ByteReader in = new ByteReader(calls.call(hub, LookupRoutes.SLICE, out.toBytes()));
      if (in.flag()) {
        return new Found(in.ascending(), in.flag());
      }
    }
    throw ByteReader.malformed("no answer about segments that were listed");
  }

  private Deal dealWithout(Set<String> failed) throws InterruptedException {
    List<String> hubs =
        Stream.concat(Stream.of(calls.self()), cluster.neighbouringHubs().stream())
            .filter(hub -> !failed.contains(hub))
            .toList();
    List<String> present = calls.present(hubs);
    Deal deal = dealTo(present);
    return deal.unsearched().isEmpty() || present.equals(hubs) ? deal : dealTo(hubs);
  }

  /** By rendezvous hashing, so that a segment stays with the hub that has indexed it. */
  private Deal dealTo(List<String> hubs) throws InterruptedException {
    byte[] request = cell.write(LookupRoutes.writer()).flag(false).toBytes();
    Map<String, long[]> stocks =
        Parallel.askEach(
                hubs,
                hub -> new ByteReader(calls.call(hub, LookupRoutes.SLICE, request)).ascending())
            .answers();
    Map<String, List<SegmentName>> dealt = new TreeMap<>();
    Set<String> unsearched = new TreeSet<>();
    for (SegmentName segment : segments) {
      stocks.entrySet().stream()
          .filter(stock -> Arrays.binarySearch(stock.getValue(), segment.number()) >= 0)
          .map(Map.Entry::getKey)
          .max(
              Comparator.comparingLong(
                  hub -> Hashes.mix(Hashes.mix(segment.number()) + hub.hashCode())))
          .ifPresentOrElse(
              hub -> dealt.computeIfAbsent(hub, _ -> new ArrayList<>()).add(segment),
              () -> unsearched.add(segment.office()));
    }
    Map<String, Share> shares = new TreeMap<>();
    dealt.forEach((hub, own) -> shares.put(hub, Share.of(own)));
    return new Deal(shares, unsearched);
  }
}
