package nearjoin.results.update;

import static nearjoin.common.codec.ByteReader.malformed;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.results.NumberColumn;
import nearjoin.results.OfficeRecords;
import nearjoin.results.PairTable;
import nearjoin.results.RecordTable;
import nearjoin.results.blocks.Block;
import nearjoin.results.format.Columns;
import nearjoin.results.format.Columns.Name;
import nearjoin.results.query.Result;
import nearjoin.results.segment.LiveSegment;

/**
 * A {@link ResultDelta}, or a part of one, restated against one base result in the form that
 * travels: every record is named once, and of the dead versions only those that the base names.
 *
 * @param removed the base's numbers for them, ascending
 * @param records what {@code pairs} and the merges' added members refer to
 * @param births in a result without digests, those that a record does not inherit by its name; else
 *     {@link #UNSAID}
 */
record Changes(
    int[] removed,
    RecordTable records,
    PairTable pairs,
    List<Merge> merges,
    IntUnaryOperator births) {
  static final int UNSAID = -1;

  /** Base blocks that become one, with the pivot and the members of {@code added}. */
  record Merge(List<Integer> baseBlocks, Block added) {}

  /**
   * Copies some of the changes to the heap, and sorts their pairs.
   *
   * @param named ascending, with all that the others refer to
   */
  Changes part(int[] someRemoved, NumberColumn named, IntStream somePairs, List<Merge> someMerges) {
    ForkJoinTask<RecordTable> copy = ForkJoinTask.adapt(() -> copyOf(named)).fork();
    PairTable.Builder table = new PairTable.Builder();
    somePairs.forEach(
        pair ->
            table.accept(
                named.indexOf(pairs.first(pair)),
                named.indexOf(pairs.second(pair)),
                pairs.overlap(pair),
                pairs.union(pair)));
    List<Merge> renumbered = new ArrayList<>();
    for (Merge merge : someMerges) {
      int[] members = Arrays.stream(merge.added().records()).map(named::indexOf).toArray();
      renumbered.add(new Merge(merge.baseBlocks(), new Block(members, merge.added().sets())));
    }
    PairTable sorted = table.buildSorted(named.size());
    return new Changes(
        someRemoved,
        copy.join(),
        sorted,
        renumbered,
        record -> births.applyAsInt(named.getInt(record)));
  }

  private RecordTable copyOf(NumberColumn named) {
    return RecordTable.of(
        records.offices().parallelStream()
            .map(
                office -> {
                  OfficeRecords source = records.part(office);
                  int start = records.start(office);
                  OfficeRecords.Builder copy = new OfficeRecords.Builder(office);
                  named
                      .range(
                          named.firstAtLeast(start),
                          named.firstAtLeast((long) start + source.size()))
                      .forEach(record -> copy.add(source, (int) record - start));
                  return copy.build();
                })
            .toList());
  }

  void write(Columns.Writer out, Result base, UpdateOptions options) {
    ByteWriter structure = out.column(Name.STRUCTURE);
    out.recordSet(removed);
    new Additions(records, pairs, merges).write(structure, base, options.hasDigests());
    int[] said =
        IntStream.range(0, records.size()).filter(it -> births.applyAsInt(it) != UNSAID).toArray();
    out.recordSet(said);
    Arrays.stream(said).forEach(it -> out.column(Name.STRUCTURE).number(births.applyAsInt(it)));
  }

  static Changes read(Columns.Reader in, Result base, UpdateOptions options) {
    ByteReader structure = in.column(Name.STRUCTURE);
    int[] removed = in.recordSet(base.segments().recordLimit());
    Additions added = Additions.read(structure, base, options.hasDigests());
    RecordTable records = added.records();
    added.pairs().requireMatches(records, options.threshold());
    IntIntHashMap births = new IntIntHashMap();
    Arrays.stream(in.recordSet(records.size()))
        .forEach(it -> births.put(it, structure.smallNumber()));
    return new Changes(
        removed, records, added.pairs(), added.merges(), it -> births.getOrDefault(it, UNSAID));
  }

  static int requireLive(Result base, int block) {
    if (block >= 0 && block < base.segments().blockLimit()) {
      LiveSegment home = base.segments().ofBlock(block);
      if (home.live().contains(home.segment().clusterOfBlock(block - home.firstBlock()))) {
        return block;
      }
    }
    throw malformed("an unknown block");
  }
}
