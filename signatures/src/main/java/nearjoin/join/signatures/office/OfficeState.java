package nearjoin.join.signatures.office;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.disk.FileFormat;
import nearjoin.join.signatures.messages.CutStatement;
import nearjoin.join.signatures.messages.GapList;
import nearjoin.join.signatures.messages.OfficeStatement;
import nearjoin.join.signatures.plan.MovedWords;
import nearjoin.join.signatures.runtime.Blob;
import nearjoin.join.signatures.runtime.ManifestFolder;
import org.jspecify.annotations.Nullable;

/**
 * All that an office keeps for the join, as one manifest.
 *
 * @param chains by cell. Each is up to date with the lineage; a cell may have none
 * @param index null if it must be built from the store before the chains can grow
 */
record OfficeState(
    Lineage lineage,
    long planDigest,
    Map<Integer, Chain> chains,
    OrderHistory orders,
    WordIndex.@Nullable Saved index) {
  /** Version 4 has the aliases in chunks. */
  private static final FileFormat MANIFEST = new FileFormat("join manifest", 4);

  /** Version 3 adds the orders and the index. */
  private static final FileFormat THIRD_MANIFEST = new FileFormat("join manifest", 3);

  /** With no signatures yet. */
  static OfficeState unsigned(Lineage lineage, long planDigest) {
    return new OfficeState(lineage, planDigest, Map.of(), OrderHistory.of(MovedWords.NONE), null);
  }

  OfficeState rebased(long publishedRun, ManifestFolder files) {
    if (publishedRun == lineage.baseRun()) {
      return this;
    }
    Map<Integer, Chain> shorter = new TreeMap<>(chains);
    long records = lineage.entries().getLast().cut().position().records();
    shorter.replaceAll(
        (_, chain) -> chain.rebased(lineage.baseRun(), publishedRun, records, files));
    return new OfficeState(
        lineage.rebased(publishedRun, files),
        planDigest,
        shorter,
        orders.rebased(publishedRun),
        index);
  }

  OfficeState withoutChain(int cell) {
    Map<Integer, Chain> others = new TreeMap<>(chains);
    others.remove(cell);
    return new OfficeState(lineage, planDigest, others, orders, index);
  }

  OfficeState withoutIndex() {
    return new OfficeState(lineage, planDigest, chains, orders, null);
  }

  /** Leaves out the cuts up to the one that the leader knows. */
  OfficeStatement statement(long known, ManifestFolder files) {
    List<CutStatement> cuts = new ArrayList<>();
    boolean appends = false;
    SortedSet<Long> runs = new TreeSet<>();
    lineage.entries().forEach(entry -> runs.add(entry.run()));
    orders.changes().forEach(change -> runs.add(change.run()));
    for (long run : runs.tailSet(lineage.entries().getFirst().run())) {
      cuts.add(statementAt(run, files));
      if (cuts.getLast().mark() == known) {
        appends = true;
        cuts.clear();
      }
    }
    return new OfficeStatement(lineage.id(), appends, cuts);
  }

  void commit(ManifestFolder files) {
    WordIndex.Saved words = Objects.requireNonNull(index);
    files
        .withManifest(MANIFEST)
        .commit(
            out -> {
              orders.write(out);
              words.write(out);
              lineage.write(out);
              out.number(planDigest)
                  .list(chains.entrySet(), it -> it.getValue().write(out.number(it.getKey())));
              chains.values().forEach(chain -> chain.places().dead().write(out));
            },
            Stream.concat(lineage.blobs(), chains.values().stream().flatMap(Chain::blobs)));
    words.deleteOtherFiles(files.path());
  }

  static Optional<OfficeState> stored(ManifestFolder files) {
    return files
        .withManifest(MANIFEST)
        .read()
        .map(in -> readIndexed(in, files, Aliases::read))
        .or(
            () ->
                files
                    .withManifest(THIRD_MANIFEST)
                    .read()
                    .map(in -> readIndexed(in, files, Aliases::readUndivided)))
        .or(
            () ->
                files
                    .read()
                    .map(
                        in ->
                            read(
                                in,
                                files,
                                OrderHistory.of(MovedWords.NONE),
                                null,
                                Aliases::readUndivided)));
  }

  private CutStatement statementAt(long run, ManifestFolder files) {
    Lineage.Entry entry = lineage.inForceAt(run).orElseThrow();
    return new CutStatement(
        run,
        entry.hash(),
        orders.at(run).digest(),
        chains.values().stream().mapToLong(chain -> chain.headAt(run)).toArray(),
        entry.run() == run ? Lineage.deadNames(entry, files) : GapList.NONE);
  }

  private static OfficeState readIndexed(
      ByteReader in, ManifestFolder files, Function<ByteReader, Aliases> aliases) {
    return read(in, files, OrderHistory.read(in), WordIndex.Saved.read(in), aliases);
  }

  private static OfficeState read(
      ByteReader in,
      ManifestFolder files,
      OrderHistory orders,
      WordIndex.@Nullable Saved index,
      Function<ByteReader, Aliases> aliases) {
    OfficeState state =
        new OfficeState(Lineage.read(in, aliases), in.number(), new TreeMap<>(), orders, index);
    for (int left = in.count(); left > 0; left--) {
      state.chains.put(in.smallNumber(), Chain.read(in, files));
    }
    // A manifest of release 0.4.0 ends here.
    if (in.remaining() > 0) {
      state.chains.replaceAll((_, chain) -> chain.withDead(Blob.read(in)));
    }
    return state;
  }
}
