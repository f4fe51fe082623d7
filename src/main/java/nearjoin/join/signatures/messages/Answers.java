package nearjoin.join.signatures.messages;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.NumberModel;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.codec.RangeEncoder;
import nearjoin.join.shared.Packing;
import nearjoin.join.shared.VersionId;

/**
 * An office's answers, in the order of its {@link Questions}.
 *
 * @param refined for each step after the first, in the code of {@code coding.RefinementCode}
 * @param names those asked for alone
 */
public record Answers(
    List<byte[]> refined,
    long[] names,
    List<char[]> sums,
    List<Remainder> remainders,
    List<Tokens> tokens) {

  /** What is left of a record once {@code removed} of its tokens are taken away. */
  public record Remainder(long name, int removed, long digest) {}

  /** A record's whole token set. */
  public record Tokens(long name, List<String> tokens) {}

  public byte[] encode() {
    ByteWriter out = Versioned.writer(1);
    out.list(refined, out::bytes);
    long[] allNames =
        LongStream.concat(Arrays.stream(names), remainders.stream().mapToLong(Remainder::name))
            .toArray();
    long least = Arrays.stream(allNames).min().orElse(0);
    int nameBits =
        Long.SIZE - Long.numberOfLeadingZeros(Arrays.stream(allNames).max().orElse(0) - least);
    RangeEncoder coded = new RangeEncoder();
    Arrays.stream(allNames).forEach(name -> coded.raw(name - least, nameBits));
    for (char[] some : sums) {
      for (char sum : some) {
        coded.raw(sum, Character.SIZE);
      }
    }
    NumberModel removed = new NumberModel(1, 2);
    for (Remainder remainder : remainders) {
      removed.write(coded, 0, remainder.removed());
      coded.raw(remainder.digest(), Long.SIZE);
    }
    out.number(least).number(nameBits).bytes(coded.finish());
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
    long least = in.number();
    int nameBits = in.below(VersionId.SEQUENCE_BITS + 1);
    RangeDecoder coded = new RangeDecoder(in.bytes());
    long[] allNames = new long[asked.name().length + asked.remainders().size()];
    Arrays.setAll(allNames, _ -> least + coded.raw(nameBits));
    List<char[]> sums = new ArrayList<>();
    for (Questions.Sums question : asked.sums()) {
      char[] some = new char[question.to() - question.from()];
      for (int i = 0; i < some.length; i++) {
        some[i] = (char) coded.raw(Character.SIZE);
      }
      sums.add(some);
    }
    NumberModel removed = new NumberModel(1, 2);
    List<Remainder> remainders = new ArrayList<>();
    for (int i = asked.name().length; i < allNames.length; i++) {
      remainders.add(new Remainder(allNames[i], removed.read(coded, 0), coded.raw(Long.SIZE)));
    }
    ByteReader text = Packing.unpack(asked.tokens().length > 0, in.raw(in.remaining()));
    List<Tokens> tokens =
        Arrays.stream(asked.tokens())
            .mapToObj(_ -> new Tokens(text.number(), text.list(text::text)))
            .toList();
    return new Answers(
        refined, Arrays.copyOf(allNames, asked.name().length), sums, remainders, tokens);
  }
}
