package nearjoin.join.postings;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/** An owner's answer to a {@link TaskRequest}. */
sealed interface TaskStatus {
  record Running(String phase, Map<String, String> awaited) implements TaskStatus {}

  /** One page of the output. */
  record Done(int totalBytes, byte[] page) implements TaskStatus {}

  record Failed(String reason, List<String> officesThatLostState, boolean overLimit)
      implements TaskStatus {}

  /** The owner has restarted, and needs the instruction again. */
  record Unknown() implements TaskStatus {}

  default byte[] encode() {
    ByteWriter out = new ByteWriter();
    return (switch (this) {
          case Running(String phase, Map<String, String> awaited) ->
              out.number(0)
                  .text(phase)
                  .list(awaited.entrySet(), each -> out.text(each.getKey()).text(each.getValue()));
          case Done(int totalBytes, byte[] page) -> out.number(1).number(totalBytes).bytes(page);
          case Failed(String reason, List<String> lost, boolean overLimit) ->
              out.number(2).text(reason).list(lost, out::text).flag(overLimit);
          case Unknown() -> out.number(3);
        })
        .toBytes();
  }

  static TaskStatus read(ByteReader in) {
    return switch (in.below(4)) {
      case 0 -> new Running(in.text(), readAwaited(in));
      case 1 -> new Done(in.smallNumber(), in.bytes());
      case 2 -> new Failed(in.text(), in.list(in::text), in.flag());
      default -> new Unknown();
    };
  }

  private static Map<String, String> readAwaited(ByteReader in) {
    Map<String, String> awaited = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      awaited.put(in.text(), in.text());
    }
    return awaited;
  }
}
