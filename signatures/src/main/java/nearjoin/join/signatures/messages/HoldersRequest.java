package nearjoin.join.signatures.messages;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.plan.MovedWords;

/**
 * Asks an office how many of its signed records have each word and none before it. So the first
 * numbers add up to what it would sign again if the first words were moved.
 */
public record HoldersRequest(long planDigest, int[] words) {
  public byte[] encode() {
    return MovedWords.writeWords(Versioned.writer(1).fixed(planDigest, Long.BYTES), words)
        .toBytes();
  }

  public static HoldersRequest decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, HoldersRequest.class);
    return new HoldersRequest(in.fixed(Long.BYTES), MovedWords.readWords(in));
  }

  public static byte[] encodeAnswer(List<Long> holders) {
    ByteWriter out = Versioned.writer(1);
    return out.list(holders, out::number).toBytes();
  }

  public static List<Long> decodeAnswer(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, HoldersRequest.class);
    return in.list(in::number);
  }
}
