package nearjoin.join.signatures.leader;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import nearjoin.join.shared.Components;
import nearjoin.results.Blocks;

/**
 * Versions that belong in one block, merged from all cells' groups and the base run's blocks.
 *
 * @param newcomers those that are in no block yet, ascending
 */
record BlockGroup(List<Integer> baseBlocks, long[] newcomers) {
  /** In the union below, a base block appears as one negative member. */
  static List<BlockGroup> allOf(Accounts accounts, BaseNames names) {
    LongUnaryOperator nodeOf =
        version -> {
          int block = names.blockOf(version);
          return block == Blocks.NONE ? version : ~block;
        };
    Components merged = new Components();
    accounts
        .pages()
        .flatMap(page -> page.groups().stream())
        .map(group -> Arrays.stream(group).map(nodeOf).toArray())
        .forEach(group -> Arrays.stream(group).forEach(node -> merged.join(group[0], node)));
    return merged.list().stream()
        .map(
            group ->
                new BlockGroup(
                    Arrays.stream(group)
                        .filter(node -> node < 0)
                        .mapToObj(node -> (int) ~node)
                        .toList(),
                    Arrays.stream(group).filter(node -> node >= 0).toArray()))
        .toList();
  }
}
