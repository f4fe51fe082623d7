package nearjoin.cluster.verdicts.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.VerdictLog;
import nearjoin.cluster.resultstore.BlobFetcher;
import nearjoin.cluster.resultstore.PagedStore;
import nearjoin.cluster.resultstore.Replication;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.cluster.resultstore.Sweeper;
import nearjoin.cluster.resultstore.Turns;
import nearjoin.cluster.resultstore.Waits;
import nearjoin.common.codec.Hashes;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Route;
import nearjoin.results.format.PagedFile;

/**
 * A voter's verdict files. It fetches those that the run log names, and deletes the others. It
 * saves none for a list that the log has left: such a file may hold an erased note, and come after
 * the erasure's sweep.
 */
public final class VerdictFiles {
  private static final String PHASE = "review";
  private static final Call<Holding, Nothing> HOLD =
      new Call<>(26, PHASE, Holding.class, Nothing.class);

  private final StoreContext context;
  private final PagedStore pages;
  private final Sweeper sweeper;
  private final BlobFetcher fetcher;
  private final Turns changing = new Turns();

  /** File names that the log may name when it leaves this version of its list. */
  private final Map<String, Long> spared = new HashMap<>();

  private boolean sweptBefore;

  /** Asks a voter to sync files that the caller holds, and wants to put into the log's list. */
  private record Holding(
      @JsonProperty("filesVersion") long filesVersion,
      @JsonProperty("digests") List<String> digests) {}

  VerdictFiles(StoreContext context, Disk disk, Path folder) {
    this.context = context;
    pages = new PagedStore(disk, folder);
    sweeper = new Sweeper(disk, folder);
    fetcher = new BlobFetcher(context, new Route(27, PHASE), pages::part);
    HOLD.serve(context.transport(), this::hold);
  }

  /**
   * Empty if the log no longer names it and this voter lacks it. Throws {@code DAMAGED} if no voter
   * has one that is named.
   */
  Optional<PagedFile> open(String digest) throws InterruptedException {
    pages.expireChecks();
    Optional<PagedFile> local = pages.get(digest);
    return local.isPresent() ? local : changing.take(() -> fetch(digest));
  }

  /** Saves a file for the list that follows this version, and returns its digest. */
  String add(byte[] content, long filesVersion) throws InterruptedException {
    return changing.take(
        () -> {
          requireNotPast(filesVersion);
          return spare(pages.add(content).digest(), filesVersion);
        });
  }

  /** Returns once a majority of the voters has synced the files. */
  void replicate(List<String> digests, long filesVersion) throws InterruptedException {
    new Replication(context, Waits.briefly(context.timing()))
        .spread(HOLD, new Holding(filesVersion, digests));
  }

  /** Returns whether only the files that the log names are left. */
  public boolean sweep() throws InterruptedException {
    return changing.take(
        () -> {
          VerdictLog.Head head = head();
          Sweeper.Mark now =
              new Sweeper.Mark(
                  context.log().read(LogState::lastEndedEpoch),
                  head.filesVersion(),
                  Hashes.sha256Hex(head.files().toString().getBytes(UTF_8)));
          boolean passed =
              sweeper
                  .mark()
                  .filter(it -> it.epoch() == now.epoch())
                  .filter(it -> it.number() < now.number() || it.equals(now))
                  .isPresent();
          if (!sweptBefore && passed) {
            // Before it restarted, this voter may have promised any of them to the leader.
            sweeper.list().forEach(name -> spared.putIfAbsent(name, head.filesVersion()));
          }
          sweptBefore = true;
          spared.values().removeIf(version -> version < head.filesVersion());
          Set<String> wanted = new HashSet<>(spared.keySet());
          head.files().forEach(digest -> wanted.add(PagedStore.fileName(digest)));
          pages.closeAllBut(Set.copyOf(head.files()));
          sweeper.sweep(wanted, now, passed);
          return wanted.size() == Set.copyOf(head.files()).size();
        });
  }

  private Nothing hold(String caller, Holding holding) throws InterruptedException {
    return changing.take(
        () -> {
          requireNotPast(holding.filesVersion());
          for (String digest : holding.digests()) {
            if (pages.get(spare(digest, holding.filesVersion())).isEmpty()) {
              pages.add(fetcher.checkedFrom(caller, digest));
            }
          }
          return NOTHING;
        });
  }

  private Optional<PagedFile> fetch(String digest) throws InterruptedException {
    if (!head().files().contains(digest)) {
      return Optional.empty();
    }
    Optional<PagedFile> file = pages.getOrFetch(digest, sweeper, fetcher);
    if (file.isEmpty() && head().files().contains(digest)) {
      throw new NearjoinException(
          ErrorCode.DAMAGED,
          "No voter has an intact copy of verdicts/%s. Unzip it from a backup into one's data folder."
              .formatted(PagedStore.fileName(digest)));
    }
    return file;
  }

  private void requireNotPast(long filesVersion) {
    if (head().filesVersion() > filesVersion) {
      throw new NearjoinException(ErrorCode.SUPERSEDED, "The verdicts were filed meanwhile.");
    }
  }

  public VerdictLog.Head head() {
    return context.log().read(state -> state.verdictLog().head());
  }

  private String spare(String digest, long filesVersion) {
    spared.merge(PagedStore.fileName(digest), filesVersion, Math::max);
    return digest;
  }
}
