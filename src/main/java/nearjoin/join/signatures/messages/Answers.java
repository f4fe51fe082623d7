package nearjoin.join.signatures.messages;

import java.util.Arrays;
import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.codec.RangeEncoder;
import nearjoin.join.shared.Packing;

/**
 * An office's answers, in the order of its {@link Questions}.
 *
 * @param refined for each step after the first, in the code of {@code coding.RefinementCode}
 * @param names those of {@link Questions#namedPlaces}
 */
public record Answers(
    List<byte[]> refined, long[] names, List<CheckAnswer> checks, List<Tokens> tokens) {

  /** A record's whole token set. */
  public record Tokens(long name, List<String> tokens) {}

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
    List<Tokens> tokens =
        Arrays.stream(asked.tokens())
            .mapToObj(_ -> new Tokens(text.number(), text.list(text::text)))
            .toList();
    return new Answers(refined, names, checks, tokens);
  }
}
