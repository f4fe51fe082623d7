package nearjoin.verdicts;

import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import nearjoin.cluster.log.DisplacedVerdicts;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunLog;
import nearjoin.verdicts.model.Subject;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.model.VerdictEvent;
import nearjoin.verdicts.model.VerdictHistory;
import nearjoin.verdicts.model.VerdictView;
import nearjoin.verdicts.store.VerdictStore;
import org.jspecify.annotations.Nullable;

/** Puts those of this voter's {@link DisplacedVerdicts} into the common history that it lacks. */
record VerdictRescuer(VerdictStore store) {
  private static final System.Logger LOG = System.getLogger(VerdictRescuer.class.getName());

  void rescue() throws InterruptedException {
    RunLog log = store.context().log();
    boolean agreed = log.read(state -> state.roster().clusterVersion() >= Release.SECOND_VERSION);
    List<DisplacedVerdicts.Event> displaced = log.read(state -> state.displacedVerdicts().all());
    if (displaced.stream().anyMatch(it -> agreed || it.refused())) {
      // A judgement must not be saved again without the later ones that are already in the log.
      displaced = log.readConfirmed(state -> state.displacedVerdicts().all());
    }
    Map<Subject.Key, List<DisplacedVerdicts.Event>> bySubject = new LinkedHashMap<>();
    for (DisplacedVerdicts.Event one : displaced) {
      bySubject
          .computeIfAbsent(VerdictEvent.decode(one.bytes()).key(), _ -> new ArrayList<>())
          .add(one);
    }
    List<DisplacedVerdicts.Event> settled = new ArrayList<>();
    for (Map.Entry<Subject.Key, List<DisplacedVerdicts.Event>> own : bySubject.entrySet()) {
      if (settle(own.getKey(), own.getValue(), agreed)) {
        settled.addAll(own.getValue());
      }
    }
    log.read(
        state -> {
          state.displacedVerdicts().forget(settled);
          return settled;
        });
  }

  /**
   * Takes one subject's events, oldest first, and says whether none is lacking any more. Those that
   * were dropped wait until the voters can tell that they agree. Those that were refused cannot: no
   * voter may hold them now, and release 0.4.0 would not keep them waiting.
   */
  private boolean settle(Subject.Key key, List<DisplacedVerdicts.Event> own, boolean agreed)
      throws InterruptedException {
    VerdictView view = store.view();
    List<VerdictEvent> lacking = lacking(own, view.history(key));
    if (lacking.isEmpty()) {
      return true;
    } else if (!agreed && own.stream().noneMatch(DisplacedVerdicts.Event::refused)) {
      return false;
    }
    // In one entry, so that a voter which has them already takes all of them again, or none.
    long run = lacking.stream().mapToLong(VerdictEvent::run).min().orElseThrow();
    boolean saved = store.append(view, run, lacking) == lacking.size();
    if (saved) {
      LOG.log(Level.WARNING, "A verdict that the other voters lacked is saved again.");
    }
    return saved;
  }

  private List<VerdictEvent> lacking(List<DisplacedVerdicts.Event> own, VerdictHistory history) {
    List<VerdictEvent> lacking = new ArrayList<>();
    Set<ByteBuffer> met = new HashSet<>();
    Set<ByteBuffer> refusedBefore = new HashSet<>();
    for (DisplacedVerdicts.Event one : own) {
      VerdictEvent event = VerdictEvent.decode(one.bytes());
      List<VerdictEvent> unordered =
          known(history)
              .filter(it -> isAJudgement(it) && it.doneAt().equals(event.doneAt()))
              .filter(it -> !(one.refused() && refusedBefore.contains(identity(it))))
              .toList();
      // Times have whole seconds, so it has lost its race with any judgement of the same second.
      boolean lost = one.raced() && !unordered.isEmpty();
      if (!lost && isLacking(event, history) && met.add(ByteBuffer.wrap(one.bytes()))) {
        VerdictEvent saved =
            isAJudgement(event)
                    && unordered.stream().anyMatch(it -> findingOf(it) != findingOf(event))
                ? event.contested(true)
                : event;
        lacking.add(hasErasedNote(event, history) ? saved.withoutNote().withoutDigest() : saved);
      }
      if (one.refused()) {
        refusedBefore.add(identity(event));
      }
    }
    return lacking;
  }

  /** The newest judgement stands. */
  private boolean isLacking(VerdictEvent event, VerdictHistory history) {
    return known(history)
        .noneMatch(
            known ->
                (identity(known).equals(identity(event))
                        && (noteOf(known).equals(noteOf(event)) || hasErasedNote(event, history)))
                    || (isAJudgement(known) && known.doneAt().isAfter(event.doneAt())));
  }

  private static Stream<VerdictEvent> known(VerdictHistory history) {
    return history.events().stream().map(VerdictHistory.Numbered::event);
  }

  private static Verdict.@Nullable Finding findingOf(VerdictEvent event) {
    return event.verdict() == null ? null : event.verdict().finding();
  }

  private static String noteOf(VerdictEvent event) {
    return event.verdict() == null ? "" : event.verdict().note();
  }

  /** Without what an erasure may have taken, or a rescue added. */
  private static ByteBuffer identity(VerdictEvent event) {
    return ByteBuffer.wrap(event.withoutNote().withoutDigest().contested(false).encode());
  }

  private static boolean isAJudgement(VerdictEvent event) {
    return event.kind() == VerdictEvent.Kind.GIVEN || event.kind() == VerdictEvent.Kind.WITHDRAWN;
  }

  /** An erasure stays open for as long as any voter has displaced verdicts. */
  private boolean hasErasedNote(VerdictEvent event, VerdictHistory history) {
    return known(history)
            .anyMatch(
                it -> it.kind() == VerdictEvent.Kind.NOTES_ERASED && !it.at().isBefore(event.at()))
        || store.context().log().read(state -> isBeingErased(event, state));
  }

  private static boolean isBeingErased(VerdictEvent event, LogState state) {
    return event.names().size() < event.size()
        ? state.openErasures().any()
        : event.names().stream()
            .anyMatch(it -> state.openErasures().of(it.office(), it.id()).isPresent());
  }
}
