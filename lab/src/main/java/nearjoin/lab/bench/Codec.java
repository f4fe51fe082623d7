package nearjoin.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdDictTrainer;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.tukaani.xz.LZMA2Options;
import org.tukaani.xz.XZOutputStream;

/** How a rival might compress. The quick ones send more bytes, but can still finish sooner. */
record Codec(String command, Compressor compressor) {
  private static final int LONG_WINDOW_BITS = 27;
  private static final int DICTIONARY_BYTES = 1 << 20;

  static final Codec XZ_9 = new Codec("xz -9", out -> new XZOutputStream(out, new LZMA2Options(9)));
  static final Codec ZSTD_19_LONG =
      new Codec("zstd -19 --long", out -> new ZstdOutputStream(out, 19).setLong(LONG_WINDOW_BITS));
  static final Codec ZSTD_9 = new Codec("zstd -9", out -> new ZstdOutputStream(out, 9));
  static final Codec ZSTD_3 = new Codec("zstd -3", out -> new ZstdOutputStream(out, 3));
  static final List<Codec> GENERAL = List.of(XZ_9, ZSTD_19_LONG, ZSTD_9, ZSTD_3);

  interface Compressor {
    OutputStream compressInto(OutputStream out) throws IOException;
  }

  /** With a dictionary that all offices are taken to have already. */
  static Codec trainedOn(List<String> lines) {
    List<byte[]> samples = lines.stream().map(line -> (line + "\n").getBytes(UTF_8)).toList();
    var trainer =
        new ZstdDictTrainer(samples.stream().mapToInt(line -> line.length).sum(), DICTIONARY_BYTES);
    samples.forEach(trainer::addSample);
    byte[] dictionary = trainer.trainSamples();
    return new Codec(
        "zstd -19, trained dictionary", out -> new ZstdOutputStream(out, 19).setDict(dictionary));
  }
}
