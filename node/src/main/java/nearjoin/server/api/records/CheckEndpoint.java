package nearjoin.server.api.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.join.CheckResult;
import nearjoin.join.RecordChecks;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.results.Score;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import org.jspecify.annotations.Nullable;

/** The partners of records that are not saved. */
public final class CheckEndpoint {
  private static final int MOST_RECORDS = 100;
  private static final int TOO_MANY_REQUESTS = 429;

  /** A call that shows more partners takes several entries of the trail. */
  private static final int IDS_PER_ENTRY = 16_000;

  /** With the longest id, as it is read and shown. */
  private static final long PARTNER_BYTES = 1 << 10;

  private record Result(
      long run, String state, List<String> rules, boolean whole, Iterable<Answer> answers) {}

  private record Answer(
      String id,
      boolean whole,
      boolean compared,
      boolean cut,
      List<Partner> partners,
      List<Missing> missing,
      List<Skipped> skipped) {}

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private record Skipped(String rule, String reason) {}

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private record Partner(
      String office, String id, int overlap, int union, BigDecimal jaccard, String rule) {}

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private record Missing(
      @Nullable String office, @Nullable Integer cell, String rule, String reason) {}

  private final String office;
  private final RecordChecks checks;
  private final Lock readingLarge = new ReentrantLock(true);
  private final CheckAllowance allowance = new CheckAllowance(System::nanoTime);

  public CheckEndpoint(String office, RecordChecks checks) {
    this.office = office;
    this.checks = checks;
  }

  public void addTo(Router router) {
    router
        .post("/v1/offices/{office}/checks", Access.CHECK_RECORDS, this::check)
        .withRecords()
        .withReport();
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
    CheckResult result = checks.check(records.stream().map(ValidRecord::fields).toList());
    request.atEnd(result.answers()::close);
    if (!result.answers().isLarge()) {
      return Response.json(noteAndShow(request, records, result));
    }
    readingLarge.lockInterruptibly();
    try {
      Result shown = noteAndShow(request, records, result);
      return Response.stream(Response.JSON, out -> Json.MAPPER.writeValue(out, shown))
          .withHeap(PARTNER_BYTES * CheckResult.MOST_PARTNERS * Math.max(1, result.rules().size()));
    } finally {
      readingLarge.unlock();
    }
  }

  private static Result noteAndShow(
      Request request, List<ValidRecord> records, CheckResult result) {
    boolean whole = true;
    Set<Map.Entry<String, String>> unnoted = new LinkedHashSet<>();
    for (CheckResult.Answer answer : result.answers()) {
      if (unnoted.size() > IDS_PER_ENTRY) {
        request.noteRead(byOffice(unnoted));
        unnoted.clear();
      }
      answer.partners().forEach(it -> unnoted.add(Map.entry(it.office(), it.id())));
      whole &= answer.isWhole();
    }
    request.noteRead(byOffice(unnoted));
    return new Result(
        result.run(),
        result.complete() ? "complete" : "interim",
        result.rules(),
        whole,
        () ->
            IntStream.range(0, records.size())
                .mapToObj(at -> show(records.get(at).id(), result.answers().get(at)))
                .iterator());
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

  private static Answer show(String id, CheckResult.Answer answer) {
    return new Answer(
        id,
        answer.isWhole(),
        answer.compared(),
        answer.cut(),
        answer.partners().stream().map(CheckEndpoint::show).toList(),
        answer.missing().stream()
            .map(it -> new Missing(it.office(), it.cell(), it.rule(), it.reason()))
            .toList(),
        answer.skipped().stream().map(it -> new Skipped(it.rule(), it.reason())).toList());
  }

  private static Partner show(CheckResult.Partner partner) {
    Score score = partner.score();
    return new Partner(
        partner.office(),
        partner.id(),
        score.overlap(),
        score.union(),
        score.jaccard(),
        partner.rule());
  }
}
