package nearjoin.join.signatures.office;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import nearjoin.join.shared.Ids;
import nearjoin.join.signatures.messages.IdAnswers;
import nearjoin.join.signatures.messages.IdRequest;
import nearjoin.join.signatures.messages.MemberAnswers;
import nearjoin.join.signatures.messages.MemberRequest;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.results.RecordRef;

/** Answers the leader's questions about versions, or about as many as a small heap holds. */
record NamedRecords(VersionReader versions, MatchSettings settings) {
  private static final int NAMES_AT_ONCE = 1024;
  private static final int ENOUGH_ID_CHARACTERS = 1 << 20;

  IdAnswers ids(IdRequest request) {
    return IdAnswers.of(read(request.names(), ENOUGH_ID_CHARACTERS, it -> it.id().length()));
  }

  MemberAnswers members(MemberRequest request) {
    Tokeniser tokeniser = new Tokeniser(settings);
    List<TokenSet> tokens = new ArrayList<>();
    List<RecordRef> records =
        read(
            request.versions().names(),
            MemberRequest.ENOUGH_TOKENS,
            version -> {
              tokens.add(tokeniser.tokenise(version.fields()));
              return tokens.getLast().size();
            });
    return MemberAnswers.of(request, records, tokens);
  }

  /** Reads versions until their weights add up to enough. */
  private List<RecordRef> read(long[] names, int enough, ToIntFunction<Version> weigh) {
    List<RecordRef> records = new ArrayList<>();
    for (long weight = 0; records.size() < names.length && weight < enough; ) {
      int end = Math.min(names.length, records.size() + NAMES_AT_ONCE);
      for (Version version : versions.read(Arrays.copyOfRange(names, records.size(), end))) {
        if (weight < enough) {
          records.add(new RecordRef("", version.sequence(), version.id(), Ids.kindOf(version)));
          weight += weigh.applyAsInt(version);
        }
      }
    }
    return records;
  }
}
