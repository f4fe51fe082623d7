package nearjoin.results.blocks;

import nearjoin.results.format.Columns;
import nearjoin.results.format.Columns.Name;

/**
 * What is costly to learn about a block, and is therefore stored with it.
 *
 * @param partners how many partners each member has in the block
 * @param groups for each member, the first member of those that the block's pairs connect it to
 */
public record BlockCounts(PairTotals total, int[] partners, int[] groups) {
  public void write(Columns.Sink out) {
    total.write(out.column(Name.STRUCTURE));
    out.column(Name.STRUCTURE).number(partners.length);
    for (int member = 0; member < partners.length; member++) {
      out.column(Name.PARTNER_COUNTS).number(partners[member]);
      out.column(Name.GROUPS).number(groups[member] == member ? 0 : groups[member] + 1);
    }
  }

  public static BlockCounts read(Columns.Source in) {
    PairTotals total = PairTotals.read(in.column(Name.STRUCTURE));
    int[] partners = new int[in.countOf(Name.GROUPS)];
    int[] groups = new int[partners.length];
    for (int member = 0; member < partners.length; member++) {
      partners[member] = in.column(Name.PARTNER_COUNTS).below(partners.length);
      int code = in.column(Name.GROUPS).below(member + 1);
      groups[member] = code == 0 ? member : code - 1;
    }
    return new BlockCounts(total, partners, groups);
  }
}
