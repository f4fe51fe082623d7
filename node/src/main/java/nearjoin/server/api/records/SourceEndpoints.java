package nearjoin.server.api.records;

import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.LayoutReport;
import nearjoin.records.sources.Checkpoint;
import nearjoin.records.sources.FollowedLog;
import nearjoin.records.sources.GoodPass;
import nearjoin.records.sources.LoadedFiles;
import nearjoin.records.sources.LogReport;
import nearjoin.records.sources.MachineClaim;
import nearjoin.records.sources.PassUnderWay;
import nearjoin.records.sources.SourceRegister;
import nearjoin.records.sources.SourceTag;
import nearjoin.server.api.http.Access;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import nearjoin.server.api.http.Router;
import org.jspecify.annotations.Nullable;

/**
 * What this node's office remembers of the tables that it follows, and the files that it loaded.
 */
public final class SourceEndpoints {
  private static final String OFFICE = "/v1/offices/{office}";
  private static final int MAX_NAME_CHARS = 100;
  private static final int MAX_CARDS = 64;

  private final String office;
  private final RecordEndpoints.CheckedStore store;
  private final SourceRegister register;

  public SourceEndpoints(
      String office, RecordEndpoints.CheckedStore store, SourceRegister register) {
    this.store = store;
    this.office = office;
    this.register = register;
  }

  public void addTo(Router router) {
    router.get(OFFICE + "/sources", Access.WRITE_RECORDS, this::list);
    router.put(OFFICE + "/sources/{source}", Access.WRITE_RECORDS, this::passed);
    router.delete(OFFICE + "/sources/{source}", Access.WRITE_RECORDS, this::forget);
    router.post(OFFICE + "/sources/{source}/passes", Access.WRITE_RECORDS, this::underWay);
    router.post(OFFICE + "/sources/{source}/failure", Access.WRITE_RECORDS, this::failed);
    router.get(OFFICE + "/sources/{source}/size", Access.WRITE_RECORDS, this::size);
    router.get(OFFICE + "/sources/{source}/machine", Access.WRITE_RECORDS, this::machine);
    router.put(OFFICE + "/sources/{source}/machine", Access.WRITE_RECORDS, this::claim);
    router.get(OFFICE + "/sources/{source}/log", Access.WRITE_RECORDS, this::log);
    router.put(OFFICE + "/sources/{source}/log", Access.WRITE_RECORDS, this::noteLog);
    router.get(OFFICE + "/loads/{digest}", Access.WRITE_RECORDS, this::load);
    router.get(OFFICE + "/loads", Access.WRITE_RECORDS, this::loads);
    router.post(OFFICE + "/loads", Access.WRITE_RECORDS, this::loaded);
    router.post(OFFICE + "/layouts", Access.WRITE_RECORDS, this::layout);
  }

  private Response list(Request request) {
    request.requireOffice(office);
    return Response.json(Map.of("sources", register.sources()));
  }

  private Response size(Request request) throws InterruptedException {
    request.requireOffice(office);
    long tag = SourceTag.of(request.path("source"));
    return Response.json(Map.of("records", store.get().recordsBySource().getOrDefault(tag, 0L)));
  }

  private Response machine(Request request) {
    request.requireOffice(office);
    return Response.json(Map.of("cards", register.machine(request.path("source"))));
  }

  private Response claim(Request request) throws IOException {
    request.requireOffice(office);
    MachineClaim asked = request.json(MachineClaim.class);
    List<String> cards =
        asked.cards().stream().limit(MAX_CARDS).map(SourceEndpoints::name).toList();
    MachineClaim claim = new MachineClaim(cards, asked.replaces());
    return Response.json(Map.of("cards", register.claim(request.path("source"), claim)));
  }

  private Response underWay(Request request) throws IOException {
    request.requireOffice(office);
    PassUnderWay pass = request.json(PassUnderWay.class);
    pass.replaced().forEach(SourceEndpoints::name);
    register.underWay(name(request.path("source")), pass);
    return done();
  }

  private Response passed(Request request) throws IOException, InterruptedException {
    request.requireOffice(office);
    GoodPass pass = request.json(GoodPass.class);
    if (pass.mark() != null) {
      Mark.requireIn(store.get(), pass.mark());
    }
    if (pass.checkpoint() != null) {
      Mark.requireIn(store.get(), String.valueOf(pass.checkpoint().mark()));
    }
    boolean noted = register.passed(name(request.path("source")), pass);
    return noted ? done() : Response.json(Map.of("overtaken", true));
  }

  /** The records may have gone back while the register did not. */
  private Response log(Request request) throws InterruptedException {
    request.requireOffice(office);
    FollowedLog log = register.log(request.path("source"));
    Checkpoint checkpoint = log.checkpoint();
    return Response.json(
        checkpoint == null || Mark.isIn(store.get(), checkpoint.mark())
            ? log
            : log.withoutCheckpoint());
  }

  private Response noteLog(Request request) throws IOException {
    request.requireOffice(office);
    LogReport report = request.json(LogReport.class);
    String slot = report.slot() == null ? null : name(report.slot());
    register.noteLog(request.path("source"), new LogReport(slot, report.bytes()));
    return done();
  }

  private Response forget(Request request) {
    request.requireOffice(office);
    register.forget(request.path("source"));
    return done();
  }

  private Response failed(Request request) {
    request.requireOffice(office);
    register.markFailing(request.path("source"));
    return done();
  }

  private Response loads(Request request) {
    request.requireOffice(office);
    LongSummaryStatistics old = register.loadsOfRelease040();
    Map<String, Long> answer = new TreeMap<>(Map.of("loaded_until", register.loadedUntil()));
    if (old.getCount() > 0) {
      answer.put("older_release_since", old.getMin());
      answer.put("older_release_until", old.getMax());
    }
    return Response.json(answer);
  }

  private Response load(Request request) {
    request.requireOffice(office);
    return Response.json(
        register
            .load(request.path("digest"))
            .orElseThrow(
                () -> new NearjoinException(ErrorCode.NOT_FOUND, office + " knows no such load.")));
  }

  private Response loaded(Request request) throws IOException, InterruptedException {
    request.requireOffice(office);
    LoadedFiles load = request.json(LoadedFiles.class);
    if (load.sequence() > store.get().position().sequence()) {
      throw new NearjoinException(
          ErrorCode.RECORDS_LOST,
          "%s has no write %d, so it may lack part of this load. Load again."
              .formatted(office, load.sequence()));
    }
    register.add(new LoadedFiles(name(load.digest()), load.touch(), load.sequence()));
    return done();
  }

  private Response layout(Request request) throws IOException {
    request.requireOffice(office);
    LayoutReport report = request.json(LayoutReport.class);
    name(report.origin());
    register.note(report);
    return done();
  }

  /** Names go into messages, metrics and suggested commands, and need no escapes in any. */
  private static String name(@Nullable String text) {
    if (text == null
        || !text.matches("[\\p{L}\\p{N}_][\\p{L}\\p{N}_.-]*")
        || text.length() > MAX_NAME_CHARS) {
      throw Request.badInput(
          "A name has up to " + MAX_NAME_CHARS + " letters, digits, dots, dashes and underscores.");
    }
    return text;
  }

  private static Response done() {
    return Response.json(Map.of());
  }
}
