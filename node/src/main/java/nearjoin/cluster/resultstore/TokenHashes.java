package nearjoin.cluster.resultstore;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.cluster.log.Call;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.store.Position;
import nearjoin.records.store.Snapshot;
import nearjoin.records.store.Snapshots;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Tokeniser;

/**
 * A voter's question to an office: the sorted hashes of these records' tokens at a cutoff. A record
 * that is deleted, or that the rule leaves out, has none. Only offices of the second cluster
 * version answer it.
 *
 * <p>An answer has a list of hashes for each of the first ids, as many as fit. It is empty if the
 * office no longer keeps that cutoff.
 */
public record TokenHashes(
    @JsonProperty("settings") MatchSettings settings,
    @JsonProperty("cutoff") Position cutoff,
    @JsonProperty("ids") List<String> ids) {
  public static final Call<TokenHashes, byte[]> CALL =
      new Call<>(133, "review", TokenHashes.class, byte[].class);

  private static final int IDS_IN_A_CALL = 200;
  private static final int ENOUGH_BYTES = 64 << 10;

  /** Leaves out the ids that the office cannot tell of. Throws if it does not answer. */
  public Map<String, long[]> ask(StoreContext context, String office) throws InterruptedException {
    Map<String, long[]> hashes = new HashMap<>();
    for (int next = 0; next < ids.size(); ) {
      TokenHashes question =
          new TokenHashes(
              settings.at(office),
              cutoff,
              ids.subList(next, Math.min(ids.size(), next + IDS_IN_A_CALL)));
      ByteReader in =
          new ByteReader(
              CALL.ask(context.transport(), office, question, context.timing().briefPatience()));
      if (in.remaining() == 0) {
        break;
      }
      while (in.remaining() > 0) {
        hashes.put(
            ids.get(next++),
            LongStream.range(0, in.count()).map(_ -> in.fixed(Long.BYTES)).toArray());
      }
    }
    return hashes;
  }

  public byte[] answer(Snapshots store) {
    return TokenDigests.unlessLost(() -> Optional.of(answer(store.at(cutoff)))).orElse(new byte[0]);
  }

  private byte[] answer(Snapshot records) {
    Tokeniser tokeniser = new Tokeniser(settings);
    ByteWriter out = new ByteWriter();

    for (int at = 0; at < ids.size() && out.size() < ENOUGH_BYTES; at++) {
      out.list(
          records.get(ids.get(at)).stream()
              .map(it -> tokeniser.tokenise(it.fields()))
              .flatMap(it -> IntStream.range(0, it.size()).mapToObj(it::hash))
              .sorted()
              .toList(),
          hash -> out.fixed(hash, Long.BYTES));
    }
    return out.toBytes();
  }
}
