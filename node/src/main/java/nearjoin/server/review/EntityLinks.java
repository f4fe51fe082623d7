package nearjoin.server.review;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import nearjoin.cluster.entities.LinkBook;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.entities.Link;
import nearjoin.entities.RecordName;
import nearjoin.records.store.Version;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.verdicts.model.Verdict;

/** The links that one user may see and change: those with a record of their offices. */
public record EntityLinks(Review review) {
  /** One window of the links, the newest first. */
  public record Page(long total, long offset, List<Link> items) {}

  /** Those of an office, or of one of its records, or all. */
  public Page list(Optional<String> office, Optional<String> id, Window window)
      throws InterruptedException {
    office.ifPresent(review::requireAnyOf);
    Predicate<RecordName> wanted =
        it ->
            review.sees(it.office())
                && office.orElse(it.office()).equals(it.office())
                && id.orElse(it.id()).equals(it.id());
    List<Link> links =
        book().all().all().reversed().stream()
            .filter(it -> it.ends().both().anyMatch(wanted))
            .toList();
    return new Page(links.size(), window.offset(), window.of(links));
  }

  /** Both offices must say that they have the record, so that a mistyped id links nothing. */
  public Link put(PairName pair, String note, ShownRecords shown) throws InterruptedException {
    review.requireAnyOf(pair.officeA(), pair.officeB());
    Link link = linkOf(pair, note);
    for (RecordName end : link.ends().both().toList()) {
      var _ = shown.require(end);
    }
    Predicate<Link> stays = it -> link.note().isEmpty() || link.note().equals(it.note());
    LinkBook.Change change =
        present -> {
          if (present.filter(stays).isPresent()) {
            return Optional.empty();
          }
          return Optional.of(checked(link, present));
        };
    return book().change(link.ends(), change).filter(stays).orElse(link);
  }

  private Link checked(Link link, Optional<Link> present) throws InterruptedException {
    if (present.isPresent() && !present.get().by().equals(link.by())) {
      // A link has no history, so the colleague's note would be gone for good.
      throw new NearjoinException(
          ErrorCode.SUPERSEDED,
          "%s has already linked these records, so your note was not saved. To replace their link, withdraw it first."
              .formatted(present.get().by()));
    }
    List<Version> versions = new ArrayList<>();
    for (RecordName end : link.ends().both().toList()) {
      HeldRecords held =
          HeldRecords.fetchLatest(review, end.office(), ValidRecord.checkId(end.id()));
      if (held.failure() != null) {
        throw new NearjoinException(ErrorCode.UNREACHABLE, held.failure() + " Nothing was linked.");
      } else if (held.versions().isEmpty()) {
        throw Review.notFound("%s has no record '%s'.".formatted(end.office(), end.id()));
      }
      versions.addAll(held.versions().values());
    }
    return book().between(link, versions);
  }

  /**
   * Returns whether there was such a link. Its records and offices need no longer exist.
   *
   * @param seen the {@link Link#revision} that is meant, if not any
   */
  public boolean withdraw(PairName pair, Optional<Long> seen) throws InterruptedException {
    if (!review.sees(pair.officeA()) && !review.sees(pair.officeB())) {
      throw review.beyondScope();
    }
    Link link = linkOf(pair, "").in(Link.State.WITHDRAWN);
    LinkBook.Change change =
        present -> {
          if (present.isPresent() && seen.isPresent() && present.get().revision() != seen.get()) {
            throw new NearjoinException(
                ErrorCode.SUPERSEDED,
                "%s has linked these records anew since you read the link. Nothing was withdrawn."
                    .formatted(present.get().by()));
          }
          return present.map(_ -> link);
        };
    return book().change(link.ends(), change).isPresent();
  }

  private Link linkOf(PairName pair, String note) {
    Link.Ends ends =
        Link.Ends.of(
            new RecordName(pair.officeA(), pair.idA()), new RecordName(pair.officeB(), pair.idB()));
    if (ends.a().equals(ends.b())) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "A link needs two different records.");
    }
    // A note has the limits of a verdict's.
    Verdict said = new Verdict(null, note, review.user().name(), Instant.now(), review.run(), null);
    return new Link(ends, said.by(), said.at(), said.note(), Link.State.WAITING);
  }

  private LinkBook book() {
    return new LinkBook(review.control().entities());
  }
}
