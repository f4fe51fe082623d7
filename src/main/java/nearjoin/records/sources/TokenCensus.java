package nearjoin.records.sources;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.Stamp;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.records.store.Snapshot;
import nearjoin.records.tokens.Coverage;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Tokeniser;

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
   * @param withoutTokens a {@link BitSet} of sequence numbers
   */
  private record Count(
      @JsonProperty("rules") String rules,
      @JsonProperty("settings") MatchSettings settings,
      @JsonProperty("position") Position position,
      @JsonProperty("without_tokens") byte[] withoutTokens,
      @JsonProperty("missing_fields") List<String> missingFields) {}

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
        Tokeniser.version()
            + (settings.rules().isEmpty() ? "" : " " + Coverage.VERSION)
            + settings.byRule().stream()
                .map(it -> " " + it.values() + " " + it.fields() + " " + it.coverage())
                .toList();
    Optional<Count> last =
        file.read().filter(count -> count.rules.equals(rules) && precedes(count.position, cutoff));
    long counted = last.map(count -> count.position.sequence()).orElse(0L);
    BitSet without = last.map(count -> BitSet.valueOf(count.withoutTokens)).orElse(new BitSet());
    List<String> missing =
        new ArrayList<>(last.map(Count::missingFields).orElse(settings.namedFields()));

    Snapshot records = store.at(cutoff);
    if (!without.isEmpty()) {
      for (long dead : records.diedAfter(counted)) {
        without.clear(Math.toIntExact(dead));
      }
    }
    List<Tokeniser> tokenisers = settings.byRule().stream().map(Tokeniser::new).toList();
    records.scanAfter(
        counted,
        _ -> true,
        version -> {
          if (tokenisers.stream().noneMatch(it -> it.hasTokens(version.fields()))) {
            without.set(Math.toIntExact(version.sequence()));
          }
          missing.removeIf(field -> settings.hasField(version.fields(), field));
        });
    if (cutoff.sequence() > counted || last.isEmpty()) {
      file.tryToWrite(new Count(rules, settings, cutoff, without.toByteArray(), missing));
    }
    return new InputReport(sources, without.cardinality(), missing);
  }

  private boolean precedes(Position earlier, Position cutoff) {
    try {
      store.requireHistory(earlier);
      return earlier.sequence() <= cutoff.sequence();
    } catch (NearjoinException lostOrDropped) {
      return false;
    }
  }
}
