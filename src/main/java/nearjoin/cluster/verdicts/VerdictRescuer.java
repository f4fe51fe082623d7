package nearjoin.cluster.verdicts;

import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
    List<DisplacedVerdicts.Event> settled = new ArrayList<>();
    VerdictView view = store.view();
    for (DisplacedVerdicts.Event one : displaced) {
      VerdictEvent event = VerdictEvent.decode(one.bytes());
      VerdictHistory history = view.history(event.key());
      if (!isLacking(event, one.refused(), history)) {
        settled.add(one);
      } else if (agreed) {
        VerdictEvent saved =
            hasErasedNote(event, history) ? event.withoutNote().withoutDigest() : event;
        if (store.append(view, event.run(), List.of(saved)) == 0) {
          break;
        }
        LOG.log(Level.WARNING, "A verdict that the other voters lacked is saved again.");
        settled.add(one);
        view = store.view();
      }
    }
    log.read(
        state -> {
          state.displacedVerdicts().forget(settled);
          return settled;
        });
  }

  /**
   * The newest word stands. Times have whole seconds, and an event that was refused in the same
   * second as another lost a race with it.
   */
  private static boolean isLacking(VerdictEvent event, boolean refused, VerdictHistory history) {
    byte[] bytes = event.withoutNote().withoutDigest().encode();
    return history.events().stream()
        .map(VerdictHistory.Numbered::event)
        .noneMatch(
            known ->
                Arrays.equals(known.withoutNote().withoutDigest().encode(), bytes)
                    || (isAWord(known)
                        && (refused
                            ? !known.doneAt().isBefore(event.doneAt())
                            : known.doneAt().isAfter(event.doneAt()))));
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
