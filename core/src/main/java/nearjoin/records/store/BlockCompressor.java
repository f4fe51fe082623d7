package nearjoin.records.store;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDictCompress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Compresses blocks' texts. That is most of a large commit's work, so several cores share it. For
 * one caller at a time.
 */
final class BlockCompressor implements AutoCloseable {
  /** With a dictionary it is as fast as level 1, and gives 2% fewer bytes. */
  private static final int LEVEL = 2;

  private static final int MOST_THREADS = Math.min(4, Runtime.getRuntime().availableProcessors());
  private static final int BLOCKS_WORTH_A_THREAD = 32;

  private final List<ZstdCompressCtx> contexts = new ArrayList<>();
  private @Nullable ZstdDictCompress dictionary;

  void useDictionary(byte[] sample) {
    close();
    dictionary = new ZstdDictCompress(sample, LEVEL);
  }

  byte[][] compress(List<byte[]> texts) {
    int threads = Math.clamp(texts.size() / BLOCKS_WORTH_A_THREAD, 1, MOST_THREADS);
    while (contexts.size() < threads) {
      ZstdCompressCtx context = new ZstdCompressCtx().setLevel(LEVEL);
      contexts.add(dictionary == null ? context : context.loadDict(dictionary));
    }
    byte[][] packed = new byte[texts.size()][];
    AtomicInteger next = new AtomicInteger();
    contexts.subList(0, threads).parallelStream()
        .forEach(
            context -> {
              for (int at = next.getAndIncrement();
                  at < packed.length;
                  at = next.getAndIncrement()) {
                packed[at] = context.compress(texts.get(at));
              }
            });
    return packed;
  }

  @Override
  public void close() {
    contexts.forEach(ZstdCompressCtx::close);
    contexts.clear();
    if (dictionary != null) {
      dictionary.close();
      dictionary = null;
    }
  }
}
