package nearjoin.join.signatures.plan;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.codec.Hashes;
import nearjoin.records.tokens.Threshold;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a cut that parts many sampled records and sends few both ways. Each try starts from one
 * record's words, and alternates between the best place for the cut and the weights that tell its
 * sides apart, as k-means does.
 */
final class CutFinder {
  private static final int TRIES = 16;
  private static final int PASSES = 5;
  private static final int MOST_RECORDS = 1500;

  /** A cut must part this many records for each that it sends both ways. */
  private static final double SPILL_COST = 4;

  private final List<SampledRecord> records;
  private final Threshold threshold;
  private final int listedCount;
  private @Nullable Cut best;
  private double bestGain;

  private CutFinder(List<SampledRecord> records, Threshold threshold, int listedCount) {
    int step = Math.ceilDiv(records.size(), MOST_RECORDS);
    this.records =
        IntStream.range(0, records.size() / step).mapToObj(i -> records.get(i * step)).toList();
    this.threshold = threshold;
    this.listedCount = listedCount;
  }

  static Optional<Cut> find(List<SampledRecord> records, Threshold threshold, int listedCount) {
    CutFinder finder = new CutFinder(records, threshold, listedCount);
    finder.place(new Cut.Size());
    for (int attempt = 0; attempt < TRIES; attempt++) {
      finder.tryFrom(attempt);
    }
    return Optional.ofNullable(finder.best);
  }

  private void tryFrom(int attempt) {
    byte[] weights = new byte[listedCount];
    for (int entry : records.get(Math.floorMod(Hashes.mix(attempt), records.size())).entries()) {
      weights[entry] = 1;
    }
    for (int pass = 0; pass < PASSES; pass++) {
      Optional<Cut> cleanest = place(new Cut.Words(weights));
      if (cleanest.isEmpty()) {
        return;
      }
      weights = weightsThatPart(cleanest.get(), attempt % 2 == 0 ? 0.06 : 0.25);
    }
  }

  /** Keeps the best cut so far, and returns the one that spills least for its smaller side. */
  private Optional<Cut> place(Cut.Score score) {
    int count = records.size();
    double[] points = new double[count];
    double[] lowFrom = new double[count];
    double[] highUpTo = new double[count];
    double reach = (double) (threshold.q() - threshold.p()) / (threshold.q() + threshold.p());
    for (int i = 0; i < count; i++) {
      points[i] = records.get(i).points(score);
      lowFrom[i] = points[i] - reach * records.get(i).size();
      highUpTo[i] = points[i] + reach * records.get(i).size();
    }
    Stream.of(points, lowFrom, highUpTo).forEach(Arrays::sort);
    Cut cleanest = null;
    double leastSpill = Double.MAX_VALUE;
    for (int at = (int) points[0], below = 0, low = 0, notHigh = 0; at < points[count - 1]; at++) {
      below = advance(points, below, at + 0.5);
      low = advance(lowFrom, low, at + 0.5);
      notHigh = advance(highUpTo, notHigh, at + 0.5);
      int both = low - notHigh;
      int smaller = Math.min(below, count - below);
      double gain = Math.min(notHigh, count - low) - SPILL_COST * both;
      if (gain > bestGain && smaller * 50 >= count) {
        bestGain = gain;
        best = new Cut(score, 2 * at + 1);
      }
      if ((both + 1.0) / smaller < leastSpill && smaller * 50 >= count) {
        leastSpill = (both + 1.0) / smaller;
        cleanest = new Cut(score, 2 * at + 1);
      }
    }
    return Optional.ofNullable(cleanest);
  }

  private static int advance(double[] ascending, int from, double limit) {
    int at = from;
    while (at < ascending.length && ascending[at] < limit) {
      at++;
    }
    return at;
  }

  /** Weighs each word whose shares of the two sides' records differ by more than {@code least}. */
  private byte[] weightsThatPart(Cut cut, double least) {
    int[][] uses = new int[2][listedCount];
    double[] sides = new double[2];
    for (SampledRecord record : records) {
      int side = 2 * record.points(cut.score()) > cut.halves() ? 1 : 0;
      sides[side]++;
      for (int entry : record.entries()) {
        uses[side][entry]++;
      }
    }
    byte[] weights = new byte[listedCount];
    for (int entry = 0; entry < listedCount; entry++) {
      double lean = uses[1][entry] / sides[1] - uses[0][entry] / sides[0];
      weights[entry] = (byte) (Math.abs(lean) > least ? Math.signum(lean) : 0);
    }
    return weights;
  }
}
