package nearjoin.cluster.history;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The marks that a member holds: one, unless it cannot tell that the newest follows from the
 * others.
 */
public record MarkRegister(@JsonProperty("marks") List<LogMark> marks) {

  public static final MarkRegister EMPTY = new MarkRegister(List.of());

  /**
   * With the last mark of a chain.
   *
   * @param chain see {@link LogHistory#chain}
   */
  public MarkRegister told(List<LogMark> chain) {
    LogMark first = chain.getFirst();
    LogMark last = chain.getLast();
    boolean isLate =
        marks.stream().anyMatch(it -> it.sharesEpochWith(last) && it.count() > last.count());
    return isLate
        ? this
        : replacing(
            marks.stream()
                .filter(
                    it ->
                        chain.contains(it)
                            || (it.sharesEpochWith(first) && it.count() < first.count()))
                .toList(),
            last);
  }

  /** With a mark that is known to follow from some others. */
  public MarkRegister replacing(Collection<LogMark> covered, LogMark newer) {
    return new MarkRegister(
        Stream.concat(marks.stream().filter(it -> !covered.contains(it)), Stream.of(newer))
            .distinct()
            .toList());
  }
}
