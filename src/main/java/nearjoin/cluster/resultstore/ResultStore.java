package nearjoin.cluster.resultstore;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.results.ResultDelta;
import nearjoin.results.format.PagedFile;
import nearjoin.results.query.Result;
import nearjoin.results.update.NightBefore;
import nearjoin.results.update.ResultUpdate;
import nearjoin.results.update.UpdateOptions;
import org.jspecify.annotations.Nullable;

/**
 * A voter's results and the join's saved files. Whatever the run log names and this disk lacks is
 * copied from another voter, and whatever it no longer names is deleted. A reader keeps a result's
 * files mapped, so it does not notice that.
 */
public final class ResultStore {
  private static final System.Logger LOG = System.getLogger(ResultStore.class.getName());
  static final String PHASE = "result-copies";
  static final Call<Holding, Nothing> HOLD = new Call<>(14, PHASE, Holding.class, Nothing.class);

  private final StoreContext context;
  private final ResultFiles files;
  private final OpenResults results;
  private final ResultSweeper sweeper;

  /** The results that no voter had when they were last looked for. */
  private final Set<String> lost = ConcurrentHashMap.newKeySet();

  /** Guards every change to the folder. */
  private final Turns changing = new Turns();

  /**
   * Asks a voter to sync a file that the caller holds.
   *
   * @param logIndex the voter first applies this much, so it knows of the run and sweeps nothing
   * @param run for a result: the run that is to publish it
   * @param updates for a result: how it is made from the base, rule by rule
   */
  record Holding(
      @JsonProperty("logIndex") long logIndex,
      @JsonProperty("digest") String digest,
      @JsonProperty("run") long run,
      @JsonProperty("updates") List<Update> updates) {}

  /**
   * The digests of one rule's new result, and of the parts that make it.
   *
   * @param base of the result that they apply to
   * @param redating set by a leader of the release before, if it has corrected what is new after
   *     those parts
   */
  record Update(
      @JsonProperty("rule") String rule,
      @JsonProperty("digest") String digest,
      @JsonProperty("parts") List<String> parts,
      @JsonProperty("base") String base,
      @JsonProperty("redating") @Nullable String redating) {}

  /** What a run changes in a base, under one rule. */
  record RuleChange(
      String rule,
      Optional<Publisher.Base> from,
      ResultDelta delta,
      UpdateOptions options,
      NightBefore night) {
    Result base() {
      return from.map(Publisher.Base::result).orElse(Result.EMPTY);
    }

    /** As the log names it, which for a result of release 0.3.0 is not that of its files now. */
    String baseDigest() {
      return from.map(it -> it.report().facts().digest()).orElse(Result.EMPTY.digest());
    }
  }

  /** A result on this voter's disk, and how other voters can make it. */
  record Built(Result result, List<Update> updates) {}

  public ResultStore(StoreContext context, Disk disk, Path folder) {
    this.context = context;
    files = new ResultFiles(context, disk, folder);
    results = new OpenResults(files);
    sweeper = new ResultSweeper(context.log(), files, results);
    HOLD.serve(context.transport(), this::hold);
    Replication.ARE_YOU_THERE.serve(context.transport(), (_, nothing) -> nothing);
  }

  StoreContext context() {
    return context;
  }

  /** Empty if no voter has all of it. Throws {@code NOT_READY} if only an absent one may. */
  public Optional<Result> result(String digest) throws InterruptedException {
    Optional<Result> open = results.ifOpen(digest);
    return noteOutcome(
        digest, open.isPresent() ? open : changing.take(() -> results.open(stillWanted(digest))));
  }

  /** The latest complete run, if this voter has found that none has its result. */
  public Optional<Long> lostLatestRun() {
    return context
        .log()
        .read(
            state ->
                state
                    .runs()
                    .evictedLatest()
                    .or(
                        () ->
                            state
                                .runs()
                                .latestComplete()
                                .filter(it -> lost.contains(it.facts().digest()))))
        .map(RunReport::run);
  }

  /** Like {@link #result}, for a file of the join's or a manifest. */
  public Optional<byte[]> file(String digest) throws InterruptedException {
    Optional<byte[]> local = files.localBlob(digest);
    return local.isPresent() ? local : changing.take(() -> files.blob(stillWanted(digest)));
  }

  /** Like {@link #result}, but it also checks that the manifest is still on this disk. */
  Optional<Result> secure(String digest) throws InterruptedException {
    if (file(digest).isPresent()) {
      return result(digest);
    }
    files.requireKnownVersion(digest);
    return noteOutcome(digest, Optional.empty());
  }

  /** Checks or fetches every file that the log names. One that no voter has is passed over. */
  public void secureAll() throws InterruptedException {
    Holdings named = holdings();
    for (String digest : named.files()) {
      secure(digest, named);
    }
  }

  void secure(String digest, Holdings named) throws InterruptedException {
    if ((named.results().contains(digest) ? secure(digest) : file(digest)).isEmpty()) {
      LOG.log(Level.ERROR, "No voter has an intact copy of the file {0}.", digest);
    }
  }

  /** Keeps a checked file from a backup, until the log names some result. */
  public void restore(String digest, byte[] content, boolean paged) throws InterruptedException {
    changing.take(
        () -> {
          if (paged) {
            files.pages().add(content);
          } else {
            files.addBlob(digest, content);
          }
          sweeper.spareForRestore(paged ? PagedStore.fileName(digest) : digest);
          return NOTHING;
        });
  }

  /** Brings a backup's result onto this disk, to stay like its files. False if no voter has it. */
  public boolean gatherForRestore(String digest) throws InterruptedException {
    return changing.take(
        () -> {
          if (files.blob(digest).isEmpty()) {
            return false;
          }
          sweeper.spareForRestore(digest);
          results.filesOf(digest).orElse(Set.of()).stream()
              .map(PagedStore::fileName)
              .forEach(sweeper::spareForRestore);
          return results.open(digest).isPresent();
        });
  }

  /** For those who hold a result for long, as a run holds its base. */
  void expireChecks() {
    files.pages().expireChecks();
  }

  void sweep() throws InterruptedException {
    var _ = changing.take(sweeper::sweep);
  }

  /** Deletes the files of replaced results, or throws {@code NOT_READY}. */
  public void sweepAfterErasure() throws InterruptedException {
    secureAll();
    if (!changing.take(sweeper::sweepAfterErasure)) {
      throw new NearjoinException(
          ErrorCode.NOT_READY,
          "It keeps older result files while a run is open, or a kept result is missing.");
    }
  }

  /** Builds a kept result anew. It stays for as long as the log names the old one. */
  Result amend(String digest, BiFunction<Result, Function<byte[], PagedFile>, Result> amendment)
      throws InterruptedException {
    return changing.take(
        () -> {
          Result old =
              results
                  .open(stillWanted(digest))
                  .orElseThrow(
                      () ->
                          new NearjoinException(
                              ErrorCode.SUPERSEDED, "The result " + digest + " is gone."));

          Result result =
              results.add(
                  Parallel.onPlatformThread(() -> amendment.apply(old, files.pages()::add)));
          sweeper.spareReplacement(result.digest(), digest);
          return result;
        });
  }

  /** Returns the file's digest. It stays until the runs under way end, or the log drops it. */
  String addFile(byte[] content) throws InterruptedException {
    return changing.take(() -> sweeper.spareFile(files.addBlob(content)));
  }

  /** An interim result stays until the next is built, and has no update. */
  Built build(List<RuleChange> changes, boolean interim) throws InterruptedException {
    return changing.take(
        () -> {
          SequencedMap<String, Result> byRule = new LinkedHashMap<>();
          List<Update> updates = new ArrayList<>();
          for (RuleChange change : changes) {
            List<String> parts = new ArrayList<>();
            Result built =
                ResultUpdate.apply(
                    change.base().ofRule(change.rule()),
                    change.delta(),
                    change.options(),
                    change.night(),
                    files.pages()::add,
                    interim ? null : part -> parts.add(files.addBlob(part)));
            byRule.put(change.rule(), built);
            updates.add(
                new Update(change.rule(), built.digest(), parts, change.baseDigest(), null));
          }
          Result result = results.add(Result.of(byRule));
          lost.remove(result.digest());
          sweeper.spareResult(
              result.digest(),
              updates.stream().flatMap(it -> it.parts().stream()).toList(),
              interim);
          return new Built(result, updates);
        });
  }

  private Nothing hold(String leader, Holding holding) throws InterruptedException {
    context.log().awaitApplied(holding.logIndex());
    String digest = holding.digest();
    return changing.take(
        () -> {
          if (holding.updates().isEmpty()) {
            if (files.localBlob(digest).isEmpty()) {
              files.addBlob(digest, files.blobFrom(leader, digest));
            }
            sweeper.spareFile(digest);
          } else {
            if (!holdings().unfinished().contains(holding.run()) && !isWanted(digest)) {
              throw new NearjoinException(
                  ErrorCode.SUPERSEDED, "Run " + holding.run() + " has ended meanwhile.");
            }
            if (files.localBlob(digest).isEmpty() || results.open(digest).isEmpty()) {
              Parallel.onPlatformThread(() -> apply(leader, holding));
            }
            lost.remove(digest);
            sweeper.spareResult(digest, List.of(), false);
          }
          return NOTHING;
        });
  }

  /**
   * A late caller must not bring back a file that was swept, since it may hold an erased record.
   * Call this in the turn that would save the file.
   */
  private String stillWanted(String digest) {
    if (!isWanted(digest)) {
      throw new NearjoinException(ErrorCode.NOT_READY, "The result has just been replaced.");
    }
    return digest;
  }

  private Optional<Result> noteOutcome(String digest, Optional<Result> found) {
    found.ifPresentOrElse(_ -> lost.remove(digest), () -> lost.add(digest));
    return found;
  }

  private boolean isWanted(String digest) {
    Holdings named = holdings();
    return named.files().contains(digest)
        || named.interim().contains(digest)
        || files.localBlob(digest).isPresent();
  }

  private Holdings holdings() {
    return context.log().read(state -> Holdings.of(state.runs()));
  }

  private Result apply(String leader, Holding holding) throws InterruptedException {
    SequencedMap<String, Result> byRule = new LinkedHashMap<>();
    for (Update update : holding.updates()) {
      String from = update.base();
      Result base =
          from.equals(Result.EMPTY.digest())
              ? Result.EMPTY
              : results.open(stillWanted(from)).orElse(Result.EMPTY);
      try (var receiver =
          new ResultUpdate.Receiver(base.ofRule(update.rule()), files.pages()::add)) {
        for (String part : update.parts()) {
          receiver.apply(files.blobFrom(leader, part));
        }
        boolean whole = update.redating() == null;
        byRule.put(update.rule(), whole ? receiver.finish(update.digest()) : receiver.finish());
      }
    }
    if (holding.updates().stream().allMatch(it -> it.redating() == null)) {
      return results.add(Result.of(byRule));
    }
    // The parts have made all but the few files that the leader corrected, which are copied.
    return results
        .open(files.addBlob(files.blobFrom(leader, holding.digest())))
        .orElseThrow(
            () ->
                new NearjoinException(ErrorCode.NOT_READY, "No voter has all of the new result."));
  }
}
