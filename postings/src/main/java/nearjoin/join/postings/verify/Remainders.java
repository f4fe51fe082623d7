package nearjoin.join.postings.verify;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.join.shared.PowerSums;
import nearjoin.join.shared.RecordQuery;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.TokenSet;

/** Asks, for each of a record's pairs, what is left once the locator's roots are taken away. */
final class Remainders implements RecordQuery<List<char[]>, List<Remainders.Remainder>> {
  record Remainder(int removed, byte[] digest) {}

  @Override
  public boolean isText() {
    return false;
  }

  @Override
  public void writeQuestions(List<List<char[]>> questions, ByteWriter out) {
    questions.forEach(locators -> out.list(locators, each -> PowerSums.write(each, out)));
  }

  @Override
  public List<List<char[]>> readQuestions(ByteReader in, int count) {
    return Stream.generate(() -> in.list(() -> PowerSums.read(in))).limit(count).toList();
  }

  @Override
  public void answer(List<char[]> locators, Version version, Context context, ByteWriter out) {
    TokenSet tokens = context.tokeniser().tokenise(version.fields());
    byte[][] texts =
        IntStream.range(0, tokens.size()).mapToObj(tokens::utf8).toArray(byte[][]::new);
    List<Integer> inOrder =
        IntStream.range(0, texts.length)
            .boxed()
            .sorted((a, b) -> Arrays.compare(texts[a], texts[b]))
            .toList();
    for (char[] locator : locators) {
      ByteWriter rest = new ByteWriter();
      int removed = 0;
      for (int token : inOrder) {
        if (PowerSums.isRoot(locator, tokens.hash(token))) {
          removed++;
        } else {
          rest.bytes(texts[token]);
        }
      }
      out.number(removed).raw(Hashes.strong(rest.toBytes()));
    }
  }

  @Override
  public List<Remainder> readAnswer(
      List<char[]> locators, String office, long sequence, ByteReader in) {
    return Stream.generate(() -> new Remainder(in.smallNumber(), in.raw(Hashes.STRONG_BYTES)))
        .limit(locators.size())
        .toList();
  }
}
