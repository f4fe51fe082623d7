package nearjoin.server.api.records;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LineReaderTest {
  @Test
  void splitsRandomBytesAsTheJdkDoes() throws IOException {
    Random random = new Random(1);
    for (int round = 0; round < 50; round++) {
      byte[] bytes = new byte[random.nextInt(1 << random.nextInt(19))];
      random.nextBytes(bytes);
      String text = new String(bytes, ISO_8859_1).replace('\r', '\n');
      assertThat(lines(text, bytes.length)).isEqualTo(text.lines().toList());
    }
  }

  @Test
  void refusesALineOverTheLimit() throws IOException {
    assertThat(lines("abc\nabc", 3)).containsExactly("abc", "abc");
    assertThatThrownBy(() -> lines("abc\nabcd\n", 3)).hasMessageContaining("limit of 3");
  }

  private static List<String> lines(String text, int limit) throws IOException {
    LineReader reader = new LineReader(new ByteArrayInputStream(text.getBytes(ISO_8859_1)), limit);
    List<String> lines = new ArrayList<>();
    for (byte[] line = reader.next(); line != null; line = reader.next()) {
      lines.add(new String(line, ISO_8859_1));
    }
    return lines;
  }
}
