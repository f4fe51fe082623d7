package nearjoin.server.review;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import nearjoin.results.PairSink;
import nearjoin.results.Score;
import nearjoin.results.query.PairDifference;
import nearjoin.results.query.PairFormat;
import nearjoin.results.query.PairWriter;
import nearjoin.results.query.Result;
import nearjoin.server.node.voter.PinnedResult;

/**
 * Some pairs, ready to be streamed.
 *
 * @param holder the result whose records and scores they are: for gone pairs, the base run's
 * @param words what they are, as parts of a file's name
 * @param withRule whether lines end in their rule
 */
public record PairListing(
    Result holder, Consumer<PairSink> pairs, List<String> words, boolean withRule) {
  /** For each member of a block that is expanded, and perhaps compared with another run's. */
  private static final long MEMBER_BYTES = 250;

  /** Takes pairs, and may wait for offices or its reader. */
  interface SlowSink {
    void accept(Worklist.Pair pair) throws IOException, InterruptedException;
  }

  /** Carries a checked exception out of a {@code PairSink}. */
  private static final class Interrupted extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  public static PairListing selected(Review review, Selection selection) {
    Result result = review.result();
    boolean everything =
        !selection.concernsWholeClusters() && !selection.concernsPairs() && !review.isLimited();
    Consumer<PairSink> pairs =
        everything
            ? result::forEachPair
            : sink ->
                selection
                    .clusters(review)
                    .numbers()
                    .forEach(it -> result.forEachPairOfCluster(it, sink));
    return new PairListing(result, pairs, List.of(), result.hasRules())
        .withPairFilters(review, selection);
  }

  public static PairListing ofCluster(Review review, long number, Selection selection) {
    int known = review.cluster(number).number();
    return new PairListing(
            review.result(),
            sink -> review.result().forEachPairOfCluster(known, sink),
            List.of("cluster-" + number),
            review.result().hasRules())
        .narrowedTo(review, selection);
  }

  public static PairListing gained(Result base, Review review, Selection selection) {
    Result result = review.result();
    return new PairListing(
            result,
            sink -> new PairDifference(result, base).forEach(sink),
            List.of("new"),
            result.hasRules())
        .narrowedTo(review, selection);
  }

  /** The filters apply as they do in the base run, which a first run lacks. */
  public static PairListing lost(Optional<PinnedResult> base, Review review, Selection unchecked) {
    review.requireComplete("which pairs are gone");
    Review before = base.map(review::at).orElse(review);
    Result earlier = before.result();
    return new PairListing(
            earlier,
            base.isEmpty()
                ? _ -> {}
                : sink -> new PairDifference(earlier, review.result()).forEach(sink),
            List.of("gone"),
            earlier.hasRules() || review.result().hasRules())
        .narrowedTo(before, unchecked.checkedAgainstEither(review, before));
  }

  /** Keeps the pairs that the user may see and that pass the filters, in the holder's review. */
  private PairListing narrowedTo(Review review, Selection selection) {
    if (!selection.concernsWholeClusters()) {
      return withPairFilters(review, selection);
    }
    Consumer<PairSink> ofSelectedClusters =
        sink -> {
          IntPredicate selected = selection.byCluster(review);
          pairs.accept(
              (a, b, overlap, union) -> {
                if (selected.test(a)) {
                  sink.accept(a, b, overlap, union);
                }
              });
        };
    return new PairListing(holder, ofSelectedClusters, words, withRule)
        .withPairFilters(review, selection);
  }

  private PairListing withPairFilters(Review review, Selection selection) {
    PairFilter filter = new PairFilter(review, selection);
    Consumer<PairSink> passing =
        sink ->
            pairs.accept(
                (a, b, overlap, union) -> {
                  if (filter.passes(a, b, overlap, union)) {
                    sink.accept(a, b, overlap, union);
                  }
                });
    return new PairListing(
        holder,
        filter.passesAll() ? pairs : passing,
        Stream.concat(words.stream(), selection.words().stream()).toList(),
        withRule);
  }

  /** About the most that listing and writing them takes at a time. */
  public long heapBytes() {
    return PairWriter.heapBytes(holder) + MEMBER_BYTES * holder.summary().largestCluster();
  }

  void forEach(SlowSink sink) throws IOException, InterruptedException {
    try {
      pairs.accept(
          (a, b, overlap, union) -> {
            try {
              sink.accept(new Worklist.Pair(a, b, new Score(overlap, union)));
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            } catch (InterruptedException _) {
              throw new Interrupted();
            }
          });
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (Interrupted _) {
      throw new InterruptedException();
    }
  }

  public void writeTo(OutputStream out, PairFormat format) throws IOException {
    PairWriter.write(holder, pairs, format, withRule, out);
  }
}
