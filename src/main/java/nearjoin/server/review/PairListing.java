package nearjoin.server.review;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import nearjoin.results.PairSink;
import nearjoin.results.query.PairDifference;
import nearjoin.results.query.PairFormat;
import nearjoin.results.query.PairWriter;
import nearjoin.results.query.Result;
import nearjoin.results.query.ResultRecords;

/**
 * Some pairs, ready to be streamed.
 *
 * @param holder the result whose records and scores they are: for gone pairs, the base run's
 * @param words what they are, as parts of a file's name
 * @param withRule whether lines end in their rule
 */
public record PairListing(
    Result holder, Consumer<PairSink> pairs, List<String> words, boolean withRule) {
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
        .narrowedTo(review, selection);
  }

  public static PairListing ofCluster(Review review, long number) {
    int known = review.cluster(number).number();
    return new PairListing(
        review.result(),
        sink -> review.result().forEachPairOfCluster(known, sink),
        List.of("cluster-" + number),
        review.result().hasRules());
  }

  public static PairListing gained(Result base, Result result) {
    return new PairListing(
        result,
        sink -> new PairDifference(result, base).forEach(sink),
        List.of("new"),
        result.hasRules());
  }

  public static PairListing lost(Result base, Result result) {
    return new PairListing(
        base,
        sink -> new PairDifference(base, result).forEach(sink),
        List.of("gone"),
        base.hasRules() || result.hasRules());
  }

  /** Keeps the pairs that the user may see, and that pass the filters of single pairs. */
  public PairListing narrowedTo(Review review, Selection selection) {
    ResultRecords records = holder.records();
    IntPredicate visible = record -> !review.isLimited() || review.sees(records.office(record));
    Function<PairSink, PairSink> narrow =
        !selection.concernsPairs() && !review.isLimited()
            ? sink -> sink
            : sink ->
                (a, b, overlap, union) -> {
                  if (selection.wantsScore(overlap, union)
                      && (selection.wants(records, a) || selection.wants(records, b))
                      && (visible.test(a) || visible.test(b))) {
                    sink.accept(a, b, overlap, union);
                  }
                };
    return new PairListing(
        holder,
        sink -> pairs.accept(narrow.apply(sink)),
        Stream.concat(words.stream(), selection.words().stream()).toList(),
        withRule);
  }

  public void writeTo(OutputStream out, PairFormat format) throws IOException {
    PairWriter.write(holder, pairs, format, withRule, out);
  }
}
