package nearjoin.join.signatures.office;

import java.util.List;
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
import nearjoin.results.TokenDigest;

/** Answers the leader's questions about versions, or about as many as a small heap holds. */
record NamedRecords(VersionReader versions, MatchSettings settings) {
  private static final int MOST_ID_CHARACTERS = 1 << 20;

  /** A token weighs its text, or this much for its place in a {@link TokenSet}. */
  private static final int TOKEN_BYTES = 16;

  private record Member(RecordRef record, TokenSet tokens) {}

  IdAnswers ids(IdRequest request) {
    FittingPrefix<RecordRef> records = new FittingPrefix<>(MOST_ID_CHARACTERS);
    versions.readSideBySide(
        request.names(),
        records::mayTake,
        () -> {
          Tokeniser tokeniser = new Tokeniser(settings);
          return (version, at) -> {
            RecordRef record = refOf(version);
            if (request.withDigests() && records.mayTake(at)) {
              record =
                  record.withDigest(TokenDigest.of(tokeniser.tokenise(version.fields()).tokens()));
            }
            records.add(at, record, record.id().length() + record.kind().length());
          };
        });
    return IdAnswers.of(records.list(), request.withDigests());
  }

  MemberAnswers members(MemberRequest request) {
    Tokeniser tokeniser = new Tokeniser(settings);
    FittingPrefix<Member> fitting =
        new FittingPrefix<>((long) TOKEN_BYTES * MemberRequest.ENOUGH_TOKENS);
    versions.read(
        request.versions().names(),
        fitting::mayTake,
        (version, at) -> {
          if (fitting.mayTake(at)) {
            TokenSet tokens = tokeniser.tokenise(version.fields());
            long weight = Math.max((long) TOKEN_BYTES * tokens.size(), tokens.textBytes());
            fitting.add(at, new Member(refOf(version), tokens), weight);
          }
        });
    List<Member> members = fitting.list();
    return MemberAnswers.of(
        request,
        members.stream().map(Member::record).toList(),
        members.stream().map(Member::tokens).toList());
  }

  private static RecordRef refOf(Version version) {
    return new RecordRef("", version.sequence(), version.id(), Ids.kindOf(version));
  }
}
