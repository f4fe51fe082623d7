package nearjoin.join.signatures.messages;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * Where an owner's work stands, for people and for the labels of an interim result.
 *
 * @param percent of the stage
 * @param failure why the owner itself cannot go on, or empty
 * @param awaited the offices that do not answer it, each with the reason
 */
public record CellProgress(
    Stage stage, int percent, String failure, Map<String, String> awaited, Counts counts) {
  public static final CellProgress STARTING =
      new CellProgress(
          Stage.SIGNATURES,
          0,
          "",
          Map.of(),
          new Counts(0, 0, 0, 0, Resent.NONE, SliceReport.WHOLE));

  /** In the order in which an owner passes through them. */
  public enum Stage {
    SIGNATURES,
    JOIN,
    VERIFY,
    WAITING
  }

  /**
   * The signatures that the cell holds, and the candidates and crowded ones since the base run.
   *
   * @param backlog candidates that wait for room in verification, whoever their offices are
   */
  public record Counts(
      long signatures,
      long candidates,
      long crowded,
      long backlog,
      Resent resent,
      SliceReport slices) {}

  void write(ByteWriter out, boolean withResent) {
    out.number(List.of(Stage.values()).indexOf(stage)).number(percent).text(failure);
    out.list(awaited.entrySet(), it -> out.text(it.getKey()).text(it.getValue()));
    out.number(counts.signatures()).number(counts.candidates()).number(counts.crowded());
    out.number(counts.backlog());
    if (withResent) {
      counts.resent().write(out);
      counts.slices().write(out);
    }
  }

  static CellProgress read(ByteReader in, boolean withResent) {
    Stage stage = Stage.values()[in.below(Stage.values().length)];
    int percent = in.below(101);
    String failure = in.text();
    Map<String, String> awaited = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      awaited.put(in.text(), in.text());
    }
    Counts counts =
        new Counts(
            in.number(),
            in.number(),
            in.number(),
            in.number(),
            withResent ? Resent.read(in) : Resent.NONE,
            withResent ? SliceReport.read(in) : SliceReport.WHOLE);
    return new CellProgress(stage, percent, failure, awaited, counts);
  }
}
