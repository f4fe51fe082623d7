package nearjoin.join.signatures.slices.head;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.slices.Meetings;
import nearjoin.join.signatures.slices.SegmentName;

/**
 * The segments of a sliced cell, as its manifest has them, and the counts that prove its joins. For
 * one thread.
 */
public final class Catalog {
  /** Here, in the manifest while that is written, and in each hub's inventory. */
  private static final long LISTING_BYTES = 600;

  /** A segment whose rows have gone into another during a run. */
  private record Replaced(long number, int source, long run) {}

  private final NavigableMap<Long, Listing> byFirstId = new TreeMap<>();
  private final List<Replaced> replaced = new ArrayList<>();

  /** Counted as rows are born and die, so that it checks the list. */
  private long liveRows;

  private long newRows;

  /** Over all waves so far: what the segments had to meet, by this list, */
  private Meetings owed = Meetings.NONE;

  /** and what they have met, by the slices' answers. */
  private Meetings met = Meetings.NONE;

  public long liveRows() {
    return liveRows;
  }

  public long newRows() {
    return newRows;
  }

  public long heapBytes() {
    return LISTING_BYTES * (byFirstId.size() + replaced.size());
  }

  public void removeSource(int source) {
    Map<Long, Listing> own =
        byFirstId.subMap(SignatureId.of(source, 0), SignatureId.of(source + 1, 0));
    for (Listing segment : own.values()) {
      liveRows -= segment.rows() - segment.dead();
      newRows -= segment.joined() ? 0 : segment.rows();
    }
    own.clear();
    replaced.removeIf(it -> it.source() == source);
  }

  /** Each of the ids has a live row. */
  public void noteDead(long[] ids) {
    for (long id : ids) {
      put(withId(id).withDead(1));
    }
    liveRows -= ids.length;
  }

  public List<SegmentName> names() {
    return byFirstId.values().stream().map(Listing::name).toList();
  }

  List<Listing> largestFirst() {
    return segments().stream().sorted(Listing.LARGEST_FIRST).toList();
  }

  /** In the order of their ids. */
  List<Listing> segments() {
    return List.copyOf(byFirstId.values());
  }

  Listing withId(long id) {
    Map.Entry<Long, Listing> found = byFirstId.floorEntry(id);
    if (found == null || id >= found.getValue().endId()) {
      throw new IllegalStateException("No segment has the signature " + id + ".");
    }
    return found.getValue();
  }

  /** The segment of the same office that comes just before. */
  Optional<Listing> before(Listing segment) {
    return Optional.ofNullable(byFirstId.lowerEntry(segment.firstId()))
        .map(Map.Entry::getValue)
        .filter(it -> it.source() == segment.source());
  }

  void add(Listing segment) {
    put(segment);
    liveRows += segment.rows();
    newRows += segment.joined() ? 0 : segment.rows();
  }

  /** Joined segments give way to one with their live rows, if they have any. */
  void replace(List<Listing> parts, Optional<Listing> merged, long run) {
    for (Listing part : parts) {
      byFirstId.remove(part.firstId());
      replaced.add(new Replaced(part.number(), part.source(), run));
    }
    merged.ifPresent(this::put);
  }

  /** They stay on their hubs for one more run, since a standby's manifest may still name them. */
  Set<Long> replacedNumbers() {
    return replaced.stream().map(Replaced::number).collect(Collectors.toSet());
  }

  /** Returns whether there were any. */
  boolean forgetReplacedBefore(long run) {
    return replaced.removeIf(it -> it.run() < run);
  }

  /**
   * The join that the new segments owe. One that is settled and comes late must meet the open ones
   * that were joined before it, so then all open ones count as new.
   *
   * @param isOpen see {@code SignatureTable.joinNew}
   */
  Tile owedJoin(LongPredicate isOpen) {
    Predicate<Listing> open = it -> isOpen.test(it.endId() - 1);
    boolean anySettled = byFirstId.values().stream().anyMatch(it -> !it.joined() && !open.test(it));
    Predicate<Listing> fresh = anySettled ? open : it -> !it.joined();
    return new Tile(
        byFirstId.values().stream().filter(fresh).toList(),
        byFirstId.values().stream().filter(fresh.negate()).toList(),
        true);
  }

  /**
   * Throws, and leaves the segments new, unless the answers add up to just the join that is owed.
   */
  void markJoined(LongPredicate isOpen, Meetings answered) {
    Meetings due = owedJoin(isOpen).meetings();
    if (!due.equals(answered)) {
      throw new IllegalStateException(
          "The slices have not met each pair of rows once: %s for %s.".formatted(answered, due));
    }
    owed = owed.plus(due);
    met = met.plus(answered);
    byFirstId.replaceAll((_, segment) -> segment.asJoined());
    newRows = 0;
  }

  public void write(ByteWriter out) {
    requireSound();
    out.list(byFirstId.values(), it -> it.write(out)).number(liveRows);
    out.list(replaced, it -> out.number(it.number()).number(it.source()).number(it.run()));
    owed.write(out);
    met.write(out);
  }

  public static Catalog read(ByteReader in) {
    Catalog catalog = new Catalog();
    in.list(() -> Listing.read(in)).forEach(catalog::add);
    catalog.liveRows = in.number();
    catalog.replaced.addAll(
        in.list(() -> new Replaced(in.number(), in.smallNumber(), in.number())));
    catalog.owed = Meetings.read(in);
    catalog.met = Meetings.read(in);
    catalog.requireSound();
    return catalog;
  }

  private void put(Listing segment) {
    byFirstId.put(segment.firstId(), segment);
  }

  private void requireSound() {
    long end = 0;
    long listed = 0;
    boolean sound = owed.equals(met);
    for (Listing segment : byFirstId.values()) {
      sound &= segment.firstId() >= end && segment.dead() <= segment.rows();
      end = segment.endId();
      listed += segment.rows() - segment.dead();
    }
    if (!sound || listed != liveRows) {
      throw new NearjoinException(
          ErrorCode.DAMAGED, "A cell's list of segments does not add up to its counts.");
    }
  }
}
