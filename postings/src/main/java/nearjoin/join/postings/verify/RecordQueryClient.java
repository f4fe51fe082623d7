package nearjoin.join.postings.verify;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.MixingCoder;
import nearjoin.common.concurrent.Parallel;
import nearjoin.join.postings.messages.OfficePlan;
import nearjoin.join.postings.messages.RetryingOfficeClient;
import nearjoin.join.postings.order.SettingsCode;
import nearjoin.join.shared.Differences;
import nearjoin.join.shared.DigestedIds;
import nearjoin.join.shared.Ids;
import nearjoin.join.shared.Packing;
import nearjoin.join.shared.PlainRecordQuery;
import nearjoin.join.shared.RecordQuery;
import nearjoin.join.shared.VersionId;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.results.OfficeRecords;
import nearjoin.results.RecordTable;
import nearjoin.results.ResultDelta.Member;
import nearjoin.results.ResultHeap;
import org.jspecify.annotations.Nullable;

/** Asks records' homes about them. Records are given as ascending {@link VersionId}. */
public record RecordQueryClient(
    RetryingOfficeClient offices, MatchSettings settings, List<OfficePlan> plans) {
  private static final int RECORDS_PER_REQUEST = 8192;
  private static final int REQUEST_BYTES = 4 << 20;

  /**
   * Answers go straight into columns, since there may be tens of millions. {@code admit} hears of
   * the heap that each id takes beyond a usual one's, on any thread, and may throw.
   */
  public RecordTable ids(long[] names, boolean withDigests, LongConsumer admit)
      throws InterruptedException {
    return RecordTable.of(
        Parallel.map(
            plans.size(),
            office -> {
              OfficeRecords.Builder records = new OfficeRecords.Builder(plans.get(office).name());
              askOffice(
                  withDigests ? new DigestedIds() : new Ids(),
                  office,
                  names,
                  PlainRecordQuery.questions(names.length),
                  null,
                  record -> {
                    admit.accept(ResultHeap.bytesFor(record));
                    records.add(record);
                  });
              return records.build();
            }));
  }

  /**
   * {@code admit} hears of the heap that each answer's text takes, on any thread, and may throw.
   */
  public List<Member> differences(
      long[] names, List<List<String>> pivots, boolean inMemberCode, LongConsumer admit)
      throws InterruptedException {
    Member[] members = new Member[names.length];
    var _ =
        Parallel.map(
            plans.size(),
            office -> {
              for (int[] batch : batchesByPivot(office, names, pivots)) {
                PrimitiveIterator.OfInt places = Arrays.stream(batch).iterator();
                askOffice(
                    new Differences(),
                    office,
                    Arrays.stream(batch).mapToLong(at -> names[at]).toArray(),
                    Arrays.stream(batch).mapToObj(pivots::get).toList(),
                    inMemberCode ? RecordQueryClient::readMembers : null,
                    member -> {
                      admit.accept(ResultHeap.bytesFor(member));
                      members[places.nextInt()] = member;
                    });
              }
              return office;
            });
    return Arrays.asList(members);
  }

  /** Each request spells out its pivots, so a block's members go together. Each batch ascends. */
  private static List<int[]> batchesByPivot(int office, long[] names, List<List<String>> pivots) {
    IdentityHashMap<List<String>, Integer> numbers = new IdentityHashMap<>();
    long[] byPivot =
        IntStream.range(firstOf(names, office), firstOf(names, office + 1))
            .mapToLong(
                at -> {
                  long number = numbers.computeIfAbsent(pivots.get(at), _ -> numbers.size());
                  return number << Integer.SIZE | at;
                })
            .sorted()
            .toArray();
    List<int[]> batches = new ArrayList<>();
    for (int from = 0; from < byPivot.length; from += RECORDS_PER_REQUEST) {
      int to = Math.min(byPivot.length, from + RECORDS_PER_REQUEST);
      batches.add(Arrays.stream(byPivot, from, to).mapToInt(it -> (int) it).sorted().toArray());
    }
    return batches;
  }

  public List<List<String>> tokens(long[] names, LongConsumer admit) throws InterruptedException {
    List<List<String>> noPivot = Collections.nCopies(names.length, List.of());
    Consumer<Member> words = member -> admit.accept(ResultHeap.bytesFor(member.extra()));
    return ask(new Differences(), names, noPivot, words).stream().map(Member::extra).toList();
  }

  <Q, A> List<A> ask(RecordQuery<Q, A> query, long[] names, List<Q> questions)
      throws InterruptedException {
    return ask(query, names, questions, _ -> {});
  }

  private <Q, A> List<A> ask(
      RecordQuery<Q, A> query, long[] names, List<Q> questions, Consumer<A> admit)
      throws InterruptedException {
    List<List<A>> byOffice =
        Parallel.map(
            plans.size(),
            office -> {
              List<A> answers = new ArrayList<>();
              askOffice(query, office, names, questions, null, admit.andThen(answers::add));
              return answers;
            });
    return byOffice.stream().flatMap(List::stream).toList();
  }

  /** Reads one answer after another. */
  private interface Answers<Q, A> {
    A next(Q question, String office, long sequence);
  }

  private static Answers<List<String>, Member> readMembers(ByteReader in) {
    return new MemberCode(MixingCoder.reader(in.raw(in.remaining())))::read;
  }

  /**
   * Asks about those of the names that are the office's.
   *
   * @param ownCode reads answers in a code of their own, for which the request then asks
   */
  private <Q, A> void askOffice(
      RecordQuery<Q, A> query,
      int office,
      long[] names,
      List<Q> questions,
      @Nullable Function<ByteReader, Answers<Q, A>> ownCode,
      Consumer<A> answers)
      throws InterruptedException {
    OfficePlan plan = plans.get(office);
    int end = firstOf(names, office + 1);
    for (int from = firstOf(names, office); from < end; ) {
      int count = Math.min(RECORDS_PER_REQUEST, end - from);
      ByteWriter request = request(query, plan, names, questions, from, from + count);
      while (request.size() > REQUEST_BYTES && count > 1) {
        count /= 2;
        request = request(query, plan, names, questions, from, from + count);
      }
      byte[] answer =
          offices.ask(
              plan.name(),
              RecordQueryHandler.routeOf(query),
              Packing.pack(query.isText(), ownCode == null ? request : request.flag(true)));
      ByteReader in = Packing.unpack(query.isText() && ownCode == null, answer);
      int answered = in.below(count + 1);
      if (answered == 0) {
        throw ByteReader.malformed("no answer from " + plan.name());
      }
      Answers<Q, A> read =
          ownCode == null
              ? (question, home, sequence) -> query.readAnswer(question, home, sequence, in)
              : ownCode.apply(in);
      for (int last = from + answered; from < last; from++) {
        long sequence = VersionId.sequence(names[from]);
        answers.accept(read.next(questions.get(from), plan.name(), sequence));
      }
    }
  }

  private <Q> ByteWriter request(
      RecordQuery<Q, ?> query, OfficePlan plan, long[] names, List<Q> questions, int from, int to) {
    ByteWriter out = SettingsCode.write(new ByteWriter(), settings);
    plan.write(out);
    out.ascending(Arrays.stream(names, from, to).map(VersionId::sequence).toArray());
    query.writeQuestions(questions.subList(from, to), out);
    return out;
  }

  /** No version has sequence number 0, so the search always ends between two names. */
  private static int firstOf(long[] names, int office) {
    return -1 - Arrays.binarySearch(names, VersionId.of(office, 0));
  }
}
