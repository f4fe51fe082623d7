package nearjoin.server.review;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The part of a long list that is asked for. */
public record Window(long offset, long limit) {
  /**
   * One window's items, the length of the whole list, and the run that both belong to.
   *
   * @param previousFrom in a list of clusters, the number that starts the page before, if any
   * @param nextFrom likewise, for the page after
   * @param notice what the reader should know about a list that is empty or may change
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Page<T>(
      long run,
      long total,
      long offset,
      List<T> items,
      @Nullable Integer previousFrom,
      @Nullable Integer nextFrom,
      @Nullable String notice) {

    Page<T> between(@Nullable Integer previous, @Nullable Integer next) {
      return new Page<>(run, total, offset, items, previous, next, notice);
    }

    Page<T> withNotice(String text) {
      return new Page<>(run, total, offset, items, previousFrom, nextFrom, text);
    }
  }

  <T> List<T> of(List<T> all) {
    int from = (int) Math.min(offset, all.size());
    return List.copyOf(all.subList(from, (int) Math.min(from + limit, all.size())));
  }

  /** Makes only the items within the window. */
  <T> Page<T> of(Review review, int total, IntFunction<T> itemAt) {
    List<T> items =
        IntStream.range((int) Math.min(offset, total), (int) Math.min(offset + limit, total))
            .mapToObj(itemAt)
            .toList();
    return new Page<>(review.run(), total, offset, items, null, null, null);
  }
}
