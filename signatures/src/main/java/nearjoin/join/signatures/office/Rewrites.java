package nearjoin.join.signatures.office;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.shared.Ids;
import nearjoin.join.shared.TokenisingScan;
import nearjoin.join.signatures.messages.LoggedCutoff;
import nearjoin.join.signatures.messages.SuccessorRequest;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.records.store.Position;
import nearjoin.records.store.Positions;
import nearjoin.records.store.Snapshot;
import nearjoin.records.store.Snapshots;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;
import org.jspecify.annotations.Nullable;

/**
 * Takes a lineage to its next cut. A write that kept a record's tokens is no death and no birth.
 */
record Rewrites(Snapshots store, MatchSettings settings, ManifestFolder files) {
  /**
   * A dead version takes up to 128 bytes while it is compared, with what the collector wastes
   * around large arrays, and so many get an eighth of the heap. Each such piece reads the new
   * versions again. The store reserves 60 bytes or more for a changed record, so there are at most
   * 13 pieces.
   */
  private static final int COMPARED_AT_ONCE =
      (int) Math.min(Runtime.getRuntime().maxMemory() / 1024, 1 << 26);

  /**
   * What became of some dead versions: the aliases after them, and those that no rewrite follows.
   */
  private record Outcome(Aliases aliases, long[] deadNames, int deaths) {}

  private record Content(long sequence, long idHash, long hash, boolean hasTokens) {}

  Lineage advance(Lineage lineage, LoggedCutoff cut) {
    Position before = lineage.entries().getLast().cut().position();
    long[] died = store.at(cut.position()).diedAfter(before.sequence());
    Aliases aliases = lineage.aliases();
    int named = 0;
    long deaths = 0;
    for (int from = 0; from < died.length; from += COMPARED_AT_ONCE) {
      long[] piece = Arrays.copyOfRange(died, from, Math.min(died.length, from + COMPARED_AT_ONCE));
      Outcome outcome = compare(piece, aliases, before, cut);
      aliases = outcome.aliases();
      deaths += outcome.deaths();
      // The names take the room of the versions that are done with.
      System.arraycopy(outcome.deadNames(), 0, died, named, outcome.deadNames().length);
      named += outcome.deadNames().length;
    }
    Arrays.sort(died, 0, named);
    return lineage.with(
        cut, new Lineage.Deaths(Arrays.copyOf(died, named), deaths), aliases, files);
  }

  private Outcome compare(long[] died, Aliases aliases, Position before, LoggedCutoff cut) {
    Snapshot now = store.at(cut.position());
    long[] formerNames = Arrays.stream(died).map(aliases.cursor(files)::nameOf).toArray();
    LongIntHashMap diedById = new LongIntHashMap(died.length);
    LongArrayList contents = new LongArrayList(died.length);
    BitSet signed = new BitSet();
    new TokenisingScan<>(
            settings,
            Rewrites::contentOf,
            content -> {
              // No other node has heard of a version without tokens, so its name need not last.
              if (content.hasTokens()) {
                diedById.put(content.idHash(), contents.size());
              }
              signed.set(contents.size(), content.hasTokens());
              contents.add(content.hash());
            })
        .over(versions -> store.at(before).read(died, versions));
    if (contents.size() != died.length) {
      throw new NearjoinException(ErrorCode.STATE_LOST, "The store has dropped a cut's versions.");
    }

    BitSet rewritten = new BitSet();
    LongArrayList sequences = new LongArrayList();
    LongArrayList names = new LongArrayList();
    new TokenisingScan<>(
            settings,
            Rewrites::contentOf,
            content -> {
              int earlier = diedById.get(content.idHash());
              if (contents.get(earlier) == content.hash()) {
                rewritten.set(earlier);
                sequences.add(content.sequence());
                names.add(formerNames[earlier]);
              }
            })
        .over(
            versions ->
                now.scanAfter(
                    before.sequence(),
                    _ -> !diedById.isEmpty(),
                    version -> {
                      if (diedById.containsKey(hashOf(version.id()))) {
                        versions.accept(version);
                      }
                    }));

    long[] deadNames =
        IntStream.range(0, died.length)
            .filter(i -> signed.get(i) && !rewritten.get(i))
            .mapToLong(i -> formerNames[i])
            .toArray();
    return new Outcome(
        aliases.after(cut.run(), died, sequences.toArray(), names.toArray(), files),
        deadNames,
        died.length - rewritten.cardinality());
  }

  /** See {@link SuccessorRequest}. At a lineage's first cut, a name is a sequence number. */
  List<Long> successors(SuccessorRequest request, Position firstCut) {
    Snapshot now = store.at(firstCut);
    Position since = request.since();
    // A loss of later writes leaves the history up to there as it was.
    Snapshot before =
        since == null ? null : ifRetained(Positions.inIncarnation(since, firstCut.incarnation()));
    Tokeniser tokeniser = new Tokeniser(settings);
    long cutoff = since == null ? Long.MAX_VALUE : since.sequence();
    Map<String, Long> names = new HashMap<>();
    Map<String, Content> writtenSince = new LinkedHashMap<>();
    now.getAll(
        request.ids(),
        version -> {
          if (version.sequence() <= cutoff) {
            names.put(version.id(), version.sequence());
          } else if (before != null) {
            writtenSince.put(version.id(), contentOf(version, tokeniser));
          }
        });
    Objects.requireNonNullElse(before, now)
        .getAll(
            List.copyOf(writtenSince.keySet()),
            old -> {
              Content later = Objects.requireNonNull(writtenSince.get(old.id()));
              if (later.hash() == contentOf(old, tokeniser).hash()) {
                names.put(old.id(), later.sequence());
              }
            });
    return request.ids().stream().map(id -> names.getOrDefault(id, 0L)).toList();
  }

  /** Voters that were restored may build on a cutoff that the store has dropped. */
  private @Nullable Snapshot ifRetained(Position cutoff) {
    try {
      return store.at(cutoff);
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.STATE_LOST) {
        return null;
      }
      throw e;
    }
  }

  /** Covers all that a result knows of a version: its id, its kind and its tokens. */
  private static Content contentOf(Version version, Tokeniser tokeniser) {
    TokenSet tokens = tokeniser.tokenise(version.fields());
    long[] hashes = IntStream.range(0, tokens.size()).mapToLong(tokens::hash).sorted().toArray();
    long hash =
        Hashing.xxh3_64()
            .hashStream()
            .putString(version.id())
            .putString(Ids.kindOf(version))
            .putLongArray(hashes)
            .getAsLong();
    return new Content(version.sequence(), hashOf(version.id()), hash, tokens.size() > 0);
  }

  private static long hashOf(String id) {
    return Hashing.xxh3_64().hashCharsToLong(id);
  }
}
