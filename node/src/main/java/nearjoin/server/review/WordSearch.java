package nearjoin.server.review;

import com.carrotsearch.hppc.IntArrayList;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.concurrent.Replies;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.review.Window.Page;
import nearjoin.server.search.SearchAnswer;
import nearjoin.server.search.SearchWords;

/**
 * The paired records that have some words, by office.
 *
 * @param more whether an office has more than it gave, so that the total is too low
 * @param absent the offices that were not searched, and why
 */
public record WordSearch(
    @JsonUnwrapped Page<RecordRow> page, boolean more, SortedMap<String, String> absent) {
  public static final long MOST_ROWS = 10_000;

  /** An office reads each record that it counts, so a common word is not counted to the end. */
  private static final int COUNTED_IN_AN_OFFICE = 100;

  /** Enough for a first handshake over a satellite link, and short enough to wait for. */
  private static final Duration QUIET = Duration.ofSeconds(4);

  public static WordSearch of(
      Review review, String text, Optional<String> only, Window window, ReadListener trail)
      throws InterruptedException {
    SearchWords words = SearchWords.of(text);
    only.ifPresent(review::requireAnyOf);
    long end = window.offset() + window.limit();
    if (end > MOST_ROWS) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "A search lists at most " + MOST_ROWS + " records. Add a word, or name an office.");
    }
    int most = (int) Math.max(end + 1, COUNTED_IN_AN_OFFICE);
    Function<String, SearchedOffice> at = office -> new SearchedOffice(review, office, words, most);
    Replies<SearchAnswer> replies = ask(only.map(List::of).orElseGet(review::visibleOffices), at);

    IntArrayList found = new IntArrayList();
    replies
        .answers()
        .forEach(
            (office, answer) ->
                answer.places().forEach(place -> found.add(at.apply(office).recordAt(place))));
    SortedMap<String, String> absent = new TreeMap<>();
    replies
        .failures()
        .forEach((office, failure) -> absent.put(office, HeldRecords.explain(office, failure)));
    if (review.interim() != null && only.isEmpty()) {
      review.interim().lackingOffices().stream()
          .filter(office -> review.sees(office) && !replies.answers().containsKey(office))
          .forEach(
              office -> absent.putIfAbsent(office, "The interim result lacks " + office + "."));
    }
    int[] records = review.onceEach(found.toArray());
    Page<RecordRow> page =
        window.of(review, records.length, index -> RecordRow.underAllRules(review, records[index]));
    trail.reading(
        page.items().stream()
            .collect(
                Collectors.groupingBy(
                    RecordRow::office,
                    TreeMap::new,
                    Collectors.mapping(RecordRow::id, Collectors.toList()))));
    return new WordSearch(
        absent.isEmpty()
            ? page
            : page.withNotice(
                "Records may be missing, since these offices could not be searched: "
                    + RecordSearch.some(List.copyOf(absent.keySet()))
                    + ". "
                    + absent.firstEntry().getValue()),
        replies.answers().values().stream().anyMatch(it -> it.kind() == SearchAnswer.Kind.FIRST),
        absent);
  }

  /**
   * An office that has answered once is then given all the time that it needs to read its records.
   */
  private static Replies<SearchAnswer> ask(
      List<String> offices, Function<String, SearchedOffice> at) throws InterruptedException {
    Replies<SearchAnswer> first =
        Parallel.askEachUntilQuiet(offices, QUIET, office -> at.apply(office).ask());
    for (NearjoinException failure : first.failures().values()) {
      if (failure.code() == ErrorCode.UNSUPPORTED_VERSION && first.answers().isEmpty()) {
        throw failure;
      }
    }
    Map<String, Integer> lists = new HashMap<>();
    first
        .answers()
        .forEach(
            (office, answer) -> {
              if (answer.kind() == SearchAnswer.Kind.NEEDS_MATCHED) {
                lists.put(office, at.apply(office).places());
              }
            });
    ListWindow window = new ListWindow(lists);
    Replies<SearchAnswer> last =
        Parallel.askEach(
            first.answers().keySet(),
            office -> {
              SearchedOffice searched = at.apply(office);
              return searched.finish(
                  lists.containsKey(office)
                      ? window.send(office, searched::sendList)
                      : Objects.requireNonNull(first.answers().get(office)));
            });
    last.failures().putAll(first.failures());
    return last;
  }
}
