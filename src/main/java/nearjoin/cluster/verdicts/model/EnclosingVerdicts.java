package nearjoin.cluster.verdicts.model;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.stream.LongStream;

/**
 * Leads from a judged cluster to the larger ones that may have been marked distinct since. Those
 * can be filed under a record that no result has any more. It only grows, so views of one history
 * share it, and it reads no event until it is first asked.
 */
final class EnclosingVerdicts {
  private final LongObjectHashMap<LongArrayList> anchors = new LongObjectHashMap<>();
  private long serial;

  /** Their anchors, given that of the smaller cluster. */
  synchronized LongStream around(long anchor, VerdictView view) {
    if (view.serial() > serial) {
      view.withEventAfter(serial, EnclosingVerdicts::mayEnclose).forEach(this::add);
      serial = view.serial();
    }
    return LongStream.of(anchors.getOrDefault(anchor, new LongArrayList(0)).toArray());
  }

  /** A part has at least three records, and is not the whole. */
  static boolean mayEnclose(VerdictEvent event) {
    Verdict verdict = event.verdict();
    return event.size() > 3 && verdict != null && verdict.finding() == Verdict.Finding.DISTINCT;
  }

  private void add(SubjectHistory larger) {
    for (SubjectHistory smaller : larger.enclosed().toList()) {
      anchors.putIfAbsent(smaller.anchor(), new LongArrayList(1));
      LongArrayList known = anchors.get(smaller.anchor());
      if (!known.contains(larger.anchor())) {
        known.add(larger.anchor());
      }
    }
  }
}
