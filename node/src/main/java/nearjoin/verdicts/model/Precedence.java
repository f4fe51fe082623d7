package nearjoin.verdicts.model;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each pair of one cluster its effective verdict, without listing the pairs. The first of
 * these counts:
 *
 * <ol>
 *   <li>the pair's own verdict;
 *   <li>one that {@link Ruling#decides} on the whole cluster;
 *   <li>one that decides on a part which has the pair, and lies within no other that decides;
 *   <li><em>unsure</em> on the whole, or else on a part.
 * </ol>
 *
 * A pair ties no entity together if it is distinct, or would be once pending verdicts are settled
 * in some way. All numbers are a segment's own. It never changes.
 */
public final class Precedence {
  private final Ruling whole;

  /** The largest first. */
  private final List<Part> parts;

  private final List<Part> outermost;

  /**
   * The cluster's share of other records that were judged together: a cluster before it grew, or
   * one under another rule.
   *
   * @param records ascending
   * @param members see {@link Occurrence#members}. Some may lie outside this cluster
   */
  public record Part(int[] records, long[] members, Ruling ruling) {
    public boolean has(int record) {
      return Arrays.binarySearch(records, record) >= 0;
    }

    private boolean liesWithin(Part other) {
      return members.length < other.members.length
          && Arrays.stream(members).allMatch(it -> Arrays.binarySearch(other.members, it) >= 0);
    }
  }

  /** What the verdict that counts for a pair was given on. */
  public enum Source {
    @JsonProperty("pair")
    PAIR,
    @JsonProperty("cluster")
    CLUSTER,
    @JsonProperty("part")
    PART
  }

  /**
   * A pair's effective verdict. One without any has its cluster's {@link Ruling#NONE}.
   *
   * @param part null unless that is the source
   */
  public record Effective(Ruling ruling, Source source, @Nullable Part part) {}

  /** For a cluster without a verdict on the whole. */
  public Precedence(List<Part> parts) {
    whole = Ruling.NONE;
    this.parts =
        parts.stream()
            .sorted(
                Comparator.comparingInt((Part it) -> -it.members.length)
                    .thenComparing(Part::members, Arrays::compare))
            .toList();
    outermost = withinNone(Ruling::decides).toList();
  }

  private Precedence(Ruling whole, Precedence ofParts) {
    this.whole = whole;
    parts = ofParts.parts;
    outermost = ofParts.outermost;
  }

  public Precedence withWhole(Ruling ruling) {
    return new Precedence(ruling, this);
  }

  public Ruling whole() {
    return whole;
  }

  public List<Part> parts() {
    return parts;
  }

  /** Takes how the pair itself stands. */
  public Effective on(int a, int b, Ruling own) {
    if (own != Ruling.NONE) {
      return new Effective(own, Source.PAIR, null);
    }
    Part chosen = null;
    for (Part part : outermost) {
      if (isShown(part)
          && part.has(a)
          && part.has(b)
          && (chosen == null || part.ruling.compareTo(chosen.ruling) < 0)) {
        chosen = part;
      }
    }
    return chosen == null
        ? new Effective(whole, Source.CLUSTER, null)
        : new Effective(chosen.ruling, Source.PART, chosen);
  }

  /** The parts that can be a pair's source, the largest first. */
  public List<Part> shown() {
    return outermost.stream().filter(this::isShown).toList();
  }

  /**
   * The parts whose pairs tie no entity together, unless they have a known verdict of their own.
   */
  public List<Part> separating() {
    Predicate<Ruling> settles = it -> it == Ruling.DUPLICATE || it.separates();
    return settles.test(whole)
        ? List.of()
        : withinNone(settles).filter(it -> it.ruling.separates()).toList();
  }

  private boolean isShown(Part part) {
    return whole == Ruling.NONE || (!whole.decides() && part.ruling.decides());
  }

  private Stream<Part> withinNone(Predicate<Ruling> hides) {
    return parts.stream()
        .filter(
            part -> parts.stream().noneMatch(it -> hides.test(it.ruling) && part.liesWithin(it)));
  }
}
