package nearjoin.cluster.erasure;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.InflaterInputStream;

/**
 * Looks for a word, in any case, in every file under a folder and every zstd frame and control
 * message within those. A record log's frames are opened with each of its dictionaries.
 */
public final class TextSearch {
  private static final String ZSTD_MAGIC =
      new String(new byte[] {0x28, (byte) 0xB5, 0x2F, (byte) 0xFD}, ISO_8859_1);

  /** A control message's version, and the start of its zlib stream. */
  private static final String CONTROL_MAGIC = "\u0001x\u009c";

  private static final Pattern BASE64 =
      Pattern.compile("\"((?:[A-Za-z0-9+/]{4})++[A-Za-z0-9+/=]{0,4})\"");

  private static final int LEAST_FRAME_BYTES = 13;
  private static final int KIND_OFFSET = 8;

  private TextSearch() {}

  /** Their paths below the folder. */
  public static List<String> filesWith(String word, Path folder) throws IOException {
    List<String> found = new ArrayList<>();
    Pattern wanted = Pattern.compile(word, Pattern.LITERAL | Pattern.CASE_INSENSITIVE);
    forEachFile(
        folder,
        (path, bytes) -> {
          if (textsIn(bytes).stream().anyMatch(wanted.asPredicate())) {
            found.add(path);
          }
        });
    return found;
  }

  /** Running nodes may delete files meanwhile. */
  static void forEachFile(Path folder, BiConsumer<String, byte[]> reader) throws IOException {
    Files.walkFileTree(
        folder,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            try {
              if (attributes.isRegularFile()) {
                reader.accept(folder.relativize(file).toString(), Files.readAllBytes(file));
              }
              return FileVisitResult.CONTINUE;
            } catch (IOException e) {
              return visitFileFailed(file, e);
            }
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
            return e instanceof NoSuchFileException
                ? FileVisitResult.CONTINUE
                : super.visitFileFailed(file, e);
          }
        });
  }

  /** The bytes themselves, and then all that is compressed within them. */
  static List<String> textsIn(byte[] bytes) {
    String raw = new String(bytes, ISO_8859_1);
    List<String> texts = new ArrayList<>(List.of(raw));
    for (byte[] dictionary : dictionariesIn(bytes)) {
      for (int at = raw.indexOf(ZSTD_MAGIC); at >= 0; at = raw.indexOf(ZSTD_MAGIC, at + 1)) {
        texts.add(frameAt(bytes, at, dictionary));
      }
    }
    for (int at = raw.indexOf(CONTROL_MAGIC); at >= 0; at = raw.indexOf(CONTROL_MAGIC, at + 1)) {
      String message = messageAt(bytes, at);
      texts.add(message);
      for (Matcher value = BASE64.matcher(message); value.find(); ) {
        if (value.group(1).length() % 4 == 0) {
          texts.addAll(textsIn(decode(value.group(1))));
        }
      }
    }
    return texts;
  }

  /** The empty one, and those of a record log: see the layout of its frames. */
  private static List<byte[]> dictionariesIn(byte[] bytes) {
    List<byte[]> dictionaries = new ArrayList<>();
    dictionaries.add(new byte[0]);
    ByteBuffer log = ByteBuffer.wrap(bytes);
    for (int at = 0, length; at + LEAST_FRAME_BYTES <= bytes.length; at += length) {
      length = log.getInt(at);
      if (length < LEAST_FRAME_BYTES || length > bytes.length - at) {
        break;
      } else if (bytes[at + KIND_OFFSET] == 'D') {
        dictionaries.add(
            Arrays.copyOfRange(bytes, at + KIND_OFFSET + 1, at + length - Integer.BYTES));
      }
    }
    return dictionaries;
  }

  private static byte[] decode(String base64) {
    try {
      return Base64.getDecoder().decode(base64);
    } catch (IllegalArgumentException notBase64) {
      return new byte[0];
    }
  }

  private static String messageAt(byte[] bytes, int at) {
    try (InputStream plain =
        new InflaterInputStream(new ByteArrayInputStream(bytes, at + 1, bytes.length))) {
      return new String(plain.readAllBytes(), ISO_8859_1);
    } catch (IOException notAMessage) {
      return "";
    }
  }

  private static String frameAt(byte[] bytes, int at, byte[] dictionary) {
    try (InputStream plain =
        new ZstdInputStreamNoFinalizer(
                new ByteArrayInputStream(bytes, at, (int) Zstd.findFrameCompressedSize(bytes, at)))
            .setDict(dictionary)) {
      return new String(plain.readAllBytes(), ISO_8859_1);
    } catch (IOException | ZstdException notAFrame) {
      return "";
    }
  }
}
