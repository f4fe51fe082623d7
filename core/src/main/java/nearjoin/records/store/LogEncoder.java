package nearjoin.records.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import nearjoin.common.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Turns writes into the frames that continue a log.
 *
 * <p>A block is too small to compress well alone, so now and then the text of some recent blocks is
 * logged as a dictionary for those that follow. It needs no training, and follows the data's drift.
 */
final class LogEncoder implements AutoCloseable {
  private static final int DICTIONARY_BYTES = 128 << 10;
  private static final long DICTIONARY_LIFE_BYTES = 16 << 20;

  private static final int MOST_WAITING_BLOCKS = 512;

  private record PlainBlock(
      Position end, boolean horizon, List<Block.Entry> entries, byte[] text) {}

  private final BlockCompressor compressor = new BlockCompressor();

  /** Blocks that have ended, and are compressed together before any other frame is made. */
  private final List<PlainBlock> waiting = new ArrayList<>();

  private final List<Block.Entry> entries = new ArrayList<>();
  private final ByteWriter text = new ByteWriter();
  private final List<Frame> frames = new ArrayList<>();
  private final long lineage;
  private boolean lineageLogged;
  private @Nullable Branch unloggedBranch;
  private ByteWriter sample = new ByteWriter();
  private long offset;
  private int link;
  private long nextDictionaryOffset;

  /**
   * {@code before} is the log whose history this one goes on with: itself, or the one it compacts.
   */
  LogEncoder(String office, LogIndex log, LogIndex before) {
    offset = log.lengthBytes();
    link = log.lastChecksum();
    Map.Entry<Long, byte[]> dictionary = log.newestDictionary();
    if (dictionary.getValue().length > 0) {
      useDictionary(dictionary.getKey(), dictionary.getValue());
    }
    if (offset == 0) {
      emit(Frame.OPENING, LogHeader.body(office));
    }
    boolean known = before.lineage() != LogIndex.NO_LINEAGE;
    lineage = known ? before.lineage() : ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    lineageLogged = log.lineage() != LogIndex.NO_LINEAGE;
  }

  /** Has the branch logged with the next write, if there is one. */
  void prepare(Branch branch) {
    unloggedBranch = branch;
  }

  void add(Branch branch) {
    emitWaiting();
    emit(Frame.BRANCH, branch.encode());
  }

  void addTouches(byte[] body) {
    emitWaiting();
    emit(Frame.TOUCHES, body);
  }

  void add(Block.Entry entry, Version version) {
    if (unloggedBranch != null) {
      add(unloggedBranch);
      unloggedBranch = null;
    }
    entries.add(entry);
    Block.appendText(text, version);
  }

  boolean isBlockFull() {
    return text.size() >= Block.TARGET_TEXT_BYTES;
  }

  boolean isBlockEmpty() {
    return entries.isEmpty();
  }

  void endBlock(Position end) {
    endBlock(end, false);
  }

  void endBlock(Position end, boolean horizon) {
    // Not before the first write: until then, any backup must still be able to continue this log.
    if (!lineageLogged) {
      emit(Frame.LINEAGE, new ByteWriter().fixed(lineage, Long.BYTES).toBytes());
      lineageLogged = true;
    }
    byte[] plain = text.toBytes();
    waiting.add(new PlainBlock(end, horizon, List.copyOf(entries), plain));
    entries.clear();
    text.clear();
    if (offset >= nextDictionaryOffset && sample.raw(plain).size() >= DICTIONARY_BYTES) {
      emitWaiting();
      byte[] dictionary = sample.toBytes();
      sample = new ByteWriter();
      useDictionary(offset, dictionary);
      emit(Frame.DICTIONARY, dictionary);
    } else if (waiting.size() == MOST_WAITING_BLOCKS) {
      emitWaiting();
    }
  }

  /** The frames made since the last call. If they are not saved, this encoder is of no more use. */
  List<Frame> takeFrames() {
    emitWaiting();
    List<Frame> taken = List.copyOf(frames);
    frames.clear();
    return taken;
  }

  @Override
  public void close() {
    compressor.close();
  }

  private void useDictionary(long dictionaryOffset, byte[] dictionary) {
    compressor.useDictionary(dictionary);
    nextDictionaryOffset = dictionaryOffset + DICTIONARY_LIFE_BYTES;
  }

  private void emitWaiting() {
    byte[][] packed = compressor.compress(waiting.stream().map(PlainBlock::text).toList());
    for (int at = 0; at < packed.length; at++) {
      PlainBlock plain = waiting.get(at);
      var block = new Block(plain.end, plain.horizon, plain.entries, plain.text.length, packed[at]);
      emit(Frame.BLOCK, block.encode());
    }
    waiting.clear();
  }

  private void emit(byte kind, byte[] body) {
    Frame frame = Frame.of(link, kind, body);
    frames.add(frame);
    offset += frame.length();
    link = frame.checksum();
  }
}
