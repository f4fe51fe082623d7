package nearjoin.entities;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.results.NumberColumn;

/**
 * The runs that have issued ids, and those whose changes the feed still has.
 *
 * @param runs oldest first
 * @param feedAfter the last run whose changes are gone, or 0
 * @param departuresFirstFrom the first run whose feed has the departures of all its files before
 *     any arrival, or 0. Earlier runs go file by file, since their cursors must keep their meaning
 */
record RunHistory(List<Run> runs, long feedAfter, long departuresFirstFrom) {
  static final RunHistory EMPTY = new RunHistory(List.of(), 0, 0);

  /**
   * What one run did.
   *
   * @param files the segments that hold its changes, in their order
   */
  record Run(long run, long issuer, int ids, int changes, List<String> files) {
    Serial end() {
      return new Serial(issuer, run, changes);
    }
  }

  /** Like {@link #write}, it leaves the last field to the manifest. */
  static RunHistory read(ByteReader in) {
    return new RunHistory(
        in.list(
            () ->
                new Run(
                    in.number(),
                    in.fixed(Long.BYTES),
                    in.smallNumber(),
                    in.smallNumber(),
                    in.list(in::text))),
        in.number(),
        0);
  }

  void write(ByteWriter out) {
    out.list(
        runs,
        it ->
            out.number(it.run)
                .fixed(it.issuer, Long.BYTES)
                .number(it.ids)
                .number(it.changes)
                .list(it.files, out::text));
    out.number(feedAfter);
  }

  boolean hasDeparturesFirst(Run run) {
    return departuresFirstFrom > 0 && run.run >= departuresFirstFrom;
  }

  /** With one more run, and without the changes of those before another. */
  RunHistory with(Run next, long feedFrom, boolean departuresFirst) {
    long gone =
        runs.stream()
            .filter(it -> it.run < feedFrom && it.changes > 0)
            .mapToLong(Run::run)
            .reduce(feedAfter, Math::max);
    Stream<Run> kept =
        runs.stream()
            .filter(it -> it.run >= gone || it.ids > 0)
            .map(
                it ->
                    it.run >= feedFrom
                        ? it
                        : new Run(it.run, it.issuer, it.ids, it.changes, List.of()));
    return new RunHistory(
        Stream.concat(kept, Stream.of(next)).toList(),
        gone,
        departuresFirst && departuresFirstFrom == 0 ? next.run : departuresFirstFrom);
  }

  /** The run that gave out an id or cursor. It is empty for one from a history that was lost. */
  Optional<Run> runOf(Serial serial) {
    return find(serial.run()).filter(it -> it.issuer == serial.issuer());
  }

  Serial id(long number) {
    Run issuing = find(Serial.runOf(number)).orElseThrow();
    return new Serial(issuing.issuer, issuing.run, (int) number);
  }

  Optional<Run> find(long run) {
    int at = NumberColumn.firstAtLeast(run, runs.size(), it -> runs.get(it).run);
    return at < runs.size() && runs.get(at).run == run
        ? Optional.of(runs.get(at))
        : Optional.empty();
  }
}
