package nearjoin.verdicts.carrying;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.results.query.ResultRecords;
import nearjoin.verdicts.model.Fact;
import nearjoin.verdicts.model.Judgement;
import nearjoin.verdicts.model.Occurrence;
import nearjoin.verdicts.model.Reading;
import nearjoin.verdicts.model.Subject;

/**
 * Tells whether a subject may differ from its judged text in a way that only a later revision of
 * the tokeniser shows. The stored digests cannot, and the text is gone.
 */
record RevisionDoubt(OfficeAnswers answers, Judgement judgement, Occurrence now) {
  /** What revision 0 made of a lone T and F. */
  private static final byte[] TRUTH_VALUES = "{\"any\":[1,0]}".getBytes(UTF_8);

  /**
   * Takes a reading under which the tokens are as judged. Empty until the offices have answered.
   */
  Optional<Boolean> under(Reading judged) {
    int revision = now.reading().withoutWordSteps().revision();
    if (judged.revision() >= revision) {
      return Optional.of(false);
    } else if (revision >= MatchSettings.ROLES_REVISION) {
      // Signs, zeros and placeholders were dropped without a trace.
      return Optional.of(true);
    }
    MatchSettings words =
        judged
            .settings()
            .wordsOf(now.reading().same() == null ? now.reading().fields() : List.of());
    TokenSet traces = new Tokeniser(judged.settings().wordsOf(List.of())).tokenise(TRUTH_VALUES);
    Map<String, Position> cutoffs = now.run().cutoffs(now.subject().judged());
    return answers
        .of(
            rewritten(),
            office -> new HashedTokens(words, Objects.requireNonNull(cutoffs.get(office))))
        .map(
            told ->
                told.stream()
                    .anyMatch(it -> it.map(hashes -> hasAny(hashes, traces)).orElse(true)));
  }

  private List<Subject.Name> rewritten() {
    Map<String, Long> judgedUpTo =
        judgement.basis().stream()
            .flatMap(it -> it.shares().stream())
            .collect(Collectors.toMap(Fact.Share::office, it -> it.cutoff().sequence()));
    ResultRecords records = now.run().result().records();
    return Arrays.stream(now.subject().judged())
        .filter(it -> records.sequence(it) > judgedUpTo.getOrDefault(records.office(it), 0L))
        .mapToObj(now.run()::name)
        .toList();
  }

  private static boolean hasAny(long[] hashes, TokenSet tokens) {
    return IntStream.range(0, tokens.size())
        .anyMatch(at -> Arrays.binarySearch(hashes, tokens.hash(at)) >= 0);
  }
}
