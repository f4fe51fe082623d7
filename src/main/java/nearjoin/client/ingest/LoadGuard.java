package nearjoin.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import nearjoin.client.OfficeClient;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.sources.LoadedFiles;

/** Stops a load that would undo later changes, or overwrite another table. */
final class LoadGuard {
  private final OfficeClient office;
  private final OfficeInput input;
  private final String digest;
  private long modifiedMillis;

  LoadGuard(OfficeClient office, OfficeInput input) throws IOException {
    this.office = office;
    this.input = input;
    // Under other options, the same bytes are other records.
    HashStream64 hash =
        Hashing.xxh3_64().hashStream().putByteArray(input.options().digestText().getBytes(UTF_8));
    byte[] buffer = new byte[1 << 16];
    for (PinnedFile pinned : input.files()) {
      Path file = pinned.path();
      modifiedMillis = Math.max(modifiedMillis, Files.getLastModifiedTime(file).toMillis());
      try (InputStream bytes = pinned.open()) {
        for (int count = bytes.read(buffer); count >= 0; count = bytes.read(buffer)) {
          hash.putBytes(buffer, 0, count);
        }
      }
      hash.putLong(Files.size(file));
    }
    digest = HexFormat.of().toHexDigits(hash.getAsLong());
  }

  /** Throws {@code OVER_LIMIT}, or returns what the user should hear once the load is done. */
  List<String> check() throws IOException, InterruptedException {
    OfficeClient.Size size = office.size();
    Optional<LoadedFiles> earlier = size.sequence() == 0 ? Optional.empty() : office.loaded(digest);
    if (earlier.isPresent() ? earlier.get().sequence() == size.sequence() : size.records() == 0) {
      return List.of();
    }
    ReplacementCheck check = new ReplacementCheck(office, earlier.isPresent());
    input.read(check);
    check.finish();

    List<String> notes = new ArrayList<>();
    if (earlier.isPresent() && !check.changed().isEmpty()) {
      String undone =
          "later changes to %d of their records, such as '%s'."
              .formatted(check.changed().size(), check.changed().iterator().next());
      // Files that were saved again since are somebody's decision to go back.
      if (modifiedMillis <= earlier.get().modifiedMillis()) {
        throw refusal(
            "These files were loaded before, and would undo "
                + undone
                + " If that is meant, add --force.");
      }
      notes.add("The same content was loaded before. This load has undone " + undone);
    }
    Optional<String> otherTable = check.tables().refusal();
    if (otherTable.isPresent()) {
      throw refusal(otherTable.get());
    }
    check.tables().note().ifPresent(notes::add);
    return notes;
  }

  void remember() throws InterruptedException {
    office.noteLoaded(new LoadedFiles(digest, modifiedMillis, office.size().sequence()));
  }

  private static NearjoinException refusal(String message) {
    return new NearjoinException(ErrorCode.OVER_LIMIT, message);
  }
}
