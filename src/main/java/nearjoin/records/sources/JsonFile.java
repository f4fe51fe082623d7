package nearjoin.records.sources;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.Optional;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;

/** One value in a sealed file that an office can carry on without. */
record JsonFile<T>(SealedFile file, Class<T> type) {
  private static final System.Logger LOG = System.getLogger(JsonFile.class.getName());

  Optional<T> read() {
    try {
      return file.exists()
          ? Optional.of(Json.MAPPER.readValue(file.read(), type))
          : Optional.empty();
    } catch (NearjoinException | IOException e) {
      LOG.log(Level.WARNING, "{0} is passed over: {1}", file.path(), e.getMessage());
      return Optional.empty();
    }
  }

  void write(T value) {
    file.write(Json.bytes(value));
  }

  /** A full disk must stop neither a start nor a cutoff. */
  void tryToWrite(T value) {
    try {
      write(value);
    } catch (NearjoinException e) {
      LOG.log(Level.WARNING, e.getMessage());
    }
  }
}
