package nearjoin.server.review;

import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import nearjoin.cluster.verdicts.Verdict;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.results.RecordRef;
import nearjoin.results.Score;
import nearjoin.results.query.ResultRecords;
import nearjoin.server.node.Control;
import nearjoin.server.node.PinnedResult;
import org.jspecify.annotations.Nullable;

/** A pair's records as they were in its run, fetched from their homes, with what differs marked. */
public record Comparison(
    long run,
    int overlap,
    int union,
    BigDecimal jaccard,
    List<Side> sides,
    @Nullable Verdict verdict) {

  /**
   * One of the two records. Nothing is marked unless both could be fetched.
   *
   * @param notice why there are no fields
   */
  public record Side(
      String office, String id, long sequence, List<MarkedField> fields, @Nullable String notice) {}

  private record Fetched(RecordRef ref, byte @Nullable [] fields, @Nullable String notice) {}

  public static Comparison of(PinnedResult pinned, Control control, PairName name)
      throws InterruptedException {
    RunReview review = new RunReview(pinned, control);
    int[] pair = review.recordsOfPair(name);
    ResultRecords records = pinned.result().records();
    int named = records.office(pair[0]).equals(name.officeA()) ? 0 : 1;
    List<RecordRef> refs = List.of(records.ref(pair[named]), records.ref(pair[1 - named]));
    List<Fetched> both = Parallel.map(refs.size(), at -> fetch(pinned, control, refs.get(at)));
    Tokeniser tokeniser = new Tokeniser(pinned.report().settings());
    Score score = pinned.result().score(pair[0], pair[1]).orElseThrow();
    return new Comparison(
        review.run(),
        score.overlap(),
        score.union(),
        score.jaccard(),
        List.of(
            side(both.getFirst(), both.getLast(), tokeniser),
            side(both.getLast(), both.getFirst(), tokeniser)),
        review.verdicts().on(pair));
  }

  private static Fetched fetch(PinnedResult pinned, Control control, RecordRef ref)
      throws InterruptedException {
    String office = ref.office();
    try {
      int incarnation = Objects.requireNonNull(pinned.report().cutoffs().get(office)).incarnation();
      return new Fetched(
          ref, control.fetchVersion(office, incarnation, ref.sequence()).fields(), null);
    } catch (NearjoinException e) {
      String notice =
          e.code() == ErrorCode.UNREACHABLE
              ? office + " is down or cut off, so its record cannot be shown now."
              : office + " cannot show this version: " + e.getMessage();
      return new Fetched(ref, null, notice);
    }
  }

  private static Side side(Fetched own, Fetched other, Tokeniser tokeniser) {
    Predicate<String> shared =
        other.fields() == null
            ? _ -> true
            : Set.copyOf(tokeniser.tokenise(other.fields()).tokens())::contains;
    List<MarkedField> fields =
        own.fields() == null ? List.of() : MarkedField.allOf(own.fields(), tokeniser, shared);
    RecordRef ref = own.ref();
    return new Side(ref.office(), ref.id(), ref.sequence(), fields, own.notice());
  }
}
