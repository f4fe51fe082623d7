package nearjoin.join.signatures.office;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.join.signatures.messages.GapList;
import nearjoin.join.signatures.messages.Gaps;
import nearjoin.join.signatures.messages.LoggedCutoff;
import nearjoin.join.signatures.messages.PrepareRequest;
import nearjoin.join.signatures.runtime.Blob;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.runtime.Nonce;
import nearjoin.records.store.Position;

/**
 * An office's cuts since the latest published run, and the names that died at each.
 *
 * @param id new whenever the office has to begin again, and its versions get other names
 * @param settings a digest of those under which tokens are compared
 * @param baseRun the latest published run that the office has heard of
 * @param entries oldest first; the first is the base run's cut, or the lineage's very first
 */
record Lineage(long id, long settings, long baseRun, List<Lineage.Entry> entries, Aliases aliases) {

  /**
   * The versions that ended at a cut.
   *
   * @param names ascending, of those with tokens. No other node has heard of the rest, which a rule
   *     may not cover
   * @param count of all
   */
  record Deaths(long[] names, long count) {
    static final Deaths NONE = new Deaths(new long[0], 0);
  }

  /** One cut, with its encoded {@link Deaths}. */
  record Entry(LoggedCutoff cut, long hash, Blob deaths) {
    long run() {
      return cut.run();
    }
  }

  static Lineage begin(long settings, long baseRun, LoggedCutoff first, ManifestFolder files) {
    long id = Nonce.next();
    Entry entry = new Entry(first, hash(id, first), putDeaths(Deaths.NONE, files));
    return new Lineage(id, settings, baseRun, List.of(entry), Aliases.NONE);
  }

  /** The cut that holds for a run, unless the lineage began after it. */
  Optional<Entry> inForceAt(long run) {
    return entries.reversed().stream().filter(entry -> entry.run() <= run).findFirst();
  }

  /** Whether the published result has this lineage's names, and the logged cuts go on from it. */
  boolean leadsTo(PrepareRequest request) {
    Entry last = entries.getLast();
    return baseRun <= request.baseRun()
        && !mayHaveMissedAPublishedRun(request)
        && inForceAt(request.baseRun()).map(it -> it.hash() == request.baseHash()).orElse(true)
        && request.cuts().stream()
            .allMatch(
                cut ->
                    cut.run() > last.run()
                        ? follows(cut.position(), last.cut().position())
                        : inForceAt(cut.run())
                            .filter(it -> it.cut().position().equals(cut.position()))
                            .isPresent());
  }

  /**
   * A name says that its tokens were the same in every published run since. Where nothing carries
   * over, a run that this lineage never saw may have been published, as under the posting protocol.
   */
  private boolean mayHaveMissedAPublishedRun(PrepareRequest request) {
    LoggedCutoff last = entries.getLast().cut();
    LoggedCutoff next = request.cuts().getFirst();
    return request.baseRun() == 0
        && request.publishedUpTo() > last.run()
        && next.run() > last.run() + 1
        && !next.position().equals(last.position());
  }

  /** Forgets what only runs up to a newly published one needed. */
  Lineage rebased(long run, ManifestFolder files) {
    List<Entry> kept = new ArrayList<>();
    inForceAt(run)
        .ifPresent(it -> kept.add(new Entry(it.cut(), it.hash(), putDeaths(Deaths.NONE, files))));
    entries.stream().filter(entry -> entry.run() > run).forEach(kept::add);
    return new Lineage(id, settings, run, kept, aliases.withoutDeadBy(run, files));
  }

  Lineage with(LoggedCutoff cut, Deaths deaths, Aliases now, ManifestFolder files) {
    List<Entry> all = new ArrayList<>(entries);
    all.add(new Entry(cut, hash(entries.getLast().hash(), cut), putDeaths(deaths, files)));
    return new Lineage(id, settings, baseRun, all, now);
  }

  static GapList deadNames(Entry entry, ManifestFolder files) {
    return Gaps.readPacked(new ByteReader(files.get(entry.deaths())));
  }

  static Deaths deaths(Entry entry, ManifestFolder files) {
    ByteReader in = new ByteReader(files.get(entry.deaths()));
    return new Deaths(Gaps.read(in), in.number());
  }

  Stream<Blob> blobs() {
    return Stream.concat(aliases.blobs(), entries.stream().map(Entry::deaths));
  }

  void write(ByteWriter out) {
    out.number(id).number(settings).number(baseRun);
    out.list(
        entries,
        entry ->
            entry
                .deaths()
                .write(entry.cut().position().write(out.number(entry.run())).number(entry.hash())));
    aliases.write(out);
  }

  static Lineage read(ByteReader in, Function<ByteReader, Aliases> aliases) {
    return new Lineage(
        in.number(),
        in.number(),
        in.number(),
        in.list(
            () ->
                new Entry(
                    new LoggedCutoff(in.number(), Position.read(in)), in.number(), Blob.read(in))),
        aliases.apply(in));
  }

  private static boolean follows(Position later, Position earlier) {
    return later.equals(earlier)
        || (later.incarnation() == earlier.incarnation() && later.sequence() > earlier.sequence());
  }

  private static long hash(long before, LoggedCutoff cut) {
    return Hashes.digest(
        cut.position().write(new ByteWriter().number(before).number(cut.run())).toBytes());
  }

  private static Blob putDeaths(Deaths deaths, ManifestFolder files) {
    return files.put(Gaps.write(new ByteWriter(), deaths.names()).number(deaths.count()).toBytes());
  }
}
