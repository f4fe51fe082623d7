package nearjoin.server.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.util.ArrayList;
import java.util.List;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.records.tokens.Values;

/** Reads the whole words of all fields, whatever a run's rules compare. For one thread. */
final class WordReader {
  private static final MatchSettings ALL_FIELDS =
      MatchSettings.DEFAULT.inRevision(MatchSettings.LATEST_REVISION);

  private final Tokeniser canonical = new Tokeniser(ALL_FIELDS);
  private final Tokeniser asWritten = new Tokeniser(ALL_FIELDS.with(Values.AS_WRITTEN));

  TokenSet canonical(String value) {
    return canonical.tokenise(asRecord(value));
  }

  TokenSet asWritten(String value) {
    return asWritten.tokenise(asRecord(value));
  }

  /**
   * In both readings, with those that {@link Parting} finds. The fields' canonical ones are first.
   */
  List<TokenSet> wordsOf(Version record) {
    List<TokenSet> words = new ArrayList<>();
    for (byte[] json : List.of(record.fields(), asRecord(record.id()))) {
      words.add(canonical.tokenise(json));
      words.add(asWritten.tokenise(json));
      Parting.of(json)
          .ifPresent(
              parted ->
                  words.addAll(List.of(canonical.tokenise(parted), asWritten.tokenise(parted))));
    }
    return words;
  }

  private static byte[] asRecord(String value) {
    String quoted = new String(JsonStringEncoder.getInstance().quoteAsString(value));
    return ("{\"value\":\"" + quoted + "\"}").getBytes(UTF_8);
  }
}
