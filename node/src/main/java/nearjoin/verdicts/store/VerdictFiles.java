package nearjoin.verdicts.store;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.VerdictLog;
import nearjoin.cluster.resultstore.PagedStore;
import nearjoin.cluster.resultstore.Replication;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.cluster.resultstore.VersionedFolder;
import nearjoin.cluster.resultstore.Waits;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Route;
import nearjoin.results.format.PagedFile;

/** A voter's verdict files. It fetches those that the run log names, and deletes the others. */
public final class VerdictFiles {
  private static final String PHASE = "review";
  private static final Call<Holding, Nothing> HOLD =
      new Call<>(26, PHASE, Holding.class, Nothing.class);

  private final StoreContext context;
  private final VersionedFolder folder;

  /** Asks a voter to sync files that the caller holds, and wants to put into the log's list. */
  private record Holding(
      @JsonProperty("filesVersion") long filesVersion,
      @JsonProperty("digests") List<String> digests) {}

  VerdictFiles(StoreContext context, Disk disk, Path folder) {
    this.context = context;
    this.folder =
        new VersionedFolder(
            context,
            disk,
            folder,
            new Route(27, PHASE),
            state -> state.verdictLog().head().filesVersion());
    HOLD.serve(context.transport(), this::hold);
  }

  /**
   * Empty if this voter lacks it, and the log has moved to another list. Throws {@code DAMAGED} if
   * no voter has one that is named.
   */
  Optional<PagedFile> open(String digest) throws InterruptedException {
    VerdictLog.Head head = head();
    if (!head.files().contains(digest)) {
      return folder.local(digest);
    }
    Optional<PagedFile> file;
    try {
      file = folder.open(digest, head.filesVersion());
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.SUPERSEDED) {
        return Optional.empty();
      }
      throw e;
    }
    if (file.isEmpty() && head().files().contains(digest)) {
      throw new NearjoinException(
          ErrorCode.DAMAGED,
          "No voter has an intact copy of verdicts/%s. Unzip it from a backup into one's data folder."
              .formatted(PagedStore.fileName(digest)));
    }
    return file;
  }

  /** Saves a file for the list that follows this version, and returns its digest. */
  String add(byte[] content, long filesVersion) throws InterruptedException {
    return folder.add(content, filesVersion).digest();
  }

  /** Returns once a majority of the voters has synced the files. */
  void replicate(List<String> digests, long filesVersion) throws InterruptedException {
    new Replication(context, Waits.briefly(context.timing()))
        .spread(HOLD, new Holding(filesVersion, digests));
  }

  /** Returns whether only the files that the log names are left. */
  public boolean sweep() throws InterruptedException {
    VerdictLog.Head head = head();
    return folder.sweep(head.filesVersion(), head.files(), Set.copyOf(head.files()));
  }

  private Nothing hold(String caller, Holding holding) throws InterruptedException {
    for (String digest : holding.digests()) {
      folder.copy(caller, digest, holding.filesVersion());
    }
    return NOTHING;
  }

  public VerdictLog.Head head() {
    return context.log().read(state -> state.verdictLog().head());
  }
}
