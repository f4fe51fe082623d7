package nearjoin.lab.workload;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides which records are copies, and of what, and so gives each record as first written. */
final class Planting {
  private static final double MATCHING_SHARE = 0.01;
  private static final double OWNERS_FILED_AGAIN = 0.1;
  private static final double JUST_BELOW_SHARE = 0.003;
  private static final double SAME_OFFICE_SHARE = 0.003;
  private static final double EXACTLY_AT_THRESHOLD = 0.05;
  private static final double REFILED = 0.5;
  private static final double IN_SMALL_CLUSTERS = 0.25;

  /** Ends the search for a source in a workload that has none, such as one of a single office. */
  private static final int MAX_SOURCES_TRIED = 200;

  private enum Role {
    ORIGINAL,
    STORM_MEMBER,
    CLUSTER_MEMBER,
    MATCHING_COPY,
    COPY_JUST_BELOW,
    SAME_OFFICE_COPY
  }

  private final WorkloadSpec spec;
  private final History history;
  private final Originals originals;
  private final Storm storm;
  private final ManyClusters clusters;
  private final Ageing ageing;

  Planting(WorkloadSpec spec, History history) {
    this.spec = spec;
    this.history = history;
    originals = new Originals(spec, history);
    ageing = new Ageing(spec);
    storm = new Storm(spec, history, originals);
    clusters = new ManyClusters(spec, history, originals);
  }

  Draft firstVersion(int office, int index) {
    var place = new RecordPlace(office, index);
    if (spec.profile() == Profile.OWNERS) {
      return OwnerLayouts.row(
          spec.seed(), place, Objects.requireNonNullElse(sourceOf(place), place));
    }
    Role role = roleOf(place);
    return switch (role) {
      case ORIGINAL -> original(place);
      case STORM_MEMBER -> storm.member(office, index);
      case CLUSTER_MEMBER -> clusters.member(office, index);
      default -> copy(place, role);
    };
  }

  /** The record of another office that this one was made to match, if it is such a copy. */
  @Nullable RecordPlace sourceOf(RecordPlace place) {
    return roleOf(place) == Role.MATCHING_COPY ? drawSource(place, false, copyDice(place)) : null;
  }

  /** Makes a record written on this day cite the statute of the latest drift day, if any. */
  void citeStatute(Draft draft, int day) {
    int drift = history.latest(DayKind.DRIFT, day);
    if (drift > 0) {
      String statute = " " + Vocabulary.STATUTES.word(drift) + " Act.";
      if (!draft.has("text")) {
        draft.add("text", "Under");
      }
      draft.edit("text", text -> text.endsWith(statute) ? text : text + statute);
    }
  }

  /** Gives a record added on this day the notice of the latest notice day, if any. */
  private void addNotice(Draft draft, int day) {
    int since = history.latest(DayKind.NOTICE, day);
    if (since > 0) {
      draft.add("notice", Phrases.notice(since, spec.noticeWords()));
    }
  }

  private Role roleOf(RecordPlace place) {
    if (storm.includes(place.office(), place.index())) {
      return Role.STORM_MEMBER;
    }
    if (clusters.includes(place.office(), place.index())) {
      return Role.CLUSTER_MEMBER;
    }
    double draw = Dice.of(spec.seed(), "role", place.office(), place.index()).unit();
    if (draw < matchingShare()) {
      return Role.MATCHING_COPY;
    }
    if (spec.profile() == Profile.OWNERS) {
      return Role.ORIGINAL;
    }
    if (draw < MATCHING_SHARE + JUST_BELOW_SHARE) {
      return Role.COPY_JUST_BELOW;
    }
    return draw > 1 - SAME_OFFICE_SHARE ? Role.SAME_OFFICE_COPY : Role.ORIGINAL;
  }

  private double matchingShare() {
    return spec.profile() == Profile.OWNERS ? OWNERS_FILED_AGAIN : MATCHING_SHARE;
  }

  private Draft original(RecordPlace place) {
    Draft draft = originals.write(place.office(), place.index());
    ageing.apply(draft, place, dayAdded(place));
    citeStatute(draft, dayAdded(place));
    addNotice(draft, dayAdded(place));
    return draft;
  }

  private Draft copy(RecordPlace place, Role role) {
    Dice dice = copyDice(place);
    RecordPlace from = drawSource(place, role == Role.SAME_OFFICE_COPY, dice);
    if (from == null) {
      return original(place);
    }
    Draft source = original(from);
    Draft refiled = dice.chance(REFILED) ? refile(source, place, dice) : source;
    var copies = new NearCopies(source, dice);
    if (role == Role.COPY_JUST_BELOW) {
      return copies.justBelowFourFifths(refiled);
    }
    return dice.chance(EXACTLY_AT_THRESHOLD)
        ? copies.atExactlyFourFifths(refiled)
        : copies.atLeast(0.8 + 0.2 * dice.unit(), refiled);
  }

  private Dice copyDice(RecordPlace place) {
    return Dice.of(spec.seed(), "copy", place.office(), place.index());
  }

  /** The copying office gives the record its own number and date. */
  private static Draft refile(Draft source, RecordPlace place, Dice dice) {
    var refiled = new Draft(source);
    refiled.edit("document", _ -> Identifiers.document(place.office(), place.index()));
    refiled.edit("filed", _ -> Phrases.recentDate(dice));
    return refiled;
  }

  private @Nullable RecordPlace drawSource(RecordPlace copy, boolean sameOffice, Dice dice) {
    int day = dayAdded(copy);
    for (int tried = 0; tried < MAX_SOURCES_TRIED; tried++) {
      RecordPlace source = sameOffice ? drawIn(copy.office(), day, dice) : drawAnywhere(day, dice);
      if ((source.office() == copy.office()) == sameOffice
          && history.of(source.office()).isLive(source.index(), day)
          && roleOf(source) == Role.ORIGINAL) {
        return source;
      }
    }
    return null;
  }

  /** Squaring a uniform draw gives the cluster of rank r a size proportional to 1 / sqrt(r). */
  private RecordPlace drawAnywhere(int day, Dice dice) {
    if (!dice.chance(IN_SMALL_CLUSTERS)) {
      return drawIn(history.drawOffice(day, dice), day, dice);
    }
    double draw = dice.unit();
    int rank = (int) (draw * draw * spec.records() * matchingShare() * IN_SMALL_CLUSTERS);
    Dice cluster = Dice.of(spec.seed(), "cluster", rank, 0);
    return drawIn(history.drawOffice(0, cluster), 0, cluster);
  }

  private RecordPlace drawIn(int office, int day, Dice dice) {
    return new RecordPlace(office, (int) (dice.unit() * history.of(office).end(day)));
  }

  private int dayAdded(RecordPlace place) {
    return history.of(place.office()).dayAdded(place.index());
  }
}
