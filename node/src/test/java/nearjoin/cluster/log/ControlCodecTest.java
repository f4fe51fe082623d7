package nearjoin.cluster.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.common.disk.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import nearjoin.common.codec.Fuzz;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Position;
import org.junit.jupiter.api.Test;

class ControlCodecTest {
  /** Snapshots hold verdicts' keys as JSON names, which are parsed apart from values. */
  @Test
  void anyKeySurvivesASnapshot() {
    LogState state = new LogState();
    for (String key : List.of("Renée", "😀", "a😀😀b", "\"\\\0")) {
      state.apply(new Entry.PutVerdict(key, key));
    }
    assertThat(ControlCodec.decodeSnapshot(ControlCodec.encode(state)).verdicts())
        .isEqualTo(state.verdicts());
  }

  @Test
  void mangledJsonUnderAValidChecksumIsReadOrRefused() throws IOException {
    LogState state = new LogState();
    Entry found =
        new Entry.Found(List.of(new Member("a", "a:1", "", true, true)), null, Settings.DEFAULT, 0);
    state.apply(found);
    state.apply(new Entry.RequestRun("key", 1, 2));
    state.apply(new Entry.Begin(new Attempt(1, "a", 3), false));
    Fuzz fuzz = Fuzz.DEFAULT.withTrials(1000);
    fuzz.checkJson(json(found), json -> ControlCodec.decode(document(json), Entry.class));
    fuzz.checkJson(json(state), json -> ControlCodec.decodeSnapshot(document(json)));
  }

  @Test
  void damageGivesAnErrorAndNeverAnotherValue() {
    Entry entry =
        new Entry.PutMember(new Member("north", "north:7400", "https://north", true, false));
    byte[] intact = ControlCodec.encode(entry);
    Random random = new Random(1);
    for (int round = 0; round < 5000; round++) {
      byte[] bytes = intact.clone();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      bytes = random.nextBoolean() ? bytes : Arrays.copyOf(bytes, random.nextInt(bytes.length));
      try {
        assertThat(ControlCodec.decode(bytes, Entry.class)).isEqualTo(entry);
      } catch (NearjoinException e) {
        assertThat(e.code()).isIn(ErrorCode.DAMAGED, ErrorCode.UNSUPPORTED_VERSION);
      }
    }
  }

  @Test
  void aSmallMessageCannotInflatePastASmallHeap() throws IOException {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    String members = "{\"entry\":\"Found\",\"members\":[";
    Map<String, String> fillings = Map.of("", " ", members, "{},", members + "{\"api\":\"", "x");
    for (Map.Entry<String, String> filling : fillings.entrySet()) {
      String json = filling.getKey() + filling.getValue().repeat(2 * ControlCodec.MAX_JSON_BYTES);
      byte[] message = document(json.getBytes(UTF_8));
      long before = threads.getCurrentThreadAllocatedBytes();
      assertFails(
          ErrorCode.OVER_LIMIT, "too large", () -> ControlCodec.decode(message, Entry.class));
      assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(40 << 20);
    }
  }

  @Test
  void theLargestClustersMessagesAndALargerSnapshotAreRead() {
    List<Member> members = new ArrayList<>();
    SortedMap<String, Position> cutoffs = new TreeMap<>();
    for (int office = 0; office < 10_000; office++) {
      String name = "%064d".formatted(office);
      members.add(new Member(name, name + ":7400", "https://" + name, false, false));
      cutoffs.put(name, new Position(1, 1L << 36, Long.MIN_VALUE, 100_000_000, 1L << 40));
    }
    for (Object message :
        List.of(Roster.founding(members), new Entry.LogCutoffs(new Attempt(1, "a", 1), cutoffs))) {
      assertThat(ControlCodec.decode(ControlCodec.encode(message), message.getClass()))
          .isEqualTo(message);
    }

    LogState state = new LogState();
    for (int key = 0; key <= ControlCodec.MAX_JSON_BYTES / 8192; key++) {
      state.apply(new Entry.PutVerdict("key" + key, "v".repeat(8192)));
    }
    assertThat(ControlCodec.decodeSnapshot(ControlCodec.encode(state)).verdicts())
        .isEqualTo(state.verdicts());
  }

  private static byte[] json(Object value) throws IOException {
    byte[] document = ControlCodec.encode(value);
    try (InputStream in =
        new InflaterInputStream(new ByteArrayInputStream(document, 1, document.length))) {
      return in.readAllBytes();
    }
  }

  private static byte[] document(byte[] json) throws IOException {
    ByteArrayOutputStream document = new ByteArrayOutputStream();
    document.write(ControlCodec.encode("")[0]);
    try (OutputStream out = new DeflaterOutputStream(document)) {
      out.write(json);
    }
    return document.toByteArray();
  }
}
