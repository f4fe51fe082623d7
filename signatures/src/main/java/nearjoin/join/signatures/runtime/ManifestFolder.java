package nearjoin.join.signatures.runtime;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.Folders;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.disk.SealedOutput;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.Stamp;

/**
 * Working state that changes all at once or not at all: one manifest, and immutable files named by
 * their content's hash. Each file is checked whenever it is read.
 */
public final class ManifestFolder {
  /** Version 2 adds deferred pairs and nameless places, which an older release would misread. */
  private static final FileFormat MANIFEST = new FileFormat("join manifest", 2, 1);

  private static final FileFormat BLOB = new FileFormat("join blob", 1);
  private static final String BLOB_PREFIX = "blob-";
  private static final int PIECE_BYTES = 1 << 16;

  /** A file of its own would cost more in syncs than these bytes cost in the manifest. */
  private static final int MOST_INLINE_BYTES = 1 << 15;

  /** Names the content of one manifest, on whichever node it lies. */
  public record Written(long hash, int bytes) {
    public static Written of(byte[] content) {
      return new Written(hashOf(content), content.length);
    }
  }

  /** A manifest, and the start of its content. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Summary(Written written, byte[] start) {
    public long firstNumber() {
      return new ByteReader(start).number();
    }
  }

  private final SignatureContext node;
  private final Path folder;
  private final FileFormat format;

  public ManifestFolder(SignatureContext node, Path folder) {
    this(node, folder, MANIFEST);
  }

  private ManifestFolder(SignatureContext node, Path folder, FileFormat format) {
    this.node = node;
    this.folder = folder;
    this.format = format;
  }

  /** The same folder, for a manifest of another version. */
  public ManifestFolder withManifest(FileFormat other) {
    return new ManifestFolder(node, folder, other);
  }

  public Path path() {
    return folder;
  }

  /** Empty if the manifest is missing, damaged, of another release, or another node's. */
  public Optional<ByteReader> read() {
    try {
      ByteReader in = new ByteReader(manifest().read());
      return Stamp.read(in).equals(node.stamp()) ? Optional.of(in) : Optional.empty();
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.DISK_FAILED) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Empty whenever {@link #read} is. It takes little heap, however large the manifest. */
  public Optional<Summary> summary() {
    return summary(PIECE_BYTES);
  }

  /** With a start of so many bytes, if it has them. */
  public Optional<Summary> summary(int startBytes) {
    byte[] stamp = stampBytes();
    try (InputStream in = manifest().open()) {
      if (!Arrays.equals(in.readNBytes(stamp.length), stamp)) {
        return Optional.empty();
      }
      byte[] start = in.readNBytes(startBytes);
      HashStream64 hash = Hashing.xxh3_64().hashStream();
      int bytes = 0;
      for (byte[] piece = start; piece.length > 0; piece = in.readNBytes(PIECE_BYTES)) {
        hash.putBytes(piece);
        bytes += piece.length;
      }
      return Optional.of(new Summary(new Written(hash.getAsLong(), bytes), start));
    } catch (IOException e) {
      throw DiskErrors.cannotRead(manifest().path(), e);
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.DISK_FAILED) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Its size on disk, or 0 if there is none. */
  public long manifestBytes() {
    return manifest().path().toFile().length();
  }

  /** Differs once the manifest has been replaced, and costs no reading of it. */
  public List<Object> manifestIdentity() throws IOException {
    BasicFileAttributes file = Files.readAttributes(manifest().path(), BasicFileAttributes.class);
    return List.of(String.valueOf(file.fileKey()), file.lastModifiedTime(), file.size());
  }

  /** Replaces the manifest durably, and then deletes the files that it no longer points to. */
  public Written commit(Consumer<ByteWriter> content, Stream<Blob> kept) {
    ByteWriter out = node.stamp().write(new ByteWriter());
    int start = out.size();
    content.accept(out);
    byte[] stamped = out.toBytes();
    manifest().write(stamped);
    Set<String> names = kept.map(blob -> nameOf(blob.hash())).collect(Collectors.toSet());
    sweep(name -> name.startsWith(BLOB_PREFIX) && !names.contains(name));
    int bytes = stamped.length - start;
    return new Written(Hashing.xxh3_64().hashBytesToLong(stamped, start, bytes), bytes);
  }

  /** Empty if another manifest has replaced it. */
  public Optional<byte[]> content(Written manifest) {
    return read().map(in -> in.raw(in.remaining())).filter(it -> Written.of(it).equals(manifest));
  }

  /** Takes another node's {@link #content}, which a commit makes this one's. It deletes no file. */
  public SealedOutput beginManifest() {
    SealedOutput out = manifest().create();
    out.write(stampBytes());
    return out;
  }

  /** Durably, so that the other files may then change. */
  public void dropManifest() throws IOException {
    node.disk().delete(manifest().path());
    node.disk().syncFolder(folder);
  }

  public boolean isManifest(Path file) {
    return file.equals(manifest().path());
  }

  /** Empty for a blob that the manifest itself holds. */
  public Optional<Path> pathOf(Blob blob) {
    return blob.inline() == null ? Optional.of(file(blob.hash()).path()) : Optional.empty();
  }

  public Blob put(byte[] content) {
    long hash = hashOf(content);
    if (content.length <= MOST_INLINE_BYTES) {
      return new Blob(hash, content);
    }
    file(hash).write(content);
    return new Blob(hash, null);
  }

  /** Throws {@code DAMAGED} if the file is gone or holds anything else. */
  public byte[] get(Blob blob) {
    if (blob.inline() != null) {
      return blob.inline();
    }
    SealedFile file = file(blob.hash());
    try {
      byte[] content = file.read();
      if (hashOf(content) == blob.hash()) {
        return content;
      }
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.DISK_FAILED) {
        throw e;
      }
    }
    throw new NearjoinException(ErrorCode.DAMAGED, file.path() + " is missing or damaged.");
  }

  public void clear() {
    sweep(_ -> true);
  }

  private void sweep(Predicate<String> unwanted) {
    try {
      Folders.sweep(folder, unwanted);
    } catch (IOException e) {
      throw Parallel.explain(e);
    }
  }

  private byte[] stampBytes() {
    return node.stamp().write(new ByteWriter()).toBytes();
  }

  private SealedFile manifest() {
    return new SealedFile(node.disk(), folder.resolve("manifest"), format);
  }

  private SealedFile file(long hash) {
    return new SealedFile(node.disk(), folder.resolve(nameOf(hash)), BLOB);
  }

  private static String nameOf(long hash) {
    return BLOB_PREFIX + HexFormat.of().toHexDigits(hash);
  }

  private static long hashOf(byte[] content) {
    return Hashing.xxh3_64().hashBytesToLong(content);
  }
}
