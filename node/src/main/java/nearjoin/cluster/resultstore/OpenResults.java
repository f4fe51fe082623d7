package nearjoin.cluster.resultstore;

import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.results.format.PagedFile;
import nearjoin.results.legacy.WholeResultFile;
import nearjoin.results.query.Result;
import nearjoin.results.segment.Manifest;
import nearjoin.results.segment.Manifests;

/** Opens results by the digests that the run log has for them, and shares them among readers. */
final class OpenResults {
  private final ResultFiles files;
  private final Map<String, SoftReference<Result>> open = new ConcurrentHashMap<>();

  /** What results of version 1 became, by their logged digests. */
  private final Map<String, Manifests> converted = new ConcurrentHashMap<>();

  OpenResults(ResultFiles files) {
    this.files = files;
  }

  /** Empty too if one of its files has changed on disk. */
  Optional<Result> ifOpen(String digest) {
    return Optional.ofNullable(open.get(digest))
        .map(SoftReference::get)
        .filter(
            result ->
                result.segments().files().values().stream()
                    .allMatch(file -> files.pages().get(file.digest()).equals(Optional.of(file))));
  }

  /** Repairs what is missing or damaged. Empty if no voter has some part. */
  Optional<Result> open(String digest) throws InterruptedException {
    Optional<Result> known = ifOpen(digest);
    Optional<byte[]> stored = known.isPresent() ? Optional.empty() : files.blob(digest);
    if (stored.isEmpty()) {
      return known;
    } else if (WholeResultFile.isOne(stored.get())) {
      Result result = WholeResultFile.convert(stored.get(), files.pages()::add);
      converted.put(digest, result.segments().manifests());
      return Optional.of(remember(digest, result));
    }
    Manifests manifest = Manifests.decode(stored.get());
    Map<String, PagedFile> parts = new HashMap<>();
    for (String part : manifest.files()) {
      Optional<PagedFile> file = files.paged(part);
      if (file.isEmpty()) {
        return Optional.empty();
      }
      parts.put(part, file.get());
    }
    return Optional.of(
        remember(digest, new Result(manifest, it -> Objects.requireNonNull(parts.get(it)))));
  }

  /** Saves the manifest of a result whose other files are saved. */
  Result add(Result result) {
    return remember(files.addBlob(result.segments().manifests().encode()), result);
  }

  /** The digests of a result's files besides its manifest. Empty if this disk cannot tell. */
  Optional<Set<String>> filesOf(String digest) {
    return Optional.ofNullable(converted.get(digest))
        .or(
            () ->
                files
                    .localBlob(digest)
                    .map(
                        it ->
                            WholeResultFile.isOne(it)
                                ? Manifests.of(Manifest.EMPTY)
                                : Manifests.decode(it)))
        .map(Manifests::files);
  }

  void closeAllBut(Set<String> digests) {
    open.keySet().retainAll(digests);
    converted.keySet().retainAll(digests);
  }

  private Result remember(String digest, Result result) {
    open.put(digest, new SoftReference<>(result));
    return result;
  }
}
