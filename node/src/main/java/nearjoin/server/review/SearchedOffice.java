package nearjoin.server.review;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Position;
import nearjoin.results.segment.LiveSegment;
import nearjoin.server.search.SearchAnswer;
import nearjoin.server.search.SearchRequest;
import nearjoin.server.search.SearchWords;

/**
 * A voter's side of a search at one office. The places of its list go through the office's records
 * in each segment, dead ones too, so that finding the record at a place reads nothing.
 */
record SearchedOffice(Review review, String office, SearchWords words, int most) {
  /** The office forgets a list only if others search two more results meanwhile. */
  private static final int MOST_LISTS = 3;

  SearchAnswer ask() throws InterruptedException {
    return review.control().search(office, request());
  }

  /** Sends what the office asks for, until it can answer. */
  SearchAnswer finish(SearchAnswer first) throws InterruptedException {
    SearchAnswer answer = first;
    for (int lists = 0; lists <= MOST_LISTS; ) {
      switch (answer.kind()) {
        case NEEDS_MATCHED -> {
          lists++;
          answer = sendList();
        }
        case READING -> answer = ask();
        case NEEDS_IDS ->
            answer =
                review
                    .control()
                    .search(
                        office,
                        request()
                            .withRewritten(answer.places().stream().map(this::rewritten).toList()));
        case ALL, FIRST -> {
          return answer;
        }
      }
    }
    throw new NearjoinException(
        ErrorCode.NOT_READY, office + " is busy with searches of other runs.");
  }

  SearchAnswer sendList() throws InterruptedException {
    return review
        .control()
        .search(office, Parallel.onPlatformThread(() -> request().withMatched(matched())));
  }

  int places() {
    return review.result().segments().all().stream()
        .mapToInt(it -> it.records().end(office) - it.records().start(office))
        .sum();
  }

  int recordAt(int place) {
    int left = place;
    for (LiveSegment segment : review.result().segments().all()) {
      int start = segment.records().start(office);
      int count = segment.records().end(office) - start;
      if (left < count) {
        return segment.firstRecord() + start + left;
      }
      left -= count;
    }
    throw new IndexOutOfBoundsException(place);
  }

  private SearchRequest request() {
    Position cutoff = Objects.requireNonNull(review.pinned().report().cutoffs().get(office));
    return new SearchRequest(review.result().digest(), cutoff, words, most);
  }

  private LongStream matched() {
    Map<String, String> rules = new HashMap<>();
    return review.result().segments().all().stream()
        .flatMapToLong(
            it ->
                IntStream.range(it.records().start(office), it.records().end(office))
                    .mapToLong(
                        at ->
                            it.isLive(at)
                                    && it.segment().partnerCount(at) > 0
                                    && isFirstUnderItsRule(it, at, rules)
                                ? it.records().sequences().get(at)
                                : 0));
  }

  /** The office counts places, so a record has a place under one rule only. */
  private boolean isFirstUnderItsRule(LiveSegment home, int record, Map<String, String> ruleById) {
    return review.result().rules().size() == 1
        || ruleById
            .computeIfAbsent(review.records().id(home.firstRecord() + record), _ -> home.rule())
            .equals(home.rule());
  }

  private SearchRequest.Rewritten rewritten(int place) {
    int record = recordAt(place);
    Position cutoff =
        review.interim() == null
            ? request().cutoff()
            : Objects.requireNonNull(ComparedRecord.cutoffInAPair(review, record));
    return new SearchRequest.Rewritten(place, review.records().id(record), cutoff);
  }
}
