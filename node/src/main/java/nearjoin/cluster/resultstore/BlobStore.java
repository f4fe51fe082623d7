package nearjoin.cluster.resultstore;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.disk.SealedInput;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * A folder of immutable files, each named by a digest. One that is damaged, or that the disk cannot
 * read, counts as absent. One that cannot be opened, as for lack of descriptors, does not: it would
 * be given up for lost, and the files that only it names would be swept.
 */
record BlobStore(Disk disk, Path folder) {
  private static final System.Logger LOG = System.getLogger(BlobStore.class.getName());
  private static final Pattern DIGEST = Pattern.compile("[0-9a-f]{16,128}");
  private static final FileFormat FORMAT = new FileFormat("archive", 1);

  void put(String digest, byte[] content) {
    file(digest).write(content);
  }

  Optional<byte[]> get(String digest) {
    return ifIntact(digest, SealedFile::read);
  }

  /** Fewer bytes than {@code length} only at the file's end. */
  Optional<byte[]> part(String digest, long offset, int length) {
    return ifIntact(
        digest,
        file -> {
          try (SealedInput input = file.open()) {
            input.skipNBytes(offset);
            return input.readNBytes(length);
          } catch (IOException e) {
            throw DiskErrors.cannotRead(file.path(), e);
          }
        });
  }

  private <T> Optional<T> ifIntact(String digest, Function<SealedFile, T> reader) {
    SealedFile file = file(digest);
    try {
      return Optional.of(reader.apply(file));
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.DAMAGED
          || (e.code() == ErrorCode.DISK_FAILED
              && !(e.getCause() instanceof FileSystemException))) {
        LOG.log(Level.WARNING, e.getMessage());
      } else if (e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Keeps a name that came from a peer or a backup inside the folder. */
  static String requireDigest(String digest) {
    if (!DIGEST.matcher(digest).matches()) {
      throw ByteReader.malformed("a file name that is no digest");
    }
    return digest;
  }

  private SealedFile file(String digest) {
    return new SealedFile(disk, folder.resolve(requireDigest(digest)), FORMAT);
  }
}
