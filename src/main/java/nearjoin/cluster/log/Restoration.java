package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Arrays;
import java.util.Optional;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/** A backup's state on its way into a new log, in parts that each fit an entry. */
final class Restoration {
  /** Of the backup that was restored last. */
  @JsonProperty("restored")
  private @Nullable String restored;

  @JsonProperty("arriving")
  private String arriving = "";

  @JsonProperty("bytes")
  private byte[] bytes = new byte[0];

  boolean isDone(String digest) {
    return digest.equals(restored);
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
