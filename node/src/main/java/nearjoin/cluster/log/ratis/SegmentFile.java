package nearjoin.cluster.log.ratis;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;

/**
 * One of Ratis's files of entries, judged by its bytes alone. Ratis's own reader reports a failure
 * to read and a bad checksum alike, and in its lenient mode deletes the file after either.
 *
 * <pre>
 * "RaftLog1"   (length (varint)   entry   CRC-32C of both (4))*   zeros
 * </pre>
 *
 * @param next the index after that of the last intact entry
 * @param lastTerm that entry's term, or 0
 * @param intactBytes where that entry ends
 */
record SegmentFile(Path path, long first, long next, long lastTerm, int intactBytes, Tail tail) {
  private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");
  private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);

  /** The most that the length of an entry of a megabyte takes. */
  private static final int LENGTH_BYTES = 3;

  /** What follows the intact entries. */
  enum Tail {
    NOTHING,
    /** The file ends inside an entry, as when its disk was full. */
    UNFINISHED,
    /** Bytes that are no entry: damage, or a write that a power cut tore. */
    GARBLED
  }

  /** In the order of their entries. */
  static List<SegmentFile> readAll(Path folder) throws IOException {
    List<SegmentFile> segments = new ArrayList<>();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        Optional<Long> first = firstIndexOf(file);
        if (first.isPresent()) {
          segments.add(parse(file, first.get(), Files.readAllBytes(file)));
        }
      }
    }
    segments.sort(Comparator.comparingLong(SegmentFile::first));
    return segments;
  }

  /** Empty for a file of another kind. */
  static Optional<Long> firstIndexOf(Path file) {
    Matcher name = NAME.matcher(file.getFileName().toString());
    return name.matches()
        ? Optional.of(Long.parseLong(name.group(name.group(1) == null ? 2 : 1)))
        : Optional.empty();
  }

  /** Empty unless it is a closed file of entries. */
  static Optional<Long> lastIndexOf(Path file) {
    Matcher name = NAME.matcher(file.getFileName().toString());
    return Optional.ofNullable(name.matches() ? name.group(3) : null).map(Long::valueOf);
  }

  boolean isEmpty() {
    return next == first;
  }

  Path closedName() {
    return path.resolveSibling("log_" + first + "-" + (next - 1));
  }

  Path openName() {
    return path.resolveSibling("log_inprogress_" + first);
  }

  private static SegmentFile parse(Path path, long first, byte[] bytes) {
    int matched = Arrays.mismatch(HEADER, bytes);
    if (matched >= 0 && matched < HEADER.length) {
      Tail tail = isZeroFrom(bytes, matched) ? Tail.NOTHING : Tail.GARBLED;
      return new SegmentFile(path, first, first, 0, 0, tail);
    }
    SegmentFile read = new SegmentFile(path, first, first, 0, HEADER.length, Tail.NOTHING);
    while (read.tail == Tail.NOTHING && !isZeroFrom(bytes, read.intactBytes)) {
      read = read.withNextEntry(bytes);
    }
    return read.tail == Tail.UNFINISHED && read.hasADamagedLength(bytes)
        ? read.endingIn(Tail.GARBLED)
        : read;
  }

  /** Such an entry only seems to run past the file's end: with another length it is intact. */
  private boolean hasADamagedLength(byte[] bytes) {
    byte[] mended = bytes.clone();
    for (int at = intactBytes; at < Math.min(bytes.length, intactBytes + LENGTH_BYTES); at++) {
      for (int value = Byte.MIN_VALUE; value <= Byte.MAX_VALUE; value++) {
        mended[at] = (byte) value;
        if (withNextEntry(mended).next > next) {
          return true;
        }
      }
      mended[at] = bytes[at];
    }
    return false;
  }

  private SegmentFile withNextEntry(byte[] bytes) {
    try {
      CodedInputStream in =
          CodedInputStream.newInstance(bytes, intactBytes, bytes.length - intactBytes);
      int length = in.readRawVarint32();
      int start = intactBytes + CodedOutputStream.computeUInt32SizeNoTag(length);
      if (length <= 0) {
        return endingIn(Tail.GARBLED);
      } else if (length > bytes.length - start - Integer.BYTES) {
        return endingIn(Tail.UNFINISHED);
      }
      int end = start + length;
      CRC32C checksum = new CRC32C();
      checksum.update(bytes, intactBytes, end - intactBytes);
      if ((int) checksum.getValue() != ByteBuffer.wrap(bytes).getInt(end)) {
        return endingIn(Tail.GARBLED);
      }
      LogEntryProto entry = LogEntryProto.parser().parseFrom(bytes, start, length);
      return entry.getIndex() == next
          ? new SegmentFile(path, first, next + 1, entry.getTerm(), end + Integer.BYTES, tail)
          : endingIn(Tail.GARBLED);
    } catch (IOException malformed) {
      // The bytes are in memory, so nothing but their content can fail.
      return endingIn(Tail.GARBLED);
    }
  }

  private SegmentFile endingIn(Tail found) {
    return new SegmentFile(path, first, next, lastTerm, intactBytes, found);
  }

  private static boolean isZeroFrom(byte[] bytes, int start) {
    int at = start;
    while (at < bytes.length && bytes[at] == 0) {
      at++;
    }
    return at == bytes.length;
  }
}
