package nearjoin.trial;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Somebody's word on whether two records are one owner or one deed. */
public record Label(RecordPair pair, boolean same) {
  public static final int MOST = 5000;
  public static final int MOST_QUESTIONS = 100;

  /**
   * Of the labels that pass the first test, the share that passes the second. Null if none does.
   */
  static @Nullable Share shareOf(
      Collection<Label> labels, Predicate<Label> among, Predicate<Label> counted) {
    List<Label> all = labels.stream().filter(among).toList();
    return Share.of((double) all.stream().filter(counted).count() / all.size(), all.size());
  }
}
