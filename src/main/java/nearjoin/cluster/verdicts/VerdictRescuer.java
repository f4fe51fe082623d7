package nearjoin.cluster.verdicts;

import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import nearjoin.cluster.log.DisplacedVerdicts;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunLog;

/** Puts those of this voter's {@link DisplacedVerdicts} into the common history that it lacks. */
record VerdictRescuer(VerdictStore store) {
  private static final System.Logger LOG = System.getLogger(VerdictRescuer.class.getName());

  /** Those that are lacking wait until the voters can tell that they agree. */
  void rescue() throws InterruptedException {
    RunLog log = store.context().log();
    List<DisplacedVerdicts.Event> displaced = log.read(state -> state.displacedVerdicts().all());
    if (displaced.isEmpty()) {
      return;
    }
    boolean agreed =
        log.read(state -> state.roster().clusterVersion() >= Release.SECOND_VERSION)
            && log.readConfirmed(_ -> true);
    Map<Subject.Key, List<DisplacedVerdicts.Event>> bySubject = new LinkedHashMap<>();
    for (DisplacedVerdicts.Event one : displaced) {
      bySubject
          .computeIfAbsent(VerdictEvent.decode(one.bytes()).key(), _ -> new ArrayList<>())
          .add(one);
    }
    List<DisplacedVerdicts.Event> settled = new ArrayList<>();
    for (List<DisplacedVerdicts.Event> own : bySubject.values()) {
      if (settle(own, agreed)) {
        settled.addAll(own);
      }
    }
    log.read(
        state -> {
          state.displacedVerdicts().forget(settled);
          return settled;
        });
  }

  /** Takes one subject's events, oldest first, and says whether none is lacking any more. */
  private boolean settle(List<DisplacedVerdicts.Event> own, boolean agreed)
      throws InterruptedException {
    Set<ByteBuffer> refusedBefore = new HashSet<>();
    for (DisplacedVerdicts.Event one : own) {
      VerdictEvent event = VerdictEvent.decode(one.bytes());
      VerdictView view = store.view();
      VerdictHistory history = view.history(event.key());
      if (isLacking(event, one.refused(), refusedBefore, history)) {
        VerdictEvent saved =
            hasErasedNote(event, history) ? event.withoutNote().withoutDigest() : event;
        if (!agreed || store.append(view, event.run(), List.of(saved)) == 0) {
          return false;
        }
        LOG.log(Level.WARNING, "A verdict that the other voters lacked is saved again.");
      }
      if (one.refused()) {
        refusedBefore.add(identity(event));
      }
    }
    return true;
  }

  /**
   * The newest word stands. Times have whole seconds, and an event that was refused in the same
   * second as another lost a race with it, unless that was refused before it.
   */
  private boolean isLacking(
      VerdictEvent event, boolean refused, Set<ByteBuffer> refusedBefore, VerdictHistory history) {
    Predicate<VerdictEvent> wonARace =
        known ->
            refused
                && known.doneAt().equals(event.doneAt())
                && !refusedBefore.contains(identity(known));
    return history.events().stream()
        .map(VerdictHistory.Numbered::event)
        .noneMatch(
            known ->
                (identity(known).equals(identity(event))
                        && (noteOf(known).equals(noteOf(event)) || hasErasedNote(event, history)))
                    || (isAWord(known)
                        && (known.doneAt().isAfter(event.doneAt()) || wonARace.test(known))));
  }

  private static String noteOf(VerdictEvent event) {
    return event.verdict() == null ? "" : event.verdict().note();
  }

  /** Without what an erasure may have taken. */
  private static ByteBuffer identity(VerdictEvent event) {
    return ByteBuffer.wrap(event.withoutNote().withoutDigest().encode());
  }

  private static boolean isAWord(VerdictEvent event) {
    return event.kind() == VerdictEvent.Kind.GIVEN || event.kind() == VerdictEvent.Kind.WITHDRAWN;
  }

  /** An erasure stays open for as long as any voter has displaced verdicts. */
  private boolean hasErasedNote(VerdictEvent event, VerdictHistory history) {
    return history.events().stream()
            .map(VerdictHistory.Numbered::event)
            .anyMatch(
                it -> it.kind() == VerdictEvent.Kind.NOTES_ERASED && !it.at().isBefore(event.at()))
        || store.context().log().read(state -> isBeingErased(event, state));
  }

  private static boolean isBeingErased(VerdictEvent event, LogState state) {
    return event.names().size() < event.size()
        ? state.hasOpenErasures()
        : event.names().stream()
            .anyMatch(it -> state.openErasure(it.office(), it.id()).isPresent());
  }
}
