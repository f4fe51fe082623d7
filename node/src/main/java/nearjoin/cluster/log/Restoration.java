package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import nearjoin.common.codec.Hashes;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/** A snapshot on its way into the log, in parts that each fit an entry. */
final class Restoration {
  /** An entry of the run log takes a megabyte. */
  private static final int PART_BYTES = 400 << 10;

  /** Of the backup that was restored last. */
  @JsonProperty("restored")
  private @Nullable String restored;

  @JsonProperty("arriving")
  private String arriving = "";

  @JsonProperty("bytes")
  private byte[] bytes = new byte[0];

  /** The parts of two snapshots never share a digest, but those from one backup begin alike. */
  static List<Entry.Restore> partsOf(String backup, byte[] snapshot, long atMillis) {
    String own = Hashes.sha256Hex(snapshot);
    String digest = own.equals(backup) ? own : backup + "/" + own;
    List<Entry.Restore> parts = new ArrayList<>();
    for (int offset = 0; offset < snapshot.length; offset += PART_BYTES) {
      byte[] part =
          Arrays.copyOfRange(snapshot, offset, Math.min(snapshot.length, offset + PART_BYTES));
      parts.add(new Entry.Restore(digest, snapshot.length, offset, part, atMillis));
    }
    return parts;
  }

  boolean isDone(String digest) {
    return digest.equals(restored);
  }

  boolean isDoneFrom(String backup) {
    return restored != null && restored.startsWith(backup);
  }

  Optional<String> last() {
    return Optional.ofNullable(restored);
  }

  boolean endsLike(Restoration other) {
    return Objects.equals(restored, other.restored);
  }

  /** Returns the whole snapshot with its last part. */
  Optional<byte[]> add(Entry.Restore part) {
    int have = part.digest().equals(arriving) ? bytes.length : 0;
    if (part.offset() > have) {
      throw new NearjoinException(ErrorCode.SUPERSEDED, "Another backup is being restored.");
    }
    byte[] more = Arrays.copyOf(bytes, part.offset() + part.bytes().length);
    System.arraycopy(part.bytes(), 0, more, part.offset(), part.bytes().length);
    if (more.length == part.length()) {
      return Optional.of(more);
    } else if (more.length > have) {
      arriving = part.digest();
      bytes = more;
    }
    return Optional.empty();
  }

  void finish(String digest) {
    restored = digest;
    arriving = "";
    bytes = new byte[0];
  }
}
