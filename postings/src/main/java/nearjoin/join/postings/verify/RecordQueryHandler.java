package nearjoin.join.postings.verify;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.MixingCoder;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.postings.messages.JoinContext;
import nearjoin.join.postings.messages.JoinRoutes;
import nearjoin.join.postings.messages.OfficePlan;
import nearjoin.join.postings.order.SettingsCode;
import nearjoin.join.shared.Differences;
import nearjoin.join.shared.DigestedIds;
import nearjoin.join.shared.Ids;
import nearjoin.join.shared.Packing;
import nearjoin.join.shared.RecordQuery;
import nearjoin.net.transport.Route;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Tokeniser;

/** Answers inquiries from the office's snapshot. It keeps nothing between them. */
public final class RecordQueryHandler {
  /** An answer stops here, and the caller asks again for the rest. */
  private static final int ENOUGH_BYTES = 1 << 20;

  private RecordQueryHandler() {}

  public static void serve(JoinContext node) {
    for (RecordQuery<?, ?> query :
        List.of(new Sums(), new Remainders(), new Ids(), new DigestedIds(), new Differences())) {
      node.transport()
          .serve(
              routeOf(query),
              (_, request) -> node.cores().compute(() -> answer(node, query, request)));
    }
  }

  static Route routeOf(RecordQuery<?, ?> query) {
    return switch (query) {
      case Sums _ -> JoinRoutes.SUMS;
      case Remainders _ -> JoinRoutes.REMAINDERS;
      case Ids _ -> JoinRoutes.IDS;
      case DigestedIds _ -> JoinRoutes.DIGESTED_IDS;
      default -> JoinRoutes.TOKENS;
    };
  }

  private static <Q> byte[] answer(JoinContext node, RecordQuery<Q, ?> query, byte[] request) {
    ByteReader in = Packing.unpack(query.isText(), request);
    MatchSettings settings = SettingsCode.read(in);
    OfficePlan plan = OfficePlan.read(in);
    long[] sequences = in.ascending();
    byte[] rest = in.raw(in.remaining());
    ByteReader asked = new ByteReader(rest);
    Page<Q> page =
        new Page<>(query, settings, sequences, query.readQuestions(asked, sequences.length));
    node.snapshots().at(plan.cutoff()).read(sequences, page::add);
    return query instanceof Differences differences && asked.remaining() > 0 && asked.flag()
        ? inMemberCode(
            differences.readQuestions(new ByteReader(rest), sequences.length), page.finish())
        : Packing.pack(query.isText(), page.finish());
  }

  private static byte[] inMemberCode(List<List<String>> pivots, ByteWriter page) {
    ByteReader plain = new ByteReader(page.toBytes());
    int count = plain.smallNumber();
    MixingCoder out = MixingCoder.writer(count);
    MemberCode code = new MemberCode(out);
    for (List<String> pivot : pivots.subList(0, count)) {
      var _ = code.code(pivot, new Differences().readAnswer(pivot, "", 0, plain));
    }
    return new ByteWriter().number(count).raw(out.finish()).toBytes();
  }

  private static final class Page<Q> {
    private final RecordQuery<Q, ?> query;
    private final RecordQuery.Context context;
    private final long[] sequences;
    private final List<Q> questions;
    private final ByteWriter answers = new ByteWriter();
    private int answered;

    Page(RecordQuery<Q, ?> query, MatchSettings settings, long[] sequences, List<Q> questions) {
      this.query = query;
      this.context = new RecordQuery.Context(settings.threshold(), new Tokeniser(settings));
      this.sequences = sequences;
      this.questions = questions;
    }

    void add(Version version) {
      if (answers.size() < ENOUGH_BYTES && version.sequence() == sequences[answered]) {
        query.answer(questions.get(answered++), version, context, answers);
      }
    }

    ByteWriter finish() {
      if (answered < sequences.length && answers.size() < ENOUGH_BYTES) {
        throw new NearjoinException(
            ErrorCode.INTERNAL, "Version " + sequences[answered] + " is not in its snapshot.");
      }
      return new ByteWriter().number(answered).raw(answers.toBytes());
    }
  }
}
