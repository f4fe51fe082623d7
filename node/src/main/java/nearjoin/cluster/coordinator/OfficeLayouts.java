package nearjoin.cluster.coordinator;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import nearjoin.cluster.coordinator.OfficeCalls.Cutoff;
import nearjoin.cluster.coordinator.OfficeCalls.CutoffRequest;
import nearjoin.cluster.coordinator.TrafficMeter.Question;
import nearjoin.cluster.coordinator.TrafficMeter.Reading;
import nearjoin.cluster.log.CompactCall.Layout;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.RunTraffic;
import nearjoin.cluster.witness.Evidence;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.sources.InputReport;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import org.jspecify.annotations.Nullable;

/**
 * The binary forms of a cutoff and a byte count. Settings and input reports stay JSON inside them,
 * so that they can gain fields.
 */
final class OfficeLayouts {
  static final Layout<CutoffRequest> REQUEST =
      new Layout<>(OfficeLayouts::writeRequest, OfficeLayouts::readRequest);
  static final Layout<Cutoff> CUTOFF =
      new Layout<>(OfficeLayouts::writeCutoff, OfficeLayouts::readCutoff);
  static final Layout<Question> QUESTION =
      new Layout<>(OfficeLayouts::writeQuestion, OfficeLayouts::readQuestion);
  static final Layout<Reading> READING =
      new Layout<>(OfficeLayouts::writeReading, OfficeLayouts::readReading);

  /** These go by their place in the list, from 1. Any other phase is a 0 and its name. */
  private static final List<String> USUAL_PHASES =
      List.of("handshake", "signatures", "crowds", "verify", "positions");

  private static final List<Evidence.Weight> WEIGHTS =
      List.of(
          Evidence.Weight.COMPLETE, Evidence.Weight.NEEDS_THE_OFFICE, Evidence.Weight.INCOMPLETE);

  private OfficeLayouts() {}

  private static void writeRequest(CutoffRequest request, ByteWriter out) {
    out.number(request.run()).fixed(request.identity(), Long.BYTES);
    writeOptional(out, request.logged(), it -> it.write(out));
    writeOptional(out, request.displaced(), it -> it.write(out));
    writeOptional(out, request.oldestKept(), it -> it.write(out));
    writeOptional(out, request.settings(), it -> out.bytes(ControlCodec.encode(it)));
    writeOptional(out, request.credentials(), it -> out.fixed(it, Integer.BYTES));
    writeOptional(out, request.witnessed(), it -> writeEvidence(it, out));
  }

  private static CutoffRequest readRequest(ByteReader in) {
    return new CutoffRequest(
        in.number(),
        in.fixed(Long.BYTES),
        in.flag() ? BranchPosition.read(in) : null,
        in.flag() ? BranchPosition.read(in) : null,
        in.flag() ? Position.read(in) : null,
        in.flag() ? ControlCodec.decode(in.bytes(), MatchSettings.class) : null,
        in.flag() ? Integer.valueOf((int) in.fixed(Integer.BYTES)) : null,
        in.flag() ? readEvidence(in) : null);
  }

  private static void writeEvidence(Evidence evidence, ByteWriter out) {
    out.list(evidence.positions(), it -> it.write(out));
    out.number(WEIGHTS.indexOf(evidence.weight())).list(evidence.absent(), out::text);
  }

  private static Evidence readEvidence(ByteReader in) {
    return new Evidence(
        in.list(() -> BranchPosition.read(in)),
        WEIGHTS.get(in.below(WEIGHTS.size())),
        in.list(in::text));
  }

  private static void writeCutoff(Cutoff cutoff, ByteWriter out) {
    writeOptional(out, cutoff.position(), it -> it.write(out));
    out.number(cutoff.lastRun()).number(cutoff.rosterVersion());
    writeOptional(out, cutoff.input(), it -> out.bytes(ControlCodec.encode(it)));
    out.flag(cutoff.passedWitnesses());
  }

  private static Cutoff readCutoff(ByteReader in) {
    return new Cutoff(
        in.flag() ? BranchPosition.read(in) : null,
        in.number(),
        in.number(),
        in.flag() ? ControlCodec.decode(in.bytes(), InputReport.class) : null,
        in.flag());
  }

  private static void writeQuestion(Question question, ByteWriter out) {
    out.number(question.run()).number(question.base());
    writeOptional(out, question.leader(), out::text);
    out.list(question.unmarked(), out::text);
  }

  private static Question readQuestion(ByteReader in) {
    return new Question(
        in.number(), in.number(), in.flag() ? in.text() : null, Set.copyOf(in.list(in::text)));
  }

  private static void writeReading(Reading reading, ByteWriter out) {
    out.flag(reading.marked());
    writePhases(reading.byPhase(), out);
    out.number(reading.link().sent()).number(reading.link().received());
    out.number(reading.failedRunsBytes()).number(reading.otherBytes());
    out.number(reading.withinSiteBytes());
  }

  private static Reading readReading(ByteReader in) {
    return new Reading(
        in.flag(),
        readPhases(in),
        new RunTraffic.Link(in.number(), in.number()),
        in.number(),
        in.number(),
        in.number());
  }

  private static void writePhases(Map<String, Long> byPhase, ByteWriter out) {
    out.number(byPhase.size());
    byPhase.forEach(
        (phase, bytes) -> {
          int code = USUAL_PHASES.indexOf(phase) + 1;
          out.number(code);
          if (code == 0) {
            out.text(phase);
          }
          out.number(bytes);
        });
  }

  private static Map<String, Long> readPhases(ByteReader in) {
    Map<String, Long> byPhase = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      int code = in.below(USUAL_PHASES.size() + 1);
      byPhase.put(code == 0 ? in.text() : USUAL_PHASES.get(code - 1), in.number());
    }
    return byPhase;
  }

  private static <T> void writeOptional(ByteWriter out, @Nullable T value, Consumer<T> write) {
    out.flag(value != null);
    if (value != null) {
      write.accept(value);
    }
  }
}
