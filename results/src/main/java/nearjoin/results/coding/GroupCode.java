package nearjoin.results.coding;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.MixingCoder;

/** Groups of versions that share none: for each version, its group's number against the last. */
public final class GroupCode {
  private static final int NONE = -1;

  private GroupCode() {}

  /** Each group ascends. A reader gives none. */
  public static List<int[]> code(List<int[]> given, int versions, MixingCoder coder) {
    int count = coder.field(Fields.COUNT).count(given.size());
    int[] groupOf = new int[count == 0 ? 0 : versions];
    Arrays.fill(groupOf, NONE);
    for (int group = 0; group < given.size(); group++) {
      for (int member : given.get(group)) {
        groupOf[member] = group;
      }
    }
    List<IntArrayList> groups = Stream.generate(IntArrayList::new).limit(count).toList();
    int history = 0;
    int last = 0;
    int lastStep = 0;
    for (int version = 0; version < groupOf.length; version++) {
      coder.field(Fields.IN_GROUP).given(history & 3).given(history & 0xfff);
      history = history << 1 | (coder.bit(groupOf[version] != NONE) ? 1 : 0);
      if ((history & 1) == 1) {
        coder.field(Fields.GROUP).given(history & 7).given(MixingCoder.magnitude(lastStep));
        int ahead = Math.floorMod(groupOf[version] - last, count);
        long step = coder.signed(2L * ahead > count ? ahead - count : ahead);
        if (Math.abs(step) > count) {
          throw ByteReader.malformed("an unknown group");
        }
        last = Math.floorMod(last + step, count);
        lastStep = (int) Math.abs(step);
        groups.get(last).add(version);
      }
    }
    return groups.stream().map(IntArrayList::toArray).toList();
  }
}
