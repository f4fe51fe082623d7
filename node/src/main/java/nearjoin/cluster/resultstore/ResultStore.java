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
import java.util.function.Consumer;
import java.util.function.Function;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.resultstore.BuildStep.Kind;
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
  private final BuildFeeds feeds;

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
   * The digests of one rule's new result, and of the parts that make it. Without parts, its files
   * are to be copied.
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

    Result apply(Function<byte[], PagedFile> files, @Nullable Consumer<byte[]> parts) {
      return ResultUpdate.apply(base().ofRule(rule), delta, options, night, files, parts);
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
    feeds = new BuildFeeds(context);
    BuildFeeds.FOLLOW.serve(context.transport(), this::follow);
    HOLD.serve(context.transport(), this::hold);
    Replication.ARE_YOU_THERE.serve(context.transport(), (_, nothing) -> nothing);
  }

  StoreContext context() {
    return context;
  }

  BuildFeeds feeds() {
    return feeds;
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

  /**
   * An interim result stays until the next is built.
   *
   * @param coded whether other voters are to get an update, and not the files
   * @param steps is told what they can do, as soon as they can
   */
  Built build(List<RuleChange> changes, boolean interim, boolean coded, Consumer<BuildStep> steps)
      throws InterruptedException {
    return changing.take(
        () -> {
          SequencedMap<String, Result> byRule = new LinkedHashMap<>();
          List<Update> updates = new ArrayList<>();
          for (RuleChange change : changes) {
            List<String> parts = new ArrayList<>();
            Result built = coded ? buildUpdate(change, parts, steps) : buildFiles(change, steps);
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
          steps.accept(BuildStep.of(Kind.RESULT, result.digest()));
          return new Built(result, updates);
        });
  }

  private Result buildUpdate(RuleChange change, List<String> parts, Consumer<BuildStep> steps) {
    Result built =
        change.apply(
            files.pages()::add,
            part -> {
              parts.add(files.addBlob(part));
              steps.accept(
                  new BuildStep(Kind.PART, parts.getLast(), change.rule(), change.baseDigest()));
            });
    steps.accept(new BuildStep(Kind.RULE, built.digest(), change.rule(), ""));
    return built;
  }

  private Result buildFiles(RuleChange change, Consumer<BuildStep> steps) {
    return change.apply(
        content -> {
          PagedFile file = files.pages().add(content);
          steps.accept(BuildStep.of(Kind.FILE, file.digest()));
          return file;
        },
        null);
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
            if (!isWanted(digest)) {
              requireOpen(holding.run());
            }
            Parallel.onPlatformThread(() -> rebuild(leader, _ -> BuildStep.allOf(holding)));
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

  private void requireOpen(long run) {
    if (!holdings().unfinished().contains(run)) {
      throw new NearjoinException(ErrorCode.SUPERSEDED, "Run " + run + " has ended meanwhile.");
    }
  }

  private Nothing follow(String leader, BuildFeeds.Invitation invited) throws InterruptedException {
    context.log().awaitApplied(invited.logIndex());
    Parallel.Step<List<BuildStep>> next =
        taken -> {
          requireOpen(invited.run());
          return feeds.next(leader, invited.feed(), taken);
        };
    return changing.take(
        () -> {
          sweeper.spareResult(
              Parallel.onPlatformThread(() -> rebuild(leader, next)), List.of(), false);
          return NOTHING;
        });
  }

  /**
   * Returns the result's digest.
   *
   * @param next gives some of the steps that follow so many
   */
  private String rebuild(String leader, Parallel.Step<List<BuildStep>> next)
      throws InterruptedException {
    try (Rebuild rebuild = new Rebuild(leader, files, results, this::stillWanted)) {
      for (int taken = 0; ; ) {
        List<BuildStep> steps = next.run(taken);
        Optional<String> result =
            steps.stream().filter(it -> it.kind() == Kind.RESULT).map(BuildStep::digest).findAny();
        // The leader has the result already, and so has a voter that followed it.
        if (result.flatMap(files::localBlob).isEmpty() || results.open(result.get()).isEmpty()) {
          for (BuildStep step : steps) {
            rebuild.take(step);
          }
        }
        if (result.isPresent()) {
          return result.get();
        }
        taken += steps.size();
      }
    }
  }
}
