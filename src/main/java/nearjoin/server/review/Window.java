package nearjoin.server.review;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The part of a long list that is asked for. */
public record Window(long offset, long limit) {
  /** One window's items, the length of the whole list, and the run that both belong to. */
  public record Page<T>(long run, long total, long offset, List<T> items) {}

  /** Makes only the items within the window. */
  <T> Page<T> of(long run, int total, IntFunction<T> itemAt) {
    List<T> items =
        IntStream.range(Math.clamp(offset, 0, total), total).limit(limit).mapToObj(itemAt).toList();
    return new Page<>(run, total, offset, items);
  }
}
