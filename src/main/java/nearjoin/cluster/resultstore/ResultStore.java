package nearjoin.cluster.resultstore;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.Retry;
import nearjoin.common.codec.Hashes;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.results.query.Result;
import nearjoin.results.query.ResultFile;
import nearjoin.results.update.ResultUpdate;
import org.jspecify.annotations.Nullable;

/**
 * A voter's results and the join's saved files. Whatever the run log names and this disk lacks is
 * copied from another voter, and whatever it no longer names is deleted. A reader holds a result in
 * memory, so nothing is ever deleted from under it.
 */
public final class ResultStore {
  static final String PHASE = "result-copies";
  static final Call<Holding, Nothing> HOLD = new Call<>(14, PHASE, Holding.class, Nothing.class);

  /** The latest, its base for readers of what is new, and the one being published. */
  private static final int CACHED_RESULTS = 3;

  private final StoreContext context;
  private final BlobStore blobs;
  private final BlobFetcher copier;
  private final SequencedMap<String, Result> cache = new LinkedHashMap<>(4, 1, true);

  /** Guards every change to the blobs. Serving a copy takes no lock, so voters cannot deadlock. */
  private final ReentrantLock changing = new ReentrantLock();

  /**
   * Asks a voter to sync a file that the caller holds.
   *
   * @param logIndex the voter first applies this much, so it knows of the run and sweeps nothing
   * @param update for a result: the digest of the file that makes it from the base
   */
  record Holding(
      @JsonProperty("logIndex") long logIndex,
      @JsonProperty("digest") String digest,
      @JsonProperty("base") @Nullable String base,
      @JsonProperty("update") @Nullable String update) {
    static Holding ofFile(long logIndex, String digest) {
      return new Holding(logIndex, digest, null, null);
    }
  }

  public ResultStore(StoreContext context, Disk disk, Path folder) {
    this.context = context;
    blobs = new BlobStore(disk, folder);
    copier = new BlobFetcher(context, blobs);
    HOLD.serve(context.transport(), this::hold);
  }

  StoreContext context() {
    return context;
  }

  /** Empty if no voter has it. Throws {@code NOT_READY} if only an absent one may. */
  public Optional<Result> result(String digest) throws InterruptedException {
    synchronized (cache) {
      if (cache.containsKey(digest)) {
        return Optional.ofNullable(cache.get(digest));
      }
    }
    return file(digest).map(ResultFile::decode).map(result -> remember(digest, result));
  }

  /** Checks the file, and repairs it if need be. Returns false if no voter has it. */
  boolean secure(String digest) throws InterruptedException {
    return blobs.holds(digest) || file(digest).isPresent();
  }

  /** Deletes what the log does not name, unless a run is under way: its files come first. */
  void sweep() throws InterruptedException {
    exclusively(
        () -> {
          context
              .log()
              .read(
                  state ->
                      state.runs().underWay()
                          ? Optional.<Set<String>>empty()
                          : Optional.of(state.runs().files()))
              .ifPresent(blobs::retainOnly);
          return NOTHING;
        });
  }

  /** Like {@link #result}, for any file. */
  Optional<byte[]> file(String digest) throws InterruptedException {
    Optional<byte[]> local = blobs.get(digest);
    return local.isPresent() ? local : exclusively(() -> repair(digest));
  }

  /** Returns the file's digest. */
  String addFile(byte[] content) throws InterruptedException {
    String digest = Hashes.sha256Hex(content);
    return exclusively(() -> put(digest, content));
  }

  void addResult(Result result) throws InterruptedException {
    remember(result.digest(), result);
    exclusively(() -> put(result.digest(), ResultFile.encode(result)));
  }

  private Nothing hold(String leader, Holding holding) throws InterruptedException {
    context.log().awaitApplied(holding.logIndex());
    return exclusively(
        () -> {
          if (blobs.holds(holding.digest())) {
            return NOTHING;
          } else if (holding.update() == null) {
            requireDigest(holding.digest(), addFile(copier.from(leader, holding.digest())));
          } else {
            Result base =
                holding.base() == null ? Result.EMPTY : result(holding.base()).orElse(Result.EMPTY);
            Result made = ResultUpdate.apply(base, copier.from(leader, holding.update()));
            requireDigest(holding.digest(), made.digest());
            addResult(made);
          }
          return NOTHING;
        });
  }

  private Optional<byte[]> repair(String digest) throws InterruptedException {
    Optional<byte[]> content = blobs.get(digest);
    if (content.isEmpty()) {
      content = copier.fromAnyVoter(digest);
      content.ifPresent(copy -> blobs.put(digest, copy));
    }
    return content;
  }

  private String put(String digest, byte[] content) {
    if (!blobs.holds(digest)) {
      blobs.put(digest, content);
    }
    return digest;
  }

  private Result remember(String digest, Result result) {
    requireDigest(digest, result.digest());
    synchronized (cache) {
      cache.put(digest, result);
      if (cache.size() > CACHED_RESULTS) {
        cache.pollFirstEntry();
      }
    }
    return result;
  }

  private <T> T exclusively(Retry.Request<T> change) throws InterruptedException {
    changing.lockInterruptibly();
    try {
      return change.make();
    } finally {
      changing.unlock();
    }
  }

  private static void requireDigest(String expected, String found) {
    if (!expected.equals(found)) {
      throw new NearjoinException(
          ErrorCode.DAMAGED,
          "Expected a file with the digest %s, found %s.".formatted(expected, found));
    }
  }
}
