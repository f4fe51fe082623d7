package nearjoin.records.sources;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.Stamp;
import nearjoin.records.roles.ColumnRole;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.records.store.Snapshot;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.Coverage;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Tokeniser;
import org.jspecify.annotations.Nullable;

/**
 * Finds what would otherwise pass for "no duplicates": records without tokens under any rule, and
 * named fields that no record has. It reads only what was written since it last counted.
 */
public final class TokenCensus {
  public static final FileFormat FORMAT = new FileFormat("token-census", 1);

  /** A few seconds' work, for which a client can wait. */
  private static final long MAX_WRITES_AHEAD = 5_000_000;

  /**
   * The last count.
   *
   * @param withoutTokens a {@link SequenceSet} in one page, as release 0.4.0 kept it. Now empty
   * @param pagesWithoutTokens the same in many
   * @param witnesses for each field that is not missing, a live version that has it. Release 0.4.0
   *     kept none
   */
  private record Count(
      @JsonProperty("rules") String rules,
      @JsonProperty("settings") MatchSettings settings,
      @JsonProperty("position") Position position,
      @JsonProperty("without_tokens") byte[] withoutTokens,
      @JsonProperty("pages_without_tokens") @Nullable Map<Long, byte[]> pagesWithoutTokens,
      @JsonProperty("missing_fields") List<String> missingFields,
      @JsonProperty("witnesses") @Nullable Map<String, Long> witnesses) {
    SequenceSet without() {
      SequenceSet all = new SequenceSet();
      all.addAll(0, withoutTokens);
      Optional.ofNullable(pagesWithoutTokens).ifPresent(pages -> pages.forEach(all::addAll));
      return all;
    }
  }

  private final JsonFile<Count> file;
  private final RecordStore store;

  public TokenCensus(SealedFile file, Stamp stamp, RecordStore store) {
    this.file = new JsonFile<>(file, stamp, Count.class);
    this.store = store;
  }

  /** Counts now, under the last settings, so that the next cutoff has little left to read. */
  public synchronized void countAhead() {
    Optional<Count> last = file.read();
    Position now = store.position();
    if (now.sequence() - last.map(count -> count.position.sequence()).orElse(0L)
        <= MAX_WRITES_AHEAD) {
      at(now, last.map(Count::settings).orElse(MatchSettings.DEFAULT), Map.of());
    }
  }

  public synchronized InputReport at(
      Position cutoff, MatchSettings settings, Map<String, Long> sources) {
    String rules =
        Tokeniser.version(settings.revision())
            + (settings.rules().isEmpty() ? "" : " " + Coverage.VERSION)
            + settings.byRule().stream()
                .map(
                    it ->
                        " "
                            + it.values()
                            + " "
                            + it.fields()
                            + " "
                            + it.coverage()
                            + (it.same() == null ? "" : " " + it.same())
                            + (it.byRole() == null
                                ? ""
                                : " " + it.byRole() + it.columnsDigest() + ColumnRole.VERSION))
                .toList();
    Optional<Count> last =
        file.read()
            .filter(count -> count.rules.equals(rules) && precedes(store, count.position, cutoff));
    long counted = last.map(count -> count.position.sequence()).orElse(0L);
    SequenceSet without = last.map(Count::without).orElseGet(SequenceSet::new);

    Snapshot records = store.at(cutoff);
    FieldSearch search = new FieldSearch(settings);
    last.map(Count::witnesses).ifPresent(witnesses -> search.recheck(witnesses, records));
    if (!without.isEmpty()) {
      for (long dead : records.diedAfter(counted)) {
        without.remove(dead);
      }
    }
    records.partsAfter(counted).parallelStream()
        .forEach(part -> count(part, settings, without, search));
    // Older records can have only the fields that were found in them then.
    List<String> neverThere =
        last.filter(count -> count.witnesses != null)
            .map(Count::missingFields)
            .orElse(counted == 0 ? settings.namedFields() : List.of());
    if (!neverThere.containsAll(search.missing)) {
      records.scanAfter(
          0, version -> version <= counted && !neverThere.containsAll(search.missing), search::see);
    }
    List<String> missing = List.copyOf(search.missing);
    if (cutoff.sequence() > counted || last.map(Count::witnesses).isEmpty()) {
      file.tryToWrite(
          new Count(
              rules, settings, cutoff, new byte[0], without.toPages(), missing, search.witnesses));
    }
    return new InputReport(sources, without.size(), missing, List.of());
  }

  private static void count(
      Snapshot.Part part, MatchSettings settings, SequenceSet without, FieldSearch search) {
    List<Tokeniser> tokenisers = settings.byRule().stream().map(Tokeniser::new).toList();
    part.scan(
        _ -> true,
        version -> {
          if (tokenisers.stream().noneMatch(it -> it.hasTokens(version.fields()))) {
            synchronized (without) {
              without.add(version.sequence());
            }
          }
          search.see(version);
        });
  }

  /** Looks for one live version with each named field. Threads may share it. */
  private static final class FieldSearch {
    private final MatchSettings settings;
    private final List<String> missing;
    private final Map<String, Long> witnesses = new ConcurrentSkipListMap<>();

    FieldSearch(MatchSettings settings) {
      this.settings = settings;
      missing = new CopyOnWriteArrayList<>(settings.namedFields());
    }

    void recheck(Map<String, Long> earlier, Snapshot records) {
      records.read(earlier.values().stream().mapToLong(it -> it).sorted().toArray(), this::see);
    }

    void see(Version version) {
      for (String field : missing) {
        if (settings.hasField(version.fields(), field)) {
          witnesses.put(field, version.sequence());
          missing.removeIf(field::equals);
        }
      }
    }
  }

  static boolean precedes(RecordStore store, Position earlier, Position cutoff) {
    try {
      store.requireHistory(earlier);
      return earlier.sequence() <= cutoff.sequence();
    } catch (NearjoinException lostOrDropped) {
      return false;
    }
  }
}
