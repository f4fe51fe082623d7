package nearjoin.join.signatures.messages;

import java.util.ArrayList;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.codec.RangeEncoder;
import nearjoin.join.shared.Packing;
import nearjoin.records.tokens.TokenSet;

/**
 * An office's answers, in the order of its {@link Questions}.
 *
 * @param refined for each step after the first, in the code of {@code coding.RefinementCode}
 * @param names those of {@link Questions#namedPlaces}
 * @param tokens as many of the first that were asked for as fit a message
 */
public record Answers(
    List<byte[]> refined, long[] names, List<CheckAnswer> checks, List<Tokens> tokens) {

  public static final int MOST_TEXT_BYTES = Packing.TEXT_LIMIT_BYTES - 1;

  private static final int FORESEEN_TOKEN_BYTES = 32;
  private static final int MOST_UNFORESEEN_BYTES = 256 << 10;

  /** A record's whole token set. */
  public record Tokens(long name, List<String> tokens) {}

  /**
   * What a token set takes of {@link #MOST_TEXT_BYTES}: at least its bytes, with its name and all
   * lengths. An owner makes room by the number of tokens, so text beyond that weighs far more.
   */
  public static long weightOf(TokenSet tokens) {
    long bytes = 16 + 3L * tokens.size() + tokens.textBytes();
    long unforeseen = tokens.textBytes() - (long) FORESEEN_TOKEN_BYTES * tokens.size();
    return Math.max(bytes, unforeseen * (MOST_TEXT_BYTES / MOST_UNFORESEEN_BYTES));
  }

  public byte[] encode(Questions asked) {
    ByteWriter out = Versioned.writer(1);
    out.list(refined, out::bytes);
    RangeEncoder coded = new RangeEncoder();
    NameCode.write(names, asked.namedPlaces(), out, coded);
    CheckAnswer.writeAll(checks, asked.checks(), coded);
    out.bytes(coded.finish());
    ByteWriter text = new ByteWriter();
    tokens.forEach(set -> text.number(set.name()).list(set.tokens(), text::text));
    return out.raw(Packing.pack(!tokens.isEmpty(), text)).toBytes();
  }

  public static Answers decode(byte[] message, Questions asked) {
    ByteReader in = Versioned.reader(message, 1, Answers.class);
    List<byte[]> refined = in.list(in::bytes);
    if (refined.size() != asked.refine().size()) {
      throw ByteReader.malformed("signatures of " + refined.size() + " steps");
    }
    NameCode code = NameCode.read(in);
    RangeDecoder coded = new RangeDecoder(in.bytes());
    long[] names = code.names(asked.namedPlaces(), coded);
    List<CheckAnswer> checks = CheckAnswer.readAll(asked.checks(), coded);
    ByteReader text = Packing.unpack(asked.tokens().length > 0, in.raw(in.remaining()));
    List<Tokens> tokens = new ArrayList<>();
    while (tokens.size() < asked.tokens().length && (tokens.isEmpty() || text.remaining() > 0)) {
      tokens.add(new Tokens(text.number(), text.list(text::text)));
    }
    return new Answers(refined, names, checks, tokens);
  }
}
