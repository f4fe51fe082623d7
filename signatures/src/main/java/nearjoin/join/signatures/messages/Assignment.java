package nearjoin.join.signatures.messages;

import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.shared.Packing;
import org.jspecify.annotations.Nullable;

/**
 * Tells a cell's owner how far to follow each office's chain. The owner answers with one flag:
 * whether it had the assignment that this one amends.
 *
 * @param newestRun the newest run that has begun, by which a former leader is told from the present
 * @param epoch rises whenever the cell gets another head, which is its owner. It is 0 in a cluster
 *     without hubs
 * @param slicing {@link Slicing#NONE} while the epoch is 0
 * @param copiedBase the base run of a standby's copy. A head whose own files are older, or gone,
 *     fails rather than have the offices send them again
 * @param amends the {@code token} of the assignment before, or 0 if this one names every office
 * @param token the owner's status quotes it, once the status accounts for this assignment
 * @param baseRun the latest published run, or 0 if nothing carries over from it
 * @param publishedFindings the hash up to which that run holds this cell's findings
 * @param firstOpenRun a record that died by then is alive in no open run
 * @param more other offices are still preparing, so a join now would soon be followed by another
 */
public record Assignment(
    long newestRun,
    long planDigest,
    int cell,
    long epoch,
    Slicing slicing,
    OptionalLong copiedBase,
    long amends,
    long token,
    long baseRun,
    long publishedFindings,
    long firstOpenRun,
    boolean more,
    SortedMap<String, Owed> offices) {

  /**
   * What one office owes the cell.
   *
   * @param lineage 0 if the leader has no statement from it
   * @param heads the chain's hash from the first open run on, oldest first
   * @param orders the digest of the order of each open run that the office has signed. Checks rest
   *     on it. It is empty while some node may read only the message's first version
   * @param writes how many the office took before its newest cut, since the one before. A head
   *     paces its requests by this. It is 0 in a first run, and without hubs
   */
  public record Owed(long lineage, List<Head> heads, SortedMap<Long, Long> orders, long writes) {
    public static final Owed UNKNOWN = new Owed(0, List.of());

    public Owed(long lineage, List<Head> heads) {
      this(lineage, heads, Collections.emptySortedMap(), 0);
    }

    public Owed under(SortedMap<Long, Long> signed) {
      return new Owed(lineage, heads, signed, writes);
    }

    public Owed after(long newWrites) {
      return new Owed(lineage, heads, orders, newWrites);
    }

    /** The last run for which a chain with this hash holds all that is owed, or 0. */
    public long lastRunHeldBy(long hash) {
      return heads.stream()
          .filter(it -> it.hash() == hash)
          .mapToLong(Head::lastRun)
          .max()
          .orElse(0);
    }
  }

  /** A chain's hash, and the last run in which it has that hash. */
  public record Head(long lastRun, long hash) {}

  /** The last run for which every office has stated what it owes, or 0. */
  public long lastStatedRun() {
    return offices.values().stream()
        .mapToLong(it -> it.heads().isEmpty() ? 0 : it.heads().getLast().lastRun())
        .min()
        .orElse(0);
  }

  /** Whether a cell that has followed the office's chain up to this hash is behind. */
  public boolean owesMore(String office, long hash) {
    List<Head> heads = offices.getOrDefault(office, Owed.UNKNOWN).heads();
    return !heads.isEmpty() && heads.getLast().hash() != hash;
  }

  /** This one under a token, with only the offices that differ from an earlier one's. */
  public Assignment amending(@Nullable Assignment earlier, long newToken) {
    SortedMap<String, Owed> changed = new TreeMap<>(offices);
    if (earlier != null) {
      changed.entrySet().removeAll(earlier.offices.entrySet());
    }
    return new Assignment(
        newestRun,
        planDigest,
        cell,
        epoch,
        slicing,
        copiedBase,
        earlier == null ? 0 : earlier.token,
        newToken,
        baseRun,
        publishedFindings,
        firstOpenRun,
        more,
        changed);
  }

  /** The two as one assignment that names every office. */
  public Assignment amendedBy(Assignment next) {
    SortedMap<String, Owed> all = new TreeMap<>(offices);
    all.putAll(next.offices);
    return new Assignment(
        next.newestRun,
        planDigest,
        cell,
        next.epoch,
        next.slicing,
        next.copiedBase,
        0,
        next.token,
        baseRun,
        publishedFindings,
        next.firstOpenRun,
        next.more,
        all);
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().number(newestRun).fixed(planDigest, Long.BYTES).number(cell);
    boolean second = epoch != 0 || offices.values().stream().anyMatch(it -> !it.orders().isEmpty());
    if (second) {
      slicing.write(out.number(epoch));
      out.number(copiedBase.orElse(-1) + 1);
    }
    out.number(amends).number(token).number(baseRun).number(publishedFindings);
    out.number(firstOpenRun).flag(more).list(offices.keySet(), out::text);
    for (Owed owed : offices.values()) {
      out.number(owed.lineage());
      out.list(owed.heads(), head -> out.number(head.lastRun()).fixed(head.hash(), Long.BYTES));
      if (second) {
        out.number(owed.writes());
        out.list(owed.orders().entrySet(), it -> out.number(it.getKey()).number(it.getValue()));
      }
    }
    return Versioned.writer(second ? 2 : 1).raw(Packing.pack(true, out)).toBytes();
  }

  public static Assignment decode(byte[] message) {
    boolean second = Versioned.is(message, 2);
    ByteReader packed = Versioned.reader(message, second ? 2 : 1, Assignment.class);
    ByteReader in = Packing.unpack(true, packed.raw(packed.remaining()));
    return new Assignment(
        in.number(),
        in.fixed(Long.BYTES),
        in.below(Long.SIZE),
        second ? in.number() : 0,
        second ? Slicing.read(in) : Slicing.NONE,
        second ? readCopiedBase(in) : OptionalLong.empty(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.flag(),
        readOffices(in, second));
  }

  private static OptionalLong readCopiedBase(ByteReader in) {
    long next = in.number();
    return next == 0 ? OptionalLong.empty() : OptionalLong.of(next - 1);
  }

  private static SortedMap<String, Owed> readOffices(ByteReader in, boolean second) {
    SortedMap<String, Owed> offices = new TreeMap<>();
    for (String office : in.list(in::text)) {
      Owed owed =
          new Owed(
              in.number(),
              in.list(() -> new Head(in.number(), in.fixed(Long.BYTES))),
              new TreeMap<>(),
              second ? in.number() : 0);
      for (int left = second ? in.count() : 0; left > 0; left--) {
        owed.orders().put(in.number(), in.number());
      }
      offices.put(office, owed);
    }
    return offices;
  }
}
