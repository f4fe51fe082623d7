package nearjoin.server.review;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.entities.EntitySet;
import nearjoin.results.query.PairFormat;
import nearjoin.results.query.ResultRecords;
import nearjoin.server.node.voter.PinnedResult;
import nearjoin.verdicts.model.Occurrence;
import nearjoin.verdicts.model.Precedence;
import nearjoin.verdicts.model.Ruling;
import nearjoin.verdicts.model.Standing;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.store.VerdictReader;
import org.jspecify.annotations.Nullable;

/**
 * A file for an auditor: one plain table, whose name says its run and what it holds. In its CSV no
 * cell can become a formula, unless exact entities were asked for.
 */
public record Export(String fileName, PairFormat format, long heapBytes, Content content) {
  /** In place of a finding that is not known yet. */
  private static final String PENDING = "pending";

  private static final int MAX_NAME_CHARACTERS = 150;

  /** Writes the table. */
  public interface Content {
    void writeTo(OutputStream out, PairFormat format) throws IOException, InterruptedException;
  }

  public static Export ofPairs(Review review, PairFormat format, PairListing listing) {
    return of(review, format, "pairs", listing.words(), listing.heapBytes(), listing::writeTo);
  }

  public static Export ofGone(
      Review review, Optional<PinnedResult> base, PairFormat format, PairListing listing) {
    return of(
        review,
        format,
        "pairs",
        listing.words(),
        listing.heapBytes() + GonePairs.heapBytes(listing),
        (out, as) -> GonePairs.write(review, base, listing, out, as));
  }

  public static Export ofWorklist(Review review, PairFormat format, Worklist worklist) {
    PairListing listing = worklist.listing();
    return of(review, format, "worklist", listing.words(), listing.heapBytes(), worklist::writeTo);
  }

  public static Export ofVerdicts(Review review, PairFormat format, Selection selection) {
    return of(
        review,
        format,
        "verdicts",
        selection.words(),
        0,
        (out, as) -> writeVerdicts(review, selection, out, as));
  }

  public static Export ofEntities(
      Entities entities, PairFormat format, Entities.Filter filter, Selection selection) {
    EntitySet selected = entities.select(filter, selection);
    Export export =
        of(
            entities.review(),
            format,
            "entities",
            Stream.concat(
                    filter.words().stream(),
                    selection.beyondOfficeAndLeastSize(selection.mostSize()).words().stream())
                .toList(),
            0,
            (out, as) -> entities.writeTo(selected, out, as));
    // Programs join it with the pairs, so each format has the ids that it has there.
    return new Export(export.fileName, format, export.heapBytes, export.content);
  }

  public static Export ofFindings(
      Findings findings, Findings.State state, PairFormat format, Selection selection) {
    if (state.isGone() && selection.concernsKindOrScore()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "Such findings are in no cluster any more, so they have no kind or score to filter by.");
    }
    if (state != Findings.State.CONFIRMED) {
      findings.review().requireComplete("which findings are " + label(state));
    }
    List<String> words =
        Stream.concat(Stream.of(label(state)), selection.words().stream()).toList();
    return of(
        findings.review(),
        format,
        "findings",
        words,
        0,
        (out, as) -> writeFindings(findings, state, selection, out, as));
  }

  public void writeTo(OutputStream out) throws IOException, InterruptedException {
    if (format != PairFormat.JSONL) {
      // Without a byte order mark, spreadsheets guess a legacy encoding.
      out.write("\uFEFF".getBytes(UTF_8));
    }
    content.writeTo(out, format);
  }

  /** A constant as the API spells it, or nothing. */
  static String label(@Nullable Enum<?> constant) {
    return constant == null ? "" : constant.name().toLowerCase(Locale.ROOT);
  }

  static String labelOf(Standing standing) {
    return standing.conflict().isEmpty() ? labelOf(standing.ruling()) : "conflict";
  }

  static String labelOf(Ruling ruling) {
    return ruling.isPending() ? PENDING : label(ruling.finding());
  }

  private static Export of(
      Review review,
      PairFormat format,
      String noun,
      List<String> words,
      long heapBytes,
      Content content) {
    // A limited user's file must not pass for the whole.
    Stream<String> limit =
        review.isLimited()
            ? Stream.of("within-" + String.join("-", review.user().scope()))
            : Stream.of();
    String name =
        Stream.concat(
                Stream.of(
                    (review.interim() == null ? "nearjoin-run-" : "nearjoin-INCOMPLETE-run-")
                        + review.run(),
                    noun),
                Stream.concat(limit, words.stream()))
            .flatMapToInt(word -> ("-" + word).codePoints())
            .skip(1)
            .limit(MAX_NAME_CHARACTERS)
            .mapToObj(
                character ->
                    Character.isLetterOrDigit(character) ? Character.toString(character) : "-")
            .collect(Collectors.joining());
    return new Export(
        name + "." + format.extension(),
        format == PairFormat.JSONL ? format : PairFormat.SPREADSHEET,
        heapBytes,
        content);
  }

  /** A pair names both its records, and a larger cluster or a part of one only its first. */
  private static void writeVerdicts(
      Review review, Selection selection, OutputStream out, PairFormat format) throws IOException {
    TableWriter table =
        new TableWriter(
            List.of(
                "cluster",
                "records",
                "office_a",
                "id_a",
                "office_b",
                "id_b",
                "finding",
                "note",
                "by",
                "at",
                "assignee",
                "subject"),
            review.result().hasRules(),
            format,
            out);
    ResultRecords records = review.records();
    IntPredicate selected = selection.byCluster(review);
    for (Iterator<VerdictReader.Applied> all = review.verdicts().all().iterator();
        all.hasNext(); ) {
      VerdictReader.Applied applied = all.next();
      // A cluster's verdict is misread without those of its pairs, so they are selected together.
      int[] subject =
          review.verdicts().reader().underAllRules(applied.occurrence()).stream()
              .filter(it -> selected.test(it.subject().records()[0]))
              .max(Comparator.comparing(Occurrence::isAWholeCluster))
              .map(it -> it.subject().records())
              .orElse(null);
      if (subject == null) {
        continue;
      }
      OptionalInt visible = Arrays.stream(subject).filter(review::sees).findFirst();
      boolean pair = subject.length == 2;

      boolean whole =
          subject.length
              == review.clusters().size(review.clusters().numberOf(subject[0]).orElseThrow());
      if (visible.isPresent()) {
        int first = pair ? subject[0] : visible.getAsInt();
        List<Verdict> conflict = VerdictState.conflictIn(applied.standing(), review);
        for (Verdict stored :
            conflict.isEmpty()
                ? Collections.singletonList(applied.standing().verdict())
                : conflict) {
          VerdictState.Note note = VerdictState.Note.of(stored);
          table.row(
              List.of(
                  review.clusters().numberOf(first).orElseThrow(),
                  subject.length,
                  records.office(first),
                  records.id(first),
                  pair ? records.office(subject[1]) : "",
                  pair ? records.id(subject[1]) : "",
                  labelOf(applied.standing())
                      + (stored == null || conflict.isEmpty() ? "" : "_" + label(stored.finding())),
                  note == null ? "" : note.note(),
                  note == null ? "" : note.by(),
                  note == null ? "" : note.at(),
                  stored == null ? "" : Objects.requireNonNullElse(stored.assignee(), ""),
                  label(
                      pair
                          ? Precedence.Source.PAIR
                          : whole ? Precedence.Source.CLUSTER : Precedence.Source.PART)),
              records.rule(first));
        }
      }
    }
  }

  private static void writeFindings(
      Findings findings,
      Findings.State state,
      Selection selection,
      OutputStream out,
      PairFormat format)
      throws IOException, InterruptedException {
    List<Findings.Finding> all = findings.list(state);
    Predicate<Findings.Finding> selected = findings.selectedBy(selection);
    TableWriter table =
        new TableWriter(
            Stream.concat(
                    Stream.of(
                        "office", "id", "other_office", "other_id", "state", "note", "by", "at"),
                    Stream.of("cause").filter(_ -> state == Findings.State.UNPAIRED))
                .toList(),
            findings.review().result().hasRules(),
            format,
            out);
    for (Findings.Finding it : all) {
      if (!selected.test(it)) {
        continue;
      }
      Verdict verdict = it.verdict();
      List<Object> cells =
          new ArrayList<>(
              List.of(
                  it.office(),
                  it.id(),
                  Objects.requireNonNullElse(it.otherOffice(), ""),
                  Objects.requireNonNullElse(it.otherId(), ""),
                  label(state),
                  verdict.note(),
                  verdict.by(),
                  verdict.at()));
      Optional.ofNullable(it.cause()).ifPresent(cells::add);
      table.row(cells, it.rule());
    }
  }
}
