package nearjoin.join;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskErrors;
import nearjoin.join.CheckResult.Answer;
import nearjoin.join.CheckResult.Partner;
import nearjoin.results.Score;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The answers of one call of checks, which may have over a million partners. The first partners
 * stay on the heap, and the others go to a file without a name. Safe for many threads.
 */
public final class AnswerSpool extends AbstractList<Answer> implements AutoCloseable {
  private static final int MOST_HEAP_BYTES = 64 << 10;

  /** A record's answer under one rule. */
  private record Part(String rule, Answer withoutPartners, IOSupplier<byte[]> partners) {}

  private final Disk disk;
  private final Path folder;
  private final Part[][] parts;
  private long keptBytes;
  private @Nullable FileChannel file;

  public AnswerSpool(Disk disk, Path folder, int records, int rules) {
    this.disk = disk;
    this.folder = folder;
    parts = new Part[records][rules];
  }

  /** Call it once for each record and rule. Throws {@code DISK_FAILED} if the disk has no room. */
  public synchronized void put(int record, int ruleIndex, String rule, Answer answer) {
    ByteWriter out = new ByteWriter();
    out.list(
        answer.partners(),
        it ->
            out.text(it.office())
                .text(it.id())
                .number(it.score().overlap())
                .number(it.score().union()));
    Answer rest =
        new Answer(List.of(), answer.cut(), answer.missing(), answer.compared(), answer.skipped());
    try {
      parts[record][ruleIndex] = new Part(rule, rest, keep(out.toBytes()));
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(folder, e);
    }
  }

  /** Its partners are in the rules' order. */
  @Override
  public synchronized Answer get(int record) {
    List<Answer> rules = Stream.of(parts[record]).map(Part::withoutPartners).toList();
    return new Answer(
        Stream.of(parts[record]).flatMap(it -> partnersOf(it).stream()).toList(),
        rules.stream().anyMatch(Answer::cut),
        rules.stream().flatMap(it -> it.missing().stream()).toList(),
        rules.stream().anyMatch(Answer::compared),
        rules.stream().flatMap(it -> it.skipped().stream()).toList());
  }

  @Override
  public int size() {
    return parts.length;
  }

  /** If so, a reader should hold only one answer at a time. */
  public synchronized boolean isLarge() {
    return file != null;
  }

  @Override
  public synchronized void close() {
    IOUtils.closeQuietly(file);
  }

  private IOSupplier<byte[]> keep(byte[] bytes) throws IOException {
    keptBytes += bytes.length;
    if (keptBytes <= MOST_HEAP_BYTES) {
      return () -> bytes;
    }
    if (file == null) {
      Path path = Files.createDirectories(folder).resolve("answers-" + UUID.randomUUID());
      file = disk.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
    }
    FileChannel channel = file;
    long start = channel.size();
    int length = bytes.length;
    Channels.newOutputStream(channel.position(start)).write(bytes);
    return () -> IOUtils.toByteArray(Channels.newInputStream(channel.position(start)), length);
  }

  private List<Partner> partnersOf(Part part) {
    try {
      ByteReader in = new ByteReader(part.partners().get());
      return in.list(
          () ->
              new Partner(
                  in.text(),
                  in.text(),
                  new Score(in.smallNumber(), in.smallNumber()),
                  part.rule()));
    } catch (IOException e) {
      throw DiskErrors.cannotRead(folder, e);
    }
  }
}
