package nearjoin.client.ingest;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.client.ingest.files.FileStamp;
import nearjoin.client.ingest.files.PinnedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.ChangeSink;
import org.jspecify.annotations.Nullable;

/** One office's files: records to write, and then ids to delete. */
public record OfficeFiles(@Nullable Path records, @Nullable Path deletions) {
  static final OfficeFiles NONE = new OfficeFiles(null, null);

  /** Streams the changes in order, and throws at the first fault. */
  public void read(FileOptions options, ChangeSink sink) throws IOException, InterruptedException {
    pin(options).read(sink);
  }

  OfficeInput pin(FileOptions options) throws IOException {
    return new OfficeInput(
        records == null ? null : new RecordFile(records),
        deletions == null ? null : new PinnedFile(deletions),
        options);
  }

  List<Optional<FileStamp>> stamps() {
    return Stream.of(records, deletions).filter(Objects::nonNull).map(FileStamp::of).toList();
  }

  OfficeFiles withRecords(Path file) {
    return new OfficeFiles(only(records, file), deletions);
  }

  OfficeFiles withDeletions(Path file) {
    return new OfficeFiles(records, only(deletions, file));
  }

  private static Path only(@Nullable Path earlier, Path file) {
    if (earlier != null) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "%s and %s are for the same office, and it is unclear which comes first. Keep one."
              .formatted(earlier, file));
    }
    return file;
  }
}
