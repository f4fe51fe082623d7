package nearjoin.results.update;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import nearjoin.results.format.PagedFile;
import nearjoin.results.query.Result;
import nearjoin.results.segment.Manifest;
import nearjoin.results.segment.Segments;

/** The open files of a base, and those that are written for a result that is made from it. */
final class ResultFileSet {
  private final Map<String, PagedFile> files;
  private final Function<byte[], PagedFile> sink;

  /** The sink keeps a new file, and opens it. */
  ResultFileSet(Segments base, Function<byte[], PagedFile> sink) {
    files = new HashMap<>(base.files());
    this.sink = sink;
  }

  /** Returns the file's digest. */
  String add(byte[] content) {
    PagedFile file = sink.apply(content);
    files.put(file.digest(), file);
    return file.digest();
  }

  Result open(Manifest manifest) {
    return new Result(manifest, digest -> Objects.requireNonNull(files.get(digest)));
  }
}
