package nearjoin.cluster.entities;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.records.store.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * The leader's question to an office: which of these records had it at a cutoff, or without one,
 * has it now? A bit for each.
 */
public record HeldIds(
    @JsonProperty("cutoff") @Nullable Position cutoff, @JsonProperty("ids") List<String> ids) {
  public static final Call<HeldIds, byte[]> CALL =
      new Call<>(185, EntityStore.PHASE, HeldIds.class, byte[].class);

  private static final int IDS_IN_A_CALL = 1000;

  /** Throws if the office does not answer, or cannot tell. */
  Set<String> ask(StoreContext context, String office) throws InterruptedException {
    Set<String> held = new HashSet<>();
    for (int from = 0; from < ids.size(); from += IDS_IN_A_CALL) {
      List<String> some = ids.subList(from, Math.min(ids.size(), from + IDS_IN_A_CALL));
      byte[] answer =
          CALL.ask(
              context.transport(),
              office,
              new HeldIds(cutoff, some),
              context.timing().briefPatience());
      BitSet.valueOf(answer).get(0, some.size()).stream().mapToObj(some::get).forEach(held::add);
    }
    return held;
  }

  public byte[] answer(RecordStore store) {
    Snapshot records = store.at(cutoff == null ? store.position() : cutoff);
    BitSet held = new BitSet();
    IntStream.range(0, ids.size())
        .filter(at -> records.get(ids.get(at)).isPresent())
        .forEach(held::set);
    return held.toByteArray();
  }
}
