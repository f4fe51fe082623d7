package nearjoin.join.postings.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Fuzz;
import nearjoin.join.shared.Differences;
import nearjoin.join.shared.Ids;
import nearjoin.join.shared.Packing;
import nearjoin.join.shared.RecordQuery;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Tokeniser;
import org.junit.jupiter.api.Test;

class InquiryFuzzTest {
  private static final Version RECORD =
      new Version(7, "007", "{\"kind\":\"deed\",\"text\":\"lot 12 on mill road\"}".getBytes(UTF_8));
  private static final List<String> PIVOT = List.of("block", "lot", "mill", "street");
  private static final List<char[]> LOCATORS = List.of(new char[] {3, 9}, new char[0]);

  private final RecordQuery.Context context =
      new RecordQuery.Context(
          MatchSettings.DEFAULT.threshold(), new Tokeniser(MatchSettings.DEFAULT));

  @Test
  void mangledQuestionsAreAnsweredOrRefused() {
    fuzzQuestions(new Remainders(), LOCATORS);
    fuzzQuestions(new Differences(), PIVOT);
  }

  @Test
  void mangledAnswersAreReadOrRefused() {
    fuzzAnswer(new Sums(), true);
    fuzzAnswer(new Ids(), true);
    fuzzAnswer(new Remainders(), LOCATORS);
    fuzzAnswer(new Differences(), PIVOT);
  }

  /** A message may claim up to 16 MiB. */
  @Test
  void mangledPackedTextIsUnpackedOrRefused() {
    byte[] packed =
        Packing.pack(new Ids().isText(), new ByteWriter().text("mill road ".repeat(30)));
    new Fuzz(1000, 17 << 20).check(packed, bytes -> Packing.unpack(new Ids().isText(), bytes));
  }

  private <Q> void fuzzQuestions(RecordQuery<Q, ?> query, Q question) {
    ByteWriter valid = new ByteWriter();
    query.writeQuestions(List.of(question, question), valid);
    Fuzz.DEFAULT.check(
        valid.toBytes(),
        bytes ->
            query
                .readQuestions(new ByteReader(bytes), 2)
                .forEach(asked -> query.answer(asked, RECORD, context, new ByteWriter())));
  }

  private <Q> void fuzzAnswer(RecordQuery<Q, ?> query, Q question) {
    ByteWriter valid = new ByteWriter();
    query.answer(question, RECORD, context, valid);
    Fuzz.DEFAULT.check(
        valid.toBytes(), bytes -> query.readAnswer(question, "a", 7, new ByteReader(bytes)));
  }
}
