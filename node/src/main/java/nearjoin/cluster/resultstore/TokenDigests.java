package nearjoin.cluster.resultstore;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import nearjoin.cluster.log.Call;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Position;
import nearjoin.records.store.Snapshots;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.results.TokenDigest;

/**
 * A voter's question to an office: which tokens had these records at a cutoff? Each answer is a
 * full {@link TokenDigest}, or {@link #UNKNOWN}.
 */
public record TokenDigests(
    @JsonProperty("settings") MatchSettings settings,
    @JsonProperty("cutoffs") List<Position> cutoffs,
    @JsonProperty("ids") List<String> ids) {
  public static final Call<TokenDigests, byte[]> CALL =
      new Call<>(25, ResultStore.PHASE, TokenDigests.class, byte[].class);

  /** The office had no such record then, or no longer keeps that cutoff. */
  public static final long UNKNOWN = TokenDigest.UNKNOWN;

  private static final int IDS_IN_A_CALL = 1000;

  /** For each id, its digest at each cutoff. Throws if the office does not answer. */
  public Map<String, long[]> ask(StoreContext context, String office) throws InterruptedException {
    Map<String, long[]> digests = new HashMap<>();
    for (int from = 0; from < ids.size(); from += IDS_IN_A_CALL) {
      List<String> some = ids.subList(from, Math.min(ids.size(), from + IDS_IN_A_CALL));
      TokenDigests question = new TokenDigests(settings.at(office), cutoffs, some);
      ByteReader in =
          new ByteReader(
              CALL.ask(context.transport(), office, question, context.timing().briefPatience()));
      some.forEach(
          id -> digests.put(id, cutoffs.stream().mapToLong(_ -> in.fixed(Long.BYTES)).toArray()));
    }
    return digests;
  }

  public byte[] answer(Snapshots store) {
    Tokeniser tokeniser = new Tokeniser(settings);
    ByteWriter out = new ByteWriter();
    for (String id : ids) {
      for (Position cutoff : cutoffs) {
        out.fixed(
            fields(store, cutoff, id)
                .map(it -> TokenDigest.full(tokeniser.tokenise(it).tokens()))
                .orElse(UNKNOWN),
            Long.BYTES);
      }
    }
    return out.toBytes();
  }

  static Optional<byte[]> fields(Snapshots store, Position cutoff, String id) {
    return unlessLost(() -> store.at(cutoff).get(id).map(Version::fields));
  }

  /** Empty if the store no longer has the cutoff that is read. */
  static <T> Optional<T> unlessLost(Supplier<Optional<T>> reading) {
    try {
      return reading.get();
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.STATE_LOST || e.code() == ErrorCode.RECORDS_LOST) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
