package nearjoin.records.sources;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.Optional;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.Stamp;
import nearjoin.common.json.Json;

/** One value, behind its office's stamp, in a sealed file that an office can carry on without. */
record JsonFile<T>(SealedFile file, Stamp stamp, Class<T> type) {
  private static final System.Logger LOG = System.getLogger(JsonFile.class.getName());

  interface Decoder<V> {
    V read(ByteReader in) throws IOException;
  }

  Optional<T> read() {
    return readStamped(file, stamp, in -> Json.MAPPER.readValue(in.bytes(), type));
  }

  static <V> Optional<V> readStamped(SealedFile file, Stamp stamp, Decoder<V> decoder) {
    return read(
        file,
        in -> {
          stamp.requireSame(Stamp.read(in), file.path());
          return decoder.read(in);
        });
  }

  static <V> Optional<V> read(SealedFile file, Decoder<V> decoder) {
    try {
      return file.exists()
          ? Optional.of(decoder.read(new ByteReader(file.read())))
          : Optional.empty();
    } catch (NearjoinException | IOException e) {
      LOG.log(Level.WARNING, "{0} is passed over: {1}", file.path(), e.getMessage());
      return Optional.empty();
    }
  }

  void write(T value) {
    file.write(stamp.write(new ByteWriter()).bytes(Json.bytes(value)).toBytes());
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
