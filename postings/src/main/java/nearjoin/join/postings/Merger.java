package nearjoin.join.postings;

import java.util.Arrays;
import java.util.List;
import nearjoin.join.postings.messages.OfficePlan;
import nearjoin.join.shared.Components;
import nearjoin.join.shared.VersionId;
import nearjoin.results.Blocks;

/**
 * Merges the shards' groups with each other and with the base run's blocks. In a merged group, a
 * base block appears as one negative member, so groups that touch it come together.
 */
record Merger(PassPlan plan) {
  List<long[]> merge(List<FinishedShard> shards) {
    Components merged = new Components();
    for (FinishedShard shard : shards) {
      for (long[] group : shard.report().groups()) {
        for (long name : group) {
          int block = baseBlock(name);
          merged.join(group[0], name);
          merged.join(block == Blocks.NONE ? name : ~block, name);
        }
      }
    }
    return merged.list();
  }

  /** A merged group without its base blocks. */
  static long[] names(long[] group) {
    return Arrays.stream(group).filter(member -> member >= 0).toArray();
  }

  /** The base blocks within a merged group. */
  static List<Integer> baseBlocks(long[] group) {
    return Arrays.stream(group).filter(member -> member < 0).mapToObj(m -> (int) ~m).toList();
  }

  /** The records of a merged group that are in no block yet. */
  long[] newcomers(long[] group) {
    return Arrays.stream(names(group)).filter(name -> baseBlock(name) == Blocks.NONE).toArray();
  }

  /** The pivot of one of the group's base blocks, or nothing if it has none. */
  List<String> basePivot(long[] group) {
    PassPlan.Night night = plan.night();
    return night == null || group[0] >= 0
        ? List.of()
        : night.base().blocks().pivot((int) ~group[0]);
  }

  private int baseBlock(long name) {
    PassPlan.Night night = plan.night();
    OfficePlan home = plan.offices().get(VersionId.office(name));
    return night == null || home.isNew(VersionId.sequence(name))
        ? Blocks.NONE
        : night.base().blocks().blockOf(home.name(), VersionId.sequence(name));
  }
}
