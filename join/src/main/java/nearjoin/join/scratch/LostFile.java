package nearjoin.join.scratch;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A scratch file is missing, damaged or not the one expected. The remedy is always to rebuild. */
public final class LostFile extends IOException {
  public LostFile(Path file, String problem, @Nullable Throwable cause) {
    super(file + " " + problem, cause);
  }
}
