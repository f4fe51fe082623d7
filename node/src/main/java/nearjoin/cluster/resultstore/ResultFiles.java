package nearjoin.cluster.resultstore;

import java.nio.file.Path;
import java.util.Optional;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.Hashes;
import nearjoin.common.disk.Disk;
import nearjoin.net.transport.Route;
import nearjoin.results.format.PagedFile;
import nearjoin.results.legacy.WholeResultFile;
import nearjoin.results.segment.Manifests;

/**
 * The files of a voter's results folder. What this disk lacks is copied from another voter. Serving
 * a copy takes no lock, so voters cannot deadlock; callers take turns at all that writes.
 */
final class ResultFiles {
  static final Route PAGES = new Route(24, ResultStore.PHASE);

  private final BlobStore blobs;
  private final PagedStore pages;
  private final Sweeper sweeper;
  private final BlobFetcher blobFetcher;
  private final BlobFetcher pageFetcher;

  ResultFiles(StoreContext context, Disk disk, Path folder) {
    blobs = new BlobStore(disk, folder);
    pages = new PagedStore(disk, folder);
    sweeper = new Sweeper(disk, folder);
    blobFetcher = new BlobFetcher(context, new Route(13, ResultStore.PHASE), blobs::part);
    pageFetcher = new BlobFetcher(context, PAGES, pages::part);
  }

  PagedStore pages() {
    return pages;
  }

  Sweeper sweeper() {
    return sweeper;
  }

  Optional<byte[]> localBlob(String digest) {
    return blobs.get(digest).filter(content -> Digests.matches(digest, content));
  }

  /** Empty if no voter has it. Throws {@code NOT_READY} if only an absent one may. */
  Optional<byte[]> blob(String digest) throws InterruptedException {
    return Repair.readOrReplace(
        () ->
            localBlob(digest)
                .or(() -> sweeper.bringBack(digest) ? localBlob(digest) : Optional.empty()),
        () ->
            blobFetcher
                .fromAnyVoter(digest, copy -> Digests.matches(digest, copy))
                .map(copy -> putBlob(digest, copy)));
  }

  /** A later release may digest its results in another way, so a mismatch does not prove damage. */
  void requireKnownVersion(String result) {
    blobs
        .get(result)
        .filter(it -> it.length > 0 && !WholeResultFile.isOne(it))
        .ifPresent(it -> Manifests.readVersion(new ByteReader(it)));
  }

  /** Like {@link #blob}. */
  Optional<PagedFile> paged(String digest) throws InterruptedException {
    return pages.getOrFetch(digest, sweeper, pageFetcher);
  }

  /** Unless this disk has it. */
  void copyPaged(String voter, String digest) throws InterruptedException {
    Repair.readOrReplace(
        () -> pages.get(digest),
        () -> Optional.of(pages.write(digest, pageFetcher.checkedFrom(voter, digest))));
  }

  byte[] blobFrom(String voter, String digest) throws InterruptedException {
    return blobFetcher.checkedFrom(voter, digest);
  }

  /** Returns the file's digest. */
  String addBlob(byte[] content) {
    String digest = Hashes.sha256Hex(content);
    addBlob(digest, content);
    return digest;
  }

  void addBlob(String digest, byte[] content) {
    Repair.readOrReplace(() -> localBlob(digest), () -> Optional.of(putBlob(digest, content)));
  }

  private byte[] putBlob(String digest, byte[] content) {
    blobs.put(digest, content);
    return content;
  }
}
