package nearjoin.cluster.resultstore;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import nearjoin.cluster.log.Call;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.store.Position;
import nearjoin.records.store.Snapshot;
import nearjoin.records.store.Snapshots;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.results.query.Lazy;

/**
 * Since cluster version 5. A voter's question to an office: what could a run's rules read of these
 * records at a cutoff? A result cannot tell, since it names only the records that match.
 *
 * <p>An answer lists the {@link Legibility.Columns} that occur. For each id follow its sequence
 * number, which is 0 without a record, and the place of its columns in that list. It is empty if
 * the office no longer keeps that cutoff.
 */
public record Legibilities(
    @JsonProperty("settings") MatchSettings settings,
    @JsonProperty("cutoff") Position cutoff,
    @JsonProperty("ids") List<String> ids) {
  public static final Call<Legibilities, byte[]> CALL =
      new Call<>(131, "review", Legibilities.class, byte[].class);

  private static final int IDS_IN_A_CALL = 1000;

  /** From so many of its writes, an office tells which columns it still has. */
  private static final int SAMPLED_WRITES = 2000;

  private static final int EMPTY_IN_A_LOST_COLUMN = 3;

  /** Leaves out the ids that the office cannot tell of. Throws if it does not answer. */
  public Map<String, Legibility> ask(StoreContext context, String office)
      throws InterruptedException {
    Map<String, Legibility> all = new HashMap<>();
    for (int from = 0; from < ids.size(); from += IDS_IN_A_CALL) {
      List<String> some = ids.subList(from, Math.min(ids.size(), from + IDS_IN_A_CALL));
      Legibilities question = new Legibilities(settings.at(office), cutoff, some);
      ByteReader in =
          new ByteReader(
              CALL.ask(context.transport(), office, question, context.timing().briefPatience()));
      if (in.remaining() == 0) {
        break;
      }
      List<Legibility.Columns> kinds = in.list(() -> Legibility.Columns.read(in));
      for (String id : some) {
        all.put(id, new Legibility(in.number(), kinds.get(in.below(kinds.size()))));
      }
    }
    return all;
  }

  /**
   * By id, the columns that records have {@linkplain Legibility#columnsLostSince lost} since an
   * earlier cutoff, if any. Throws if the office does not answer.
   */
  public Map<String, List<String>> askForColumnsLostSince(
      Position earlier, StoreContext context, String office) throws InterruptedException {
    Map<String, Legibility> now = ask(context, office);
    List<String> lacking =
        ids.stream()
            .filter(it -> now.containsKey(it) && !now.get(it).columns().lacking().isEmpty())
            .toList();
    Map<String, List<String>> lost = new TreeMap<>();
    new Legibilities(settings, earlier, lacking)
        .ask(context, office)
        .forEach(
            (id, then) ->
                lost.put(
                    id,
                    Objects.requireNonNull(now.get(id))
                        .columnsLostSince(then.columns().read(), then.columns().unnamed())
                        .toList()));
    lost.values().removeIf(List::isEmpty);
    return lost;
  }

  /** Under other settings, no record can lose a column. */
  public static boolean namesColumns(MatchSettings settings) {
    return settings.readsRoles() || !settings.namedFields().isEmpty();
  }

  public byte[] answer(Snapshots store) {
    return TokenDigests.unlessLost(() -> Optional.of(answer(store.at(cutoff)))).orElse(new byte[0]);
  }

  private byte[] answer(Snapshot records) {
    LegibilityReader reader =
        new LegibilityReader(settings, new Lazy<>(() -> columnsIn(records))::get);
    Map<Legibility.Columns, Integer> places = new LinkedHashMap<>();
    ByteWriter rows = new ByteWriter();
    for (String id : ids) {
      Optional<Version> version = records.get(id);
      Legibility.Columns columns =
          version.map(it -> reader.read(it.fields())).orElse(Legibility.Columns.NONE);
      rows.number(version.map(Version::sequence).orElse(0L))
          .number(places.computeIfAbsent(columns, _ -> places.size()));
    }
    ByteWriter out = new ByteWriter();
    return out.list(places.keySet(), it -> it.write(out)).raw(rows.toBytes()).toBytes();
  }

  /** Those that have a value, or are empty in too few records to tell. */
  private Set<String> columnsIn(Snapshot records) {
    long step = 1 + cutoff.sequence() / SAMPLED_WRITES;
    Set<String> filled = new HashSet<>();
    Map<String, Integer> empty = new HashMap<>();
    records.read(
        LongStream.iterate(1, it -> it <= cutoff.sequence(), it -> it + step).toArray(),
        version ->
            Fields.valuesByField(version.fields())
                .forEach(
                    (name, values) -> {
                      if (values.stream().allMatch(String::isBlank)) {
                        empty.merge(Legibility.nameOf(name), 1, Integer::sum);
                      } else {
                        filled.add(Legibility.nameOf(name));
                      }
                    }));
    empty.values().removeIf(it -> it >= EMPTY_IN_A_LOST_COLUMN);
    filled.addAll(empty.keySet());
    return filled;
  }
}
