package nearjoin.results.update;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.PairTable;
import nearjoin.results.RecordTable;
import nearjoin.results.blocks.Block;
import nearjoin.results.format.Columns;
import nearjoin.results.format.Columns.Name;
import nearjoin.results.format.PairColumns;
import nearjoin.results.format.RecordColumns;
import nearjoin.results.query.Result;

/**
 * A {@link ResultDelta} restated against one base result, in the form that travels: every record is
 * named once, and of the dead versions only those that the base names are kept.
 *
 * @param removed indexes into the base's records
 * @param records what {@code pairs} and the merges' added members refer to
 */
record Changes(
    Threshold threshold, BitSet removed, RecordTable records, PairTable pairs, List<Merge> merges) {

  /** Base blocks that become one, with the pivot and the members of {@code added}. */
  record Merge(List<Integer> baseBlocks, Block added) {}

  void write(Columns.Writer out, Result base) {
    ByteWriter structure = out.column(Name.STRUCTURE).text(threshold.toString());
    out.recordSet(removed.stream().toArray());
    RecordColumns.write(records, out);
    PairColumns.write(pairs, out);
    structure.list(
        merges,
        merge -> {
          structure.list(merge.baseBlocks(), block -> structure.number(block));
          merge.added().write(out, knownPivot(base, merge.baseBlocks()));
        });
  }

  static Changes read(Columns.Reader in, Result base) {
    ByteReader structure = in.column(Name.STRUCTURE);
    Threshold threshold = Threshold.parse(structure.text());
    BitSet removed = new BitSet();
    Arrays.stream(in.recordSet(base.records().size())).forEach(removed::set);
    RecordTable records = RecordColumns.read(in);
    PairTable pairs = PairColumns.read(in, records, threshold);
    List<Merge> merges =
        structure.list(
            () -> {
              List<Integer> blocks =
                  structure.list(() -> structure.below(base.countedBlocks().size()));
              return new Merge(blocks, Block.read(in, records, knownPivot(base, blocks)));
            });
    return new Changes(threshold, removed, records, pairs, merges);
  }

  private static List<String> knownPivot(Result base, List<Integer> baseBlocks) {
    return baseBlocks.isEmpty() ? List.of() : base.blocks().pivot(baseBlocks.getFirst());
  }
}
