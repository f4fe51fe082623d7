package nearjoin.join.postings.verify;

import java.util.Arrays;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.postings.messages.Candidates;

/** Pairs that reach the threshold, each with its exact overlap and union. */
public record Matches(Candidates pairs, int[] overlaps, int[] unions) {
  public Matches {
    if (overlaps.length != pairs.pairs().length || unions.length != overlaps.length) {
      throw new IllegalArgumentException("Every match needs one overlap and one union.");
    }
  }

  /** Both numbers are 0 for a candidate that does not match. */
  static Matches among(Candidates candidates, int[] overlaps, int[] unions) {
    Candidates.Builder matches = new Candidates.Builder();
    long[] names = candidates.names();
    for (int pair = 0; pair < overlaps.length; pair++) {
      if (overlaps[pair] > 0) {
        matches.addPair(names[candidates.first(pair)], names[candidates.second(pair)]);
      }
    }
    return new Matches(
        matches.build(),
        Arrays.stream(overlaps).filter(overlap -> overlap > 0).toArray(),
        Arrays.stream(unions).filter(union -> union > 0).toArray());
  }

  void write(ByteWriter out) {
    pairs.write(out);
    for (int pair = 0; pair < overlaps.length; pair++) {
      out.number(overlaps[pair]).number(unions[pair] - overlaps[pair]);
    }
  }

  static Matches read(ByteReader in) {
    Candidates pairs = Candidates.read(in);
    int[] overlaps = new int[pairs.pairs().length];
    int[] unions = new int[overlaps.length];
    for (int pair = 0; pair < overlaps.length; pair++) {
      overlaps[pair] = in.smallNumber();
      unions[pair] = overlaps[pair] + in.smallNumber();
    }
    return new Matches(pairs, overlaps, unions);
  }
}
