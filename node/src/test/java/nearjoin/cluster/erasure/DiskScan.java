package nearjoin.cluster.erasure;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.NearjoinException;
import nearjoin.results.format.PackedNumbers;
import nearjoin.results.format.PagedFile;

/**
 * Every file under a folder, decoded by the format that its header names. It follows no manifest,
 * so it also finds what a node has lost track of.
 */
record DiskScan(List<Decoded> files) {
  private static final String MAGIC = "nearjoin";
  private static final int END_OF_NAME = 32;
  private static final FileFormat DIGESTS = new FileFormat("result digests", 1);

  /**
   * One file.
   *
   * @param format empty without a header
   * @param signatures of each one, how many tokens its record has
   */
  record Decoded(
      String path,
      String format,
      List<String> texts,
      Set<Integer> signatures,
      Set<Integer> digests) {
    @Override
    public String toString() {
      return path + " (" + format + ")";
    }
  }

  static DiskScan of(Path folder) throws IOException {
    List<Decoded> files = new ArrayList<>();
    TextSearch.forEachFile(folder, (path, bytes) -> files.add(decode(path, bytes)));
    return new DiskScan(files);
  }

  List<Decoded> withText(String word) {
    return where(file -> file.texts().stream().anyMatch(text -> text.contains(word)));
  }

  /** Ranks change with the plan, so a test tells a record's signatures by its unique size. */
  List<Decoded> withSignatureOf(int tokens) {
    return where(file -> file.signatures().contains(tokens));
  }

  List<Decoded> withDigest(int digest) {
    return where(file -> file.digests().contains(digest));
  }

  /** Batches are coded against earlier ones, so any that an office has sent counts. */
  List<Decoded> withBatchesOf(String office) {
    return where(
        file ->
            file.format().equals("cell inbox page")
                && file.texts()
                    .getFirst()
                    .startsWith((char) office.length() + office, FileFormat.HEADER_BYTES));
  }

  /** The former paths of the folder's files that this process keeps mapped or open, unlinked. */
  static List<String> namelessFiles(Path folder) throws IOException {
    List<String> held = new ArrayList<>(Files.readAllLines(Path.of("/proc/self/maps"), ISO_8859_1));
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors.toList()) {
        try {
          held.add(Files.readSymbolicLink(descriptor).toString());
        } catch (NoSuchFileException _) {
          // It was closed meanwhile.
        }
      }
    }
    String prefix = folder.toRealPath() + "/";
    return held.stream()
        .filter(it -> it.contains(prefix) && it.endsWith(" (deleted)"))
        .map(it -> it.substring(it.indexOf(prefix) + prefix.length()))
        .distinct()
        .toList();
  }

  private List<Decoded> where(Predicate<Decoded> wanted) {
    return files.stream().filter(wanted).toList();
  }

  private static Decoded decode(String path, byte[] bytes) {
    List<String> texts =
        TextSearch.textsIn(bytes).stream().map(it -> it.toLowerCase(Locale.ROOT)).toList();
    String format =
        bytes.length >= FileFormat.HEADER_BYTES && texts.getFirst().startsWith(MAGIC)
            ? texts.getFirst().substring(MAGIC.length(), END_OF_NAME).strip()
            : "";
    boolean isWhole = !path.endsWith(SealedFile.PENDING_SUFFIX);
    return new Decoded(
        path,
        format,
        texts,
        format.equals("cell signatures") ? sizesOfRows(bytes) : Set.of(),
        format.equals(DIGESTS.name()) && isWhole ? digestsIn(bytes) : Set.of());
  }

  private static Set<Integer> sizesOfRows(byte[] bytes) {
    Set<Integer> sizes = new HashSet<>();
    ByteReader rows = new ByteReader(bytes);
    var _ = rows.raw(FileFormat.HEADER_BYTES);
    try {
      while (rows.remaining() > 0) {
        sizes.add(rows.smallNumber());
        var _ = rows.list(rows::number);
      }
    } catch (NearjoinException _) {
      // The last row is still being written, and its size is counted.
    }
    return sizes;
  }

  private static Set<Integer> digestsIn(byte[] bytes) {
    PackedNumbers digests = PagedFile.inMemory(bytes).open(DIGESTS).numbers();
    return IntStream.range(0, digests.size()).mapToObj(digests::getInt).collect(Collectors.toSet());
  }
}
