package nearjoin.results.coding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.codec.Fuzz;
import nearjoin.common.codec.MixingCoder;
import nearjoin.results.PairTable;
import nearjoin.results.StoredIds;
import org.junit.jupiter.api.Test;

class ResultCodesTest {
  private final Random random = new Random(5);

  /** From lone pairs to cliques and stars that outgrow the walk's window. */
  @Test
  void anyPairsComeBackWithTheirScores() {
    for (int trial = 0; trial < 300; trial++) {
      Versions versions = versions(2 + random.nextInt(6), 1 + random.nextInt(40));
      PairTable pairs = pairs(versions, Math.pow(random.nextDouble(), 4), trial % 2 == 0);
      assertThat(listed(decode(encode(versions, pairs)))).isEqualTo(listed(pairs));
    }
  }

  @Test
  void aFurtherPairOfAClusterCostsUnderABit() {
    Versions versions = versions(30, 1);
    PairTable.Builder clique = new PairTable.Builder();
    for (int a = 0; a < 30; a++) {
      for (int b = a + 1; b < 30; b++) {
        clique.accept(a, b, 40, 42);
      }
    }
    int lone = encode(versions, new PairTable.Builder().build()).length;
    assertThat(encode(versions, clique.build()).length - lone).isLessThan(30 * 29 / 2 / 8);
  }

  @Test
  void damagedPairsAreRefusedOrRead() {
    Versions versions = versions(4, 30);
    Fuzz.DEFAULT
        .withTrials(1000)
        .check(encode(versions, pairs(versions, 0.05, true)), this::decode);
  }

  @Test
  void idsCostLittleMoreThanWhatIsRandomInThem() {
    assertThat(bytesPerId(i -> "DEED/2019/%07d".formatted(i))).isLessThan(0.3);
    assertThat(bytesPerId(_ -> "%08x".formatted(random.nextInt()))).isBetween(4.0, 4.3);
    assertThat(bytesPerId(_ -> new UUID(random.nextLong(), random.nextLong()).toString()))
        .isBetween(16.0, 16.2);
    assertThat(bytesPerId(_ -> "地".repeat(random.nextInt(4)) + "x".repeat(random.nextInt(40))))
        .isLessThan(6);
  }

  @Test
  void randomIdsCostTheirRandomBitsAndRepeatedPartsLess() {
    IntFunction<String> hex = length -> text("0123456789abcdef", length);
    assertThat(bytesPerId(_ -> hex.apply(240))).isBetween(120.0, 120.3);
    assertThat(bytesPerId(at -> "deed:" + hex.apply(40) + "/" + at % 2)).isBetween(20.0, 20.4);
    assertThat(bytesPerId(_ -> randomUuid())).isBetween(15.25, 15.3);
    List<String> tenants = Stream.generate(() -> hex.apply(40)).limit(5).toList();
    assertThat(bytesPerId(at -> tenants.get(random.nextInt(5)) + "-" + at)).isLessThan(5);
  }

  @Test
  void idsOfAllShapesInOneCodeComeBack() {
    List<String> alphabets =
        List.of(
            "01",
            "0123456789",
            "0123456789ABCDEF",
            "0123456789abcdefghijklmnopqrstuvwxyz",
            "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ+/",
            "-_地é");
    IntFunction<String> piece =
        most -> text(alphabets.get(random.nextInt(alphabets.size())), random.nextInt(most));
    assertThat(
            bytesPerId(
                _ ->
                    switch (random.nextInt(4)) {
                      case 0 -> randomUuid();
                      case 1 -> randomUuid().toUpperCase(Locale.ROOT);
                      default -> piece.apply(8) + piece.apply(100) + piece.apply(40);
                    }))
        .isLessThan(40);
  }

  private String text(String alphabet, int length) {
    return random
        .ints(length, 0, alphabet.length())
        .mapToObj(at -> alphabet.substring(at, at + 1))
        .collect(Collectors.joining());
  }

  private String randomUuid() {
    return new UUID(
            (random.nextLong() & ~0xf000) | 0x4000, random.nextLong() >>> 2 | Long.MIN_VALUE)
        .toString();
  }

  @Test
  void aShortCodeCannotClaimMuch() {
    MixingCoder out = MixingCoder.writer(1);
    out.field(Fields.COUNT).count(1);
    out.field(Fields.COUNT).number(1 << 30);
    assertThatThrownBy(() -> Versions.read(MixingCoder.reader(out.finish())))
        .hasMessageContaining("so short a code");
  }

  private double bytesPerId(IntFunction<String> id) {
    List<byte[]> ids = IntStream.range(0, 3000).mapToObj(id).map(StoredIds::of).toList();
    MixingCoder out = MixingCoder.writer(ids.size());
    IdModel writer = new IdModel(out, true);
    ids.forEach(it -> writer.codeId(it, IdModel.NO_ID));
    byte[] code = out.finish();
    IdModel reader = new IdModel(MixingCoder.reader(code), true);
    ids.forEach(it -> assertThat(reader.codeId(IdModel.NO_ID, IdModel.NO_ID)).isEqualTo(it));
    return (double) code.length / ids.size();
  }

  private Versions versions(int offices, int each) {
    long[] sequences = new long[offices * each];
    for (int at = 0; at < sequences.length; at++) {
      long gap = random.nextLong(1L << random.nextInt(36));
      sequences[at] = (at % each == 0 ? 0 : sequences[at - 1] + 1) + gap;
    }
    return new Versions(
        IntStream.rangeClosed(0, offices).map(it -> it * each).toArray(), sequences);
  }

  /** Scores that no token sets could have must come back too. */
  private PairTable pairs(Versions versions, double density, boolean consistent) {
    int[] sizes = random.ints(versions.size(), 30, 40).toArray();
    PairTable.Builder pairs = new PairTable.Builder();
    for (int a = 0; a < sizes.length; a++) {
      for (int b = a + 1; b < sizes.length; b++) {
        if (versions.officeOf(a) != versions.officeOf(b)
            && random.nextDouble() < (a == 0 ? Math.sqrt(density) : density)) {
          int overlap = 30 - random.nextInt(20);
          int sum = consistent ? sizes[a] + sizes[b] : 60 + random.nextInt(1 << 20);
          pairs.accept(a, b, overlap, sum - overlap);
        }
      }
    }
    return pairs.build();
  }

  private static byte[] encode(Versions versions, PairTable pairs) {
    MixingCoder out = MixingCoder.writer(versions.size());
    versions.write(out);
    PairGraphCode.write(pairs, versions, out);
    return out.finish();
  }

  private PairTable decode(byte[] code) {
    MixingCoder in = MixingCoder.reader(code);
    return PairGraphCode.read(Versions.read(in), in);
  }

  private static List<List<Integer>> listed(PairTable pairs) {
    List<List<Integer>> all = new ArrayList<>();
    pairs.forEach((a, b, overlap, union) -> all.add(List.of(a, b, overlap, union)));
    return all;
  }
}
