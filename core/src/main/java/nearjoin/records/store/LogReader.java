package nearjoin.records.store;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import nearjoin.common.codec.ByteReader;
import org.jspecify.annotations.Nullable;

/**
 * Reads blocks and versions for one operation on one thread. It has its own open files, so neither
 * another reader's interrupt nor a compaction can take them away.
 */
final class LogReader implements AutoCloseable {
  private final Log log;
  private final MirroredFrames frames;
  private @Nullable ZstdDecompressCtx decompressor;
  private long dictionaryOffset;
  private int currentNumber;
  private boolean closed;
  private @Nullable Block current;
  private @Nullable List<Version> currentVersions;

  LogReader(Log log) {
    this.log = log;
    this.frames = new MirroredFrames(log);
    log.index().pin();
  }

  Log log() {
    return log;
  }

  LogIndex index() {
    return log.index();
  }

  Frame frameAt(long offset) {
    return frames.frameAt(offset);
  }

  void scrub() {
    frames.scrub();
  }

  Block block(int number) {
    if (current == null || currentNumber != number) {
      Block block = Block.decode(frameAt(index().offsetOf(number)));
      if (block.end().sequence() != index().endOf(number)) {
        throw ByteReader.malformed("another history's block in " + log.files());
      }
      current = block;
      currentNumber = number;
      currentVersions = null;
    }
    return current;
  }

  /** One version for each entry of the block. */
  List<Version> versions(int number) {
    Block block = block(number);
    if (currentVersions == null) {
      currentVersions = block.versions(unpack(block, index().offsetOf(number)));
    }
    return currentVersions;
  }

  /** The version of this number, live or dead, unless it was erased. */
  Optional<Version> version(long sequence) {
    return write(sequence, Block.Entry::makesVersion)
        .map(Write::text)
        .filter(found -> !Erasure.isErased(found));
  }

  record Write(Block.Entry entry, Version text) {}

  /** Its block is unpacked only if the entry is wanted. */
  Optional<Write> write(long sequence, Predicate<Block.Entry> wanted) {
    int number = index().blocksUpTo(sequence - 1);
    if (number < index().blockCount()) {
      List<Block.Entry> entries = block(number).entries();
      for (int i = 0; i < entries.size(); i++) {
        if (entries.get(i).sequence() == sequence && wanted.test(entries.get(i))) {
          return Optional.of(new Write(entries.get(i), versions(number).get(i)));
        }
      }
    }
    return Optional.empty();
  }

  Optional<Version> liveVersion(String id) {
    return find(id, index().liveCandidatesFor(id));
  }

  /** The record's version that was live after the write of this number. */
  Optional<Version> versionAt(String id, long sequence) {
    return find(id, index().candidatesFor(id, sequence));
  }

  /**
   * Whether a later write has ended a version of the record, or left a {@link Tombstone} for it. An
   * erased version has only its hash.
   */
  boolean wasEndedAfter(String id, long sequence) {
    return index().hasDeathsAfter(sequence)
        && LongStream.of(index().deadCandidatesFor(id, sequence))
            .anyMatch(
                dead ->
                    write(dead, Tombstone::is)
                        .map(tombstone -> Tombstone.names(tombstone.text(), id))
                        .or(() -> version(dead).map(version -> version.id().equals(id)))
                        .orElse(true));
  }

  private Optional<Version> find(String id, long[] candidates) {
    for (long candidate : candidates) {
      Optional<Version> found = version(candidate).filter(version -> version.id().equals(id));
      if (found.isPresent()) {
        return found;
      }
    }
    return Optional.empty();
  }

  /**
   * Streams, in order, the wanted versions after one write that are live at another, erased or not.
   */
  void scan(
      long after, long cutoff, LongPredicate wanted, BiConsumer<Block.Entry, Version> consumer) {
    scan(after, cutoff, cutoff, wanted, consumer);
  }

  /** Only those up to the write {@code last}. */
  void scan(
      long after,
      long last,
      long cutoff,
      LongPredicate wanted,
      BiConsumer<Block.Entry, Version> consumer) {
    int endBlock = Math.min(index().blocksUpTo(last - 1) + 1, index().blocksUpTo(cutoff));
    for (int block = index().blocksUpTo(after); block < endBlock; block++) {
      List<Block.Entry> entries = block(block).entries();
      for (int i = 0; i < entries.size(); i++) {
        long version = entries.get(i).sequence();
        boolean live = entries.get(i).makesVersion() && !index().hasDied(version, cutoff);
        if (live && version > after && version <= last && wanted.test(version)) {
          consumer.accept(entries.get(i), versions(block).get(i));
        }
      }
    }
  }

  /** Streams the ids of the records deleted after a write, but for those that were erased. */
  boolean scanDeletions(long after, Consumer<String> consumer) {
    boolean complete = after >= index().horizon().sequence();
    int endBlock = index().blockCount();
    for (int block = index().blocksUpTo(after); block < endBlock; block++) {
      List<Block.Entry> entries = block(block).entries();
      for (int i = 0; i < entries.size(); i++) {
        Block.Entry entry = entries.get(i);
        if (entry.kind() == Block.Kind.DELETION
            && !Tombstone.is(entry)
            && entry.sequence() > after) {
          Version deletion = versions(block).get(i);
          if (Erasure.isErased(deletion)) {
            complete = false;
          } else {
            consumer.accept(deletion.id());
          }
        }
      }
    }
    return complete;
  }

  /** The last position logged at or before the sequence number. */
  Position positionUpTo(long sequence) {
    int blocks = index().blocksUpTo(sequence);
    return blocks == 0 ? Positions.START : block(blocks - 1).end();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      log.index().unpin();
    }
    if (decompressor != null) {
      decompressor.close();
    }
    frames.close();
  }

  private byte[] unpack(Block block, long offset) {
    long dictionary = index().dictionaryFor(offset);
    if (decompressor == null) {
      decompressor = new ZstdDecompressCtx();
    }
    try {
      if (dictionary != dictionaryOffset) {
        decompressor.loadDict(dictionaryAt(dictionary));
        dictionaryOffset = dictionary;
      }
      return decompressor.decompress(block.packedText(), block.textBytes());
    } catch (ZstdException e) {
      throw ByteReader.malformed("a block that does not unpack, at byte " + offset);
    }
  }

  private byte[] dictionaryAt(long offset) {
    Map.Entry<Long, byte[]> newest = index().newestDictionary();
    return offset == newest.getKey()
        ? newest.getValue()
        : offset == 0 ? new byte[0] : frameAt(offset).body();
  }
}
