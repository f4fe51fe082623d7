package nearjoin.lab.oracle;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;

/** The partners of some unsaved records, from a pass over the tokens of all saved ones. */
public final class PartnerOracle {
  /** A match shares so many of a record's prefix and the tokens that follow it. */
  private static final int SHARED_EARLY = 4;

  /** A saved record, and its score with an unsaved one. */
  public record Partner(String office, String id, int overlap, int union) {}

  private final MatchSettings settings;
  private final List<Set<String>> unsaved = new ArrayList<>();
  private final LongObjectHashMap<IntArrayList> byEarlyToken = new LongObjectHashMap<>();
  private final IntArrayList leastShared = new IntArrayList();
  private final List<Set<Partner>> found = new ArrayList<>();

  private PartnerOracle(List<byte[]> records, MatchSettings settings) {
    this.settings = settings;
    List<TokenSet> sets = records.stream().map(new Tokeniser(settings)::tokenise).toList();
    LongIntHashMap uses = new LongIntHashMap();
    sets.forEach(set -> hashesOf(set).forEach(hash -> uses.addTo(hash, 1)));
    for (TokenSet set : sets) {
      int overlap =
          (int)
              Math.ceilDiv((long) set.size() * settings.threshold().p(), settings.threshold().q());
      int shared = Math.min(SHARED_EARLY, overlap);
      for (long hash :
          hashesOf(set)
              .sorted(Comparator.comparingInt(uses::get))
              .limit(set.size() - overlap + shared)
              .toList()) {
        if (!byEarlyToken.containsKey(hash)) {
          byEarlyToken.put(hash, new IntArrayList());
        }
        byEarlyToken.get(hash).add(unsaved.size());
      }
      unsaved.add(Set.copyOf(set.tokens()));
      leastShared.add(shared);
      found.add(ConcurrentHashMap.newKeySet());
    }
  }

  /** Takes each unsaved record's fields, and one rule's settings. */
  public static List<Set<Partner>> partnersOf(
      List<byte[]> records, List<Batch> saved, MatchSettings settings) {
    PartnerOracle oracle = new PartnerOracle(records, settings);
    saved.parallelStream().forEach(oracle::compareWith);
    return oracle.found;
  }

  private void compareWith(Batch batch) {
    Tokeniser tokeniser = new Tokeniser(settings);
    batch
        .reader()
        .forEach(
            record ->
                compareWith(batch.office(), record.id(), tokeniser.tokenise(record.fields())));
  }

  private void compareWith(String office, String id, TokenSet saved) {
    LongIntHashMap shared = new LongIntHashMap();
    for (int at = 0; at < saved.size(); at++) {
      IntArrayList holders = byEarlyToken.get(saved.hash(at));
      for (int i = 0; holders != null && i < holders.size(); i++) {
        int record = holders.get(i);
        if (shared.addTo(record, 1) == leastShared.get(record)) {
          int overlap = (int) saved.tokens().stream().filter(unsaved.get(record)::contains).count();
          int union = saved.size() + unsaved.get(record).size() - overlap;
          if (settings.threshold().isMetBy(overlap, union)) {
            found.get(record).add(new Partner(office, id, overlap, union));
          }
        }
      }
    }
  }

  private static Stream<Long> hashesOf(TokenSet set) {
    return IntStream.range(0, set.size()).mapToObj(set::hash);
  }
}
