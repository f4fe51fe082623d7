package nearjoin.results.coding;

import java.util.List;
import nearjoin.common.codec.MixingCoder;
import nearjoin.results.blocks.Block;
import nearjoin.results.blocks.TokenSets;

/** A block's pivot, unless the reader knows it, and its members' tokens. */
public final class BlockCode {
  private BlockCode() {}

  /** The number tells it from the coder's other blocks. */
  public static void write(Block block, int number, List<String> knownPivot, MixingCoder out) {
    TokenSets sets = block.sets();
    MemberModel model = new MemberModel(out, codePivot(sets.pivot(), knownPivot, out), number);
    for (int member = 0; member < block.size(); member++) {
      model.codeExtra(model.codeMissing(sets.missing(member)), sets.extra(member));
    }
  }

  public static Block read(int[] records, int number, List<String> knownPivot, MixingCoder in) {
    List<String> pivot = codePivot(List.of(), knownPivot, in);
    MemberModel model = new MemberModel(in, pivot, number);
    TokenSets.Builder sets = new TokenSets.Builder(pivot);
    for (int member = 0; member < records.length; member++) {
      int[] missing = model.codeMissing(new int[0]);
      sets.add(missing, model.codeExtra(missing, List.of()));
    }
    return new Block(records, sets.build());
  }

  private static List<String> codePivot(List<String> pivot, List<String> known, MixingCoder coder) {
    return coder.field(Fields.IS_KNOWN_PIVOT).bit(pivot.equals(known))
        ? known
        : new WordModel(coder).code(pivot);
  }
}
