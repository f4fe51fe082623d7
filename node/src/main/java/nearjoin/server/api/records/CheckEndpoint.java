package nearjoin.server.api.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.join.CheckResult;
import nearjoin.join.RecordChecks;
import nearjoin.records.rows.DraftReading;
import nearjoin.records.rows.TableLayouts;
import nearjoin.records.sources.SourceRegister;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;

/** The partners of records that are not saved. */
public final class CheckEndpoint {
  private static final int MOST_RECORDS = 100;
  private static final int TOO_MANY_REQUESTS = 429;

  /** A call that shows more partners takes several entries of the trail. */
  private static final int IDS_PER_ENTRY = 16_000;

  /** With the longest id, as it is read and shown. */
  private static final long PARTNER_BYTES = 1 << 10;

  private record Result(
      long run,
      String state,
      List<CheckResult.Behind> behind,
      List<String> rules,
      boolean whole,
      Iterable<DraftAnswer> answers) {}

  /**
   * One record of a call.
   *
   * @param first the place of its first reading among all that were searched
   */
  private record Draft(String id, DraftReading reading, DraftDoubts doubts, int first) {
    DraftAnswer answerIn(CheckResult result) {
      int end = first + reading.readings().size();
      return DraftAnswer.of(
          id, reading, doubts, List.copyOf(result.answers().subList(first, end)), result.rules());
    }
  }

  private final String office;
  private final RecordChecks checks;
  private final RecordEndpoints.CheckedStore store;
  private final SourceRegister register;
  private final FieldCensus census = new FieldCensus();
  private final Lock readingLarge = new ReentrantLock(true);
  private final CheckAllowance allowance = new CheckAllowance(System::nanoTime);

  public CheckEndpoint(
      String office,
      RecordChecks checks,
      RecordEndpoints.CheckedStore store,
      SourceRegister register) {
    this.store = store;
    this.register = register;
    this.office = office;
    this.checks = checks;
  }

  public void addTo(Router router) {
    router
        .post("/v1/offices/{office}/checks", Access.CHECK_RECORDS, this::check)
        .takes("as_written")
        .withRecords()
        .withReport();
    router.get("/v1/offices/{office}/fields", Access.CHECK_RECORDS, this::fields).withRecords();
  }

  private Response fields(Request request) throws InterruptedException {
    request.requireOffice(office);
    return Response.json(Map.of("fields", census.of(store.get()).names()));
  }

  private Response check(Request request) throws IOException, InterruptedException {
    request.requireOffice(office);
    List<ValidRecord> records = parse(request.body(ValidRecord.MAX_INPUT_BYTES));
    Duration wait = allowance.take(request.caller().name(), Math.max(1, records.size()));
    if (!wait.isZero()) {
      return Response.error(
              ErrorCode.NOT_READY,
              "A credential may check %d records a second.".formatted(CheckAllowance.PER_SECOND))
          .withStatus(TOO_MANY_REQUESTS)
          .withHeader("Retry-After", Long.toString(wait.toSeconds() + 1));
    }
    TableLayouts layouts = request.flag("as_written") ? TableLayouts.NONE : register.layouts();
    List<DraftReading> readings = records.stream().map(it -> DraftReading.of(it, layouts)).toList();
    Predicate<String> ofOffice = fieldsOfOffice(readings);
    CheckResult result =
        checks.check(readings.stream().flatMap(it -> it.readings().stream()).toList());
    request.atEnd(result.answers()::close);
    List<Draft> drafts = new ArrayList<>();
    int first = 0;
    for (DraftReading reading : readings) {
      DraftDoubts doubts = DraftDoubts.about(reading, result.columns(), ofOffice);
      drafts.add(new Draft(records.get(drafts.size()).id(), reading, doubts, first));
      first += reading.readings().size();
    }
    if (!result.answers().isLarge()) {
      return Response.json(noteAndShow(request, drafts, result));
    }
    readingLarge.lockInterruptibly();
    try {
      Result shown = noteAndShow(request, drafts, result);
      return Response.stream(Response.JSON, out -> Json.MAPPER.writeValue(out, shown))
          .withHeap(PARTNER_BYTES * CheckResult.MOST_PARTNERS * Math.max(1, result.rules().size()));
    } finally {
      readingLarge.unlock();
    }
  }

  /** It reads the office's records only if a load or a source does not vouch for every field. */
  private Predicate<String> fieldsOfOffice(List<DraftReading> drafts) throws InterruptedException {
    Predicate<String> ofTables = register.layouts()::haveColumn;
    return drafts.stream().flatMap(it -> it.fields().stream()).allMatch(ofTables)
        ? ofTables
        : ofTables.or(census.of(store.get())::mayInclude);
  }

  private static Result noteAndShow(Request request, List<Draft> drafts, CheckResult result) {
    boolean whole = true;
    Set<Map.Entry<String, String>> unnoted = new LinkedHashSet<>();
    for (Draft draft : drafts) {
      DraftAnswer answer = draft.answerIn(result);
      if (unnoted.size() > IDS_PER_ENTRY) {
        request.noteRead(byOffice(unnoted));
        unnoted.clear();
      }
      answer.partners().forEach(it -> unnoted.add(Map.entry(it.office(), it.id())));
      whole &= answer.whole();
    }
    request.noteRead(byOffice(unnoted));
    return new Result(
        result.run(),
        result.complete() ? "complete" : "interim",
        result.behind(),
        result.rules(),
        whole,
        () -> drafts.stream().map(it -> it.answerIn(result)).iterator());
  }

  private static List<ValidRecord> parse(byte[] body) throws IOException {
    LineReader lines = new LineReader(new ByteArrayInputStream(body), body.length);
    List<ValidRecord> records = new ArrayList<>();
    int number = 1;
    for (byte[] line = lines.next(); line != null; line = lines.next(), number++) {
      if (new String(line, UTF_8).isBlank()) {
        continue;
      } else if (records.size() == MOST_RECORDS) {
        throw new NearjoinException(
            ErrorCode.OVER_LIMIT, "One call checks at most " + MOST_RECORDS + " records.");
      }
      try {
        records.add(ValidRecord.parse(line));
      } catch (NearjoinException e) {
        throw new NearjoinException(e.code(), "Line " + number + ": " + e.getMessage(), e);
      }
    }
    return records;
  }

  private static Map<String, List<String>> byOffice(Set<Map.Entry<String, String>> ids) {
    return ids.stream()
        .collect(
            Collectors.groupingBy(
                Map.Entry::getKey,
                TreeMap::new,
                Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
  }
}
