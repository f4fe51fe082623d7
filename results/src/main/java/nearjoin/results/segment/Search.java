package nearjoin.results.segment;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Looks for many names in many segments, each of which has a hash index. The names are sorted by
 * hash and dealt to the cores, so that each core reads one short stretch of each index in order.
 */
public final class Search {
  public static final long ABSENT = -1;

  private static final int NAMES_PER_PIECE = 1 << 14;
  private static final int SAMPLED_NAMES = 64;

  /** Looks into one segment. */
  public interface Index {
    /** The live record or row that has the name, or a negative number. */
    int find(int name, int office, long hash);
  }

  private Search() {}

  /** For each wanted name, its segment's place and its own place there, or {@link #ABSENT}. */
  public static long[] find(
      int[] wanted, IntUnaryOperator officeOf, IntToLongFunction hashOf, List<Index> segments) {
    long[] found = new long[wanted.length];
    Arrays.fill(found, ABSENT);
    if (segments.isEmpty() || wanted.length == 0) {
      return found;
    }
    long[] byHash = new long[wanted.length];
    Arrays.setAll(byHash, at -> (hashOf.applyAsLong(wanted[at]) & (-1L << Integer.SIZE)) | at);
    Arrays.parallelSort(byHash);
    int[] places = likeliestFirst(wanted, officeOf, hashOf, segments);
    IntStream.range(0, Math.ceilDiv(wanted.length, NAMES_PER_PIECE))
        .parallel()
        .forEach(
            piece -> {
              int from = piece * NAMES_PER_PIECE;
              int[] open = new int[Math.min(NAMES_PER_PIECE, wanted.length - from)];
              Arrays.setAll(open, at -> (int) byHash[from + at]);
              new Piece(wanted, open, officeOf, hashOf).search(segments, places, found);
            });
    return found;
  }

  public static long at(int place, int own) {
    return (long) place << Integer.SIZE | own;
  }

  public static int place(long found) {
    return (int) (found >>> Integer.SIZE);
  }

  public static int own(long found) {
    return (int) found;
  }

  /** Records that were written together tend to change together. */
  private static int[] likeliestFirst(
      int[] wanted, IntUnaryOperator officeOf, IntToLongFunction hashOf, List<Index> segments) {
    int[] newestFirst =
        IntStream.range(0, segments.size()).map(it -> segments.size() - 1 - it).toArray();
    if (wanted.length < NAMES_PER_PIECE) {
      return newestFirst;
    }
    int[] sample =
        IntStream.range(0, SAMPLED_NAMES)
            .map(at -> wanted[wanted.length / SAMPLED_NAMES * at])
            .toArray();
    IntStream hits =
        Arrays.stream(find(sample, officeOf, hashOf, segments))
            .filter(it -> it != ABSENT)
            .mapToInt(Search::place);
    return IntStream.concat(hits, Arrays.stream(newestFirst)).distinct().toArray();
  }

  /** One core's names, side by side. Those that are found drop out. */
  private static final class Piece {
    private final int[] open;
    private final int[] names;
    private final int[] offices;
    private final long[] hashes;

    Piece(int[] wanted, int[] open, IntUnaryOperator officeOf, IntToLongFunction hashOf) {
      this.open = open;
      names = Arrays.stream(open).map(at -> wanted[at]).toArray();
      offices = Arrays.stream(names).map(officeOf).toArray();
      hashes = Arrays.stream(names).mapToLong(hashOf).toArray();
    }

    void search(List<Index> segments, int[] places, long[] found) {
      int count = open.length;
      for (int place : places) {
        Index index = segments.get(place);
        int left = 0;
        for (int at = 0; at < count; at++) {
          int own = index.find(names[at], offices[at], hashes[at]);
          if (own >= 0) {
            found[open[at]] = at(place, own);
          } else {
            open[left] = open[at];
            names[left] = names[at];
            offices[left] = offices[at];
            hashes[left++] = hashes[at];
          }
        }
        count = left;
      }
    }
  }
}
