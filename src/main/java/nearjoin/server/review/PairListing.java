package nearjoin.server.review;

import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Consumer;
import nearjoin.results.PairSink;
import nearjoin.results.query.PairDifference;
import nearjoin.results.query.PairFormat;
import nearjoin.results.query.PairWriter;
import nearjoin.results.query.Result;

/**
 * Some pairs, ready to be streamed.
 *
 * @param holder the result whose records and scores they are: for gone pairs, the base run's
 * @param title what they are, in a few words
 */
public record PairListing(Result holder, Consumer<PairSink> pairs, String title) {
  public static PairListing all(Result result) {
    return new PairListing(result, result::forEachPair, "all pairs");
  }

  public static PairListing ofCluster(Result result, long number) {
    int known = result.clusters().get(number).number();
    return new PairListing(
        result, sink -> result.forEachPairOfCluster(known, sink), "pairs of cluster " + number);
  }

  public static PairListing gained(Result base, Result result) {
    return new PairListing(
        result, sink -> new PairDifference(result, base).forEach(sink), "new pairs");
  }

  public static PairListing lost(Result base, Result result) {
    return new PairListing(
        base, sink -> new PairDifference(base, result).forEach(sink), "gone pairs");
  }

  public PairListing narrowedTo(Selection selection) {
    return new PairListing(
        holder,
        sink -> pairs.accept(selection.narrow(holder.records(), sink)),
        title + " (filter: " + selection.describe() + ")");
  }

  public void writeTo(OutputStream out, PairFormat format) throws IOException {
    PairWriter.write(holder, pairs, format, out);
  }
}
