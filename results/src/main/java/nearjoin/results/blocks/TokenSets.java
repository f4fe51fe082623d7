package nearjoin.results.blocks;

import static nearjoin.common.codec.ByteReader.malformed;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.results.Score;
import nearjoin.results.Vocabulary;
import nearjoin.results.format.Columns;
import nearjoin.results.format.Columns.Name;

/**
 * The token sets of a block's members, each kept as its <em>differences</em> from a pivot.
 *
 * <p>Tokens are numbered, the pivot's first. So a difference below the pivot's size is a token that
 * the member lacks, and any other is one that it adds. With the pivot {A, B, C} and D as token 3,
 * the set {A, C, D} is [1, 3]. Two members overlap in the pivot's size, less what each lacks, plus
 * the differences that they share.
 */
public final class TokenSets {
  private final List<String> pivot;
  private final List<String> extras;
  private final int pivotSize;
  private final int[] starts;
  private final int[] differences;
  private final int[] missingCounts;

  private TokenSets(Builder built) {
    List<String> tokens = built.tokens.texts();
    pivot = built.pivot;
    pivotSize = built.pivotSize;
    extras = List.copyOf(tokens.subList(pivotSize, tokens.size()));
    starts = built.starts.toArray();
    differences = built.differences.toArray();
    missingCounts = built.missingCounts.toArray();
  }

  int members() {
    return missingCounts.length;
  }

  public List<String> pivot() {
    return pivot;
  }

  /** The tokens that any member adds. */
  public List<String> extras() {
    return extras;
  }

  /** Of all members together. */
  public int differenceCount() {
    return differences.length;
  }

  private int tokenCount() {
    return pivotSize + extras.size();
  }

  private String token(int number) {
    return number < pivotSize ? pivot.get(number) : extras.get(number - pivotSize);
  }

  int missingCount(int member) {
    return missingCounts[member];
  }

  int size(int member) {
    return pivotSize + starts[member + 1] - starts[member] - 2 * missingCounts[member];
  }

  /** Ascending. */
  int[] differences(int member) {
    return Arrays.copyOfRange(differences, starts[member], starts[member + 1]);
  }

  /** The ascending places of the pivot's tokens that the member lacks. */
  public int[] missing(int member) {
    return Arrays.copyOfRange(differences, starts[member], starts[member] + missingCounts[member]);
  }

  /** The tokens that it adds. With these, {@link Builder#add(int[], List)} numbers tokens alike. */
  public List<String> extra(int member) {
    return Arrays.stream(differences, starts[member] + missingCounts[member], starts[member + 1])
        .mapToObj(this::token)
        .toList();
  }

  /** All of a member's tokens, in no order. */
  public List<String> tokens(int member) {
    int[] missing = missing(member);
    List<String> pivot = pivot();
    IntStream kept =
        IntStream.range(0, pivot.size()).filter(at -> Arrays.binarySearch(missing, at) < 0);
    return Stream.concat(kept.mapToObj(pivot::get), extra(member).stream()).toList();
  }

  /** The same sets with no token that none of them has: a dead member's words must not stay. */
  public TokenSets withoutUnusedTokens() {
    int[] counts = new int[tokenCount()];
    Arrays.stream(differences).forEach(token -> counts[token]++);
    int[] used =
        IntStream.range(0, counts.length)
            .filter(token -> counts[token] != (token < pivotSize ? members() : 0))
            .toArray();
    if (used.length == counts.length) {
      return this;
    }
    Builder sets =
        new Builder(
            Arrays.stream(used).filter(it -> it < pivotSize).mapToObj(this::token).toList());
    sets.declare(
        Arrays.stream(used).filter(it -> it >= pivotSize).mapToObj(this::token).toList(),
        sets.pivotSize);
    for (int member = 0; member < members(); member++) {
      sets.add(
          Arrays.stream(differences(member))
              .map(it -> Arrays.binarySearch(used, it))
              .filter(it -> it >= 0)
              .toArray());
    }
    return sets.build();
  }

  /** For each difference that a member in focus has, in how many of these members it occurs. */
  IntIntHashMap frequencies(int[] members, IntPredicate focus) {
    IntIntHashMap frequencies = new IntIntHashMap();
    Arrays.stream(members).filter(focus).forEach(member -> count(member, true, frequencies));
    Arrays.stream(members)
        .filter(focus.negate())
        .forEach(member -> count(member, false, frequencies));
    return frequencies;
  }

  private void count(int member, boolean mayAdd, IntIntHashMap frequencies) {
    for (int at = starts[member]; at < starts[member + 1]; at++) {
      if (mayAdd || frequencies.containsKey(differences[at])) {
        frequencies.addTo(differences[at], 1);
      }
    }
  }

  public Score score(int x, int y) {
    int overlap = pivotSize - missingCounts[x] - missingCounts[y];
    for (int i = starts[x], j = starts[y]; i < starts[x + 1] && j < starts[y + 1]; ) {
      int order = Integer.compare(differences[i], differences[j]);
      overlap += order == 0 ? 1 : 0;
      i += order <= 0 ? 1 : 0;
      j += order >= 0 ? 1 : 0;
    }
    return new Score(overlap, size(x) + size(y) - overlap);
  }

  /** An extra token is written as 0 if it is the next one not yet used, which most are. */
  void write(Columns.Sink out) {
    ByteWriter text = out.column(Name.TOKENS).flag(pivotSize == 0);
    if (pivotSize > 0) {
      text.list(pivot(), text::text);
    }
    text.list(extras, text::text);
    int unused = pivotSize;
    for (int member = 0; member < members(); member++) {
      int extraFrom = starts[member] + missingCounts[member];
      out.column(Name.DIFFERENCE_COUNTS)
          .number(missingCounts[member])
          .number(starts[member + 1] - extraFrom);
      for (int at = starts[member]; at < extraFrom; at++) {
        out.column(Name.MISSING).number(differences[at]);
      }
      for (int at = extraFrom; at < starts[member + 1]; at++) {
        out.column(Name.EXTRA).number(differences[at] == unused ? 0 : differences[at] + 1);
        unused = Math.max(unused, differences[at] + 1);
      }
    }
  }

  static TokenSets read(Columns.Source in, int members) {
    ByteReader text = in.column(Name.TOKENS);
    Builder sets = new Builder(text.flag() ? List.of() : text.list(text::text));
    int tokenCount = sets.declare(text.list(text::text), sets.pivotSize);
    int unused = sets.pivotSize;
    for (int member = 0; member < members; member++) {
      int missing = in.column(Name.DIFFERENCE_COUNTS).below(sets.pivotSize + 1);
      int extra = in.column(Name.DIFFERENCE_COUNTS).below(tokenCount - sets.pivotSize + 1);
      int[] differences = new int[missing + extra];
      for (int at = 0; at < missing; at++) {
        differences[at] = in.column(Name.MISSING).below(sets.pivotSize);
      }
      for (int at = missing; at < differences.length; at++) {
        int code = in.column(Name.EXTRA).below(tokenCount + 1);
        differences[at] = code == 0 ? unused : code - 1;
        unused = Math.max(unused, differences[at] + 1);
      }
      if (unused > tokenCount) {
        throw malformed("a token that the block does not name");
      }
      sets.add(differences);
    }
    return sets.build();
  }

  public static final class Builder {
    private final Vocabulary tokens = new Vocabulary();
    private final List<String> pivot;
    private final int pivotSize;
    private final IntArrayList starts = IntArrayList.from(0);
    private final IntArrayList differences = new IntArrayList();
    private final IntArrayList missingCounts = new IntArrayList();

    /** Keeps the list itself, whose words need not be on the heap. It must not change. */
    public Builder(List<String> pivot) {
      this.pivot = pivot;
      pivotSize = declare(pivot, 0);
    }

    public void add(int[] missing, List<String> extra) {
      int[] all = Arrays.copyOf(missing, missing.length + extra.size());
      for (int at = 0; at < all.length; at++) {
        boolean lacks = at < missing.length;
        all[at] = lacks ? all[at] : tokens.numberOf(extra.get(at - missing.length));
        if (lacks != (all[at] < pivotSize)) {
          throw malformed("a member that lacks what its pivot lacks, or adds what it has");
        }
      }
      Arrays.sort(all);
      add(all);
    }

    /** Takes ascending differences from this builder's pivot. */
    public void add(int[] ascending) {
      int missing = 0;
      for (int at = 0; at < ascending.length; at++) {
        if (ascending[at] <= (at == 0 ? -1 : ascending[at - 1])) {
          throw malformed("a member whose tokens repeat or are out of order");
        }
        missing += ascending[at] < pivotSize ? 1 : 0;
      }
      differences.add(ascending, 0, ascending.length);
      starts.add(differences.size());
      missingCounts.add(missing);
    }

    /**
     * Restates the source's members as differences from this builder's pivot. Those are the
     * member's own differences, toggled wherever the two pivots differ.
     */
    public IntFunction<int[]> translatorFrom(TokenSets source) {
      int[] pivotChange =
          toggle(
              IntStream.range(0, pivotSize).toArray(),
              source.pivot().stream().mapToInt(tokens::numberOf).sorted().toArray());
      int[] numbers = new int[source.tokenCount()];
      Arrays.fill(numbers, -1);
      return member -> {
        int[] own = source.differences(member);
        for (int at = 0; at < own.length; at++) {
          if (numbers[own[at]] < 0) {
            numbers[own[at]] = tokens.numberOf(source.token(own[at]));
          }
          own[at] = numbers[own[at]];
        }
        Arrays.sort(own);
        return toggle(own, pivotChange);
      };
    }

    public TokenSets build() {
      return new TokenSets(this);
    }

    /** Gives new tokens the numbers from {@code next} on, and returns the first one left. */
    private int declare(List<String> newTokens, int next) {
      for (String token : newTokens) {
        if (tokens.numberOf(token) != next++) {
          throw malformed("a block that names a token twice");
        }
      }
      return next;
    }

    /** The symmetric difference of two ascending arrays. */
    private static int[] toggle(int[] a, int[] b) {
      IntArrayList either = new IntArrayList(a.length + b.length);
      for (int i = 0, j = 0; i < a.length || j < b.length; ) {
        if (j == b.length || (i < a.length && a[i] < b[j])) {
          either.add(a[i++]);
        } else if (i == a.length || b[j] < a[i]) {
          either.add(b[j++]);
        } else {
          i++;
          j++;
        }
      }
      return either.toArray();
    }
  }
}
