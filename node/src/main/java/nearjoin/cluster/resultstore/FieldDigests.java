package nearjoin.cluster.resultstore;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import nearjoin.cluster.log.Call;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.records.store.Position;
import nearjoin.records.store.Snapshots;
import nearjoin.records.tokens.Fields;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.results.TokenDigest;

/**
 * Like {@link TokenDigests}, but for each field of a record apart, whether it counts or not. Under
 * a rule by roles the digests are of each field's text, since the field may get any role, and no
 * one set of words shows all that the roles read.
 *
 * <p>An answer lists the names of the fields, and then for each id the places of its fields among
 * those, each with its digest. It lists none for a record that the office cannot tell of.
 *
 * @param texts since cluster version 4: asks for digests of the texts under any rule
 */
public record FieldDigests(
    @JsonProperty("settings") MatchSettings settings,
    @JsonProperty("cutoff") Position cutoff,
    @JsonProperty("ids") List<String> ids,
    @JsonProperty("texts") @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean texts) {
  public static final Call<FieldDigests, byte[]> CALL =
      new Call<>(132, "review", FieldDigests.class, byte[].class);

  private static final int IDS_IN_A_CALL = 200;

  /** Bounds an answer, and what a verdict stores. */
  private static final int MOST_CHARACTERS_OF_NAMES = 2000;

  public static boolean areFewEnough(Set<String> fields) {
    return fields.stream().mapToLong(it -> 1 + it.length()).sum() <= MOST_CHARACTERS_OF_NAMES;
  }

  /** For each id, the digests by field. Throws if the office does not answer. */
  public Map<String, Map<String, Long>> ask(StoreContext context, String office)
      throws InterruptedException {
    Map<String, Map<String, Long>> digests = new HashMap<>();
    for (int from = 0; from < ids.size(); from += IDS_IN_A_CALL) {
      List<String> some = ids.subList(from, Math.min(ids.size(), from + IDS_IN_A_CALL));
      FieldDigests question = new FieldDigests(settings, cutoff, some, texts);
      ByteReader in =
          new ByteReader(
              CALL.ask(context.transport(), office, question, context.timing().briefPatience()));
      List<String> names = in.list(in::text);
      for (String id : some) {
        Map<String, Long> byField = new HashMap<>();
        for (int left = in.count(); left > 0; left--) {
          byField.put(names.get(in.below(names.size())), in.fixed(Long.BYTES));
        }
        digests.put(id, byField);
      }
    }
    return digests;
  }

  public byte[] answer(Snapshots store) {
    Function<byte[], Map<String, Long>> byField =
        texts || settings.readsRoles() ? FieldDigests::ofTexts : ofTokens(new Tokeniser(settings));
    Map<String, Integer> places = new LinkedHashMap<>();
    ByteWriter records = new ByteWriter();
    for (String id : ids) {
      Map<String, Long> digests =
          TokenDigests.fields(store, cutoff, id)
              .map(byField)
              .filter(it -> areFewEnough(it.keySet()))
              .orElse(Map.of());
      records.list(
          digests.entrySet(),
          it ->
              records
                  .number(places.computeIfAbsent(it.getKey(), _ -> places.size()))
                  .fixed(it.getValue(), Long.BYTES));
    }
    ByteWriter out = new ByteWriter();
    return out.list(places.keySet(), out::text).raw(records.toBytes()).toBytes();
  }

  /** To a role, fields whose names differ in letter case are one, and an empty value is none. */
  private static Map<String, Long> ofTexts(byte[] record) {
    Map<String, ByteWriter> texts = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    Fields.valuesByField(record)
        .forEach(
            (name, values) ->
                values.stream()
                    .filter(it -> !it.isEmpty())
                    .forEach(it -> texts.computeIfAbsent(name, _ -> new ByteWriter()).text(it)));
    Map<String, Long> digests = new TreeMap<>();
    texts.forEach((name, text) -> digests.put(name, Hashes.digest(text.toBytes())));
    return digests;
  }

  /** A field without tokens is as good as none. */
  private static Function<byte[], Map<String, Long>> ofTokens(Tokeniser tokeniser) {
    return record -> {
      Map<String, Long> digests = new TreeMap<>();
      Fields.valuesByField(record)
          .forEach(
              (name, values) -> {
                List<String> tokens =
                    values.stream()
                        .flatMap(it -> tokeniser.words(it).stream())
                        .flatMap(it -> it.tokens().stream())
                        .distinct()
                        .toList();
                if (!tokens.isEmpty()) {
                  digests.put(name, TokenDigest.full(tokens));
                }
              });
      return digests;
    };
  }
}
