package nearjoin.cluster.resultstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Retry;
import nearjoin.common.codec.Hashes;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Route;
import nearjoin.results.format.PagedFile;

/**
 * A voter's folder of files that the run log names in a list with a version. It saves no file for a
 * version that the log has left: such a file may hold what was erased, and come after the erasure's
 * sweep.
 */
public final class VersionedFolder {
  private final StoreContext context;
  private final ToLongFunction<LogState> version;
  private final PagedStore pages;
  private final Sweeper sweeper;
  private final PromisedVersion promised;
  private final BlobFetcher fetcher;
  private final Turns changing = new Turns();

  /** File names that the log may name when it leaves this version of its list. */
  private final Map<String, Long> spared = new HashMap<>();

  private boolean sweptBefore;

  /** Serves the files to other voters, under the route. */
  public VersionedFolder(
      StoreContext context, Disk disk, Path folder, Route route, ToLongFunction<LogState> version) {
    this.context = context;
    this.version = version;
    pages = new PagedStore(disk, folder);
    sweeper = new Sweeper(disk, folder);
    promised = new PromisedVersion(disk, folder, sweeper);
    fetcher = new BlobFetcher(context, route, pages::part);
  }

  public Optional<PagedFile> local(String digest) {
    pages.expireChecks();
    return pages.get(digest);
  }

  /** Empty if no voter has it. Throws {@code NOT_READY} if only an absent one may. */
  public Optional<PagedFile> open(String digest, long forVersion) throws InterruptedException {
    Optional<PagedFile> local = local(digest);
    return local.isPresent()
        ? local
        : save(forVersion, () -> pages.getOrFetch(spare(digest, forVersion), sweeper, fetcher));
  }

  /** Saves a file for the list that follows this version. */
  public PagedFile add(byte[] content, long forVersion) throws InterruptedException {
    return save(
        forVersion,
        () -> {
          PagedFile file = pages.add(content);
          spare(file.digest(), forVersion);
          return file;
        });
  }

  /** The same for a file that another voter holds. */
  public PagedFile copy(String voter, String digest, long forVersion) throws InterruptedException {
    return save(
        forVersion,
        () -> {
          Optional<PagedFile> local = pages.get(spare(digest, forVersion));
          return local.isPresent() ? local.get() : pages.add(fetcher.checkedFrom(voter, digest));
        });
  }

  /**
   * Returns whether only the files of that version are left. Nothing is deleted if the log has left
   * it meanwhile.
   *
   * @param list as the log has it
   * @param digests of all files that the list stands for
   */
  public boolean sweep(long ofVersion, Collection<String> list, Set<String> digests)
      throws InterruptedException {
    return changing.take(
        () -> {
          if (current() != ofVersion) {
            return false;
          }
          Sweeper.Mark now =
              new Sweeper.Mark(
                  context.log().read(LogState::lastEndedEpoch),
                  ofVersion,
                  Hashes.sha256Hex(list.toString().getBytes(UTF_8)));
          boolean passed =
              sweeper
                  .mark()
                  .filter(it -> it.epoch() == now.epoch())
                  .filter(it -> it.number() < now.number() || it.equals(now))
                  .isPresent();
          if (!sweptBefore && passed) {
            // Before it restarted, this voter may have promised them to the leader.
            promised
                .mayBePromisedFor(ofVersion)
                .forEach(name -> spared.putIfAbsent(name, ofVersion));
          }
          sweptBefore = true;
          spared.values().removeIf(it -> it < ofVersion);
          Set<String> wanted = new HashSet<>(spared.keySet());
          digests.forEach(digest -> wanted.add(PagedStore.fileName(digest)));
          pages.closeAllBut(digests);
          sweeper.sweep(wanted, now, passed);
          return wanted.size() == digests.size();
        });
  }

  private <T> T save(long forVersion, Retry.Request<T> saving) throws InterruptedException {
    return changing.take(
        () -> {
          if (current() > forVersion) {
            throw new NearjoinException(
                ErrorCode.SUPERSEDED, "Other changes were filed meanwhile.");
          }
          promised.raise(forVersion);
          return saving.make();
        });
  }

  private long current() {
    return context.log().read(version::applyAsLong);
  }

  private String spare(String digest, long forVersion) {
    promised.renew(PagedStore.fileName(digest));
    spared.merge(PagedStore.fileName(digest), forVersion, Math::max);
    return digest;
  }
}
