package nearjoin.verdicts.store;

import java.lang.ref.WeakReference;
import java.util.Optional;
import nearjoin.cluster.resultstore.Turns;
import nearjoin.verdicts.model.VerdictView;
import org.jspecify.annotations.Nullable;

/**
 * The newest of some immutable states that follow the verdicts. One reader at a time moves it on,
 * to the newest events. Those that waited meanwhile take that state, with the view that it fits.
 */
final class LatestState<T extends LatestState.State> {
  private final Turns turns = new Turns();
  private volatile @Nullable Held<T> held;

  /** Something derived from all events up to one. */
  interface State {
    long serial();
  }

  /** Makes the state for a reader's view, from an earlier one if there is one. */
  interface Mover<T> {
    T move(VerdictReader reader, @Nullable T earlier) throws InterruptedException;
  }

  /** An old view must not keep replaced files on the disk. */
  private record Held<T>(WeakReference<VerdictView> view, T state) {}

  /** A state that has all of the reader's events. */
  Indexed<T> forReader(VerdictReader reader, Mover<T> mover) throws InterruptedException {
    Optional<Indexed<T>> ready = ifFresh(reader);
    return ready.isPresent() ? ready.get() : turns.take(() -> moveOn(reader, mover));
  }

  private Indexed<T> moveOn(VerdictReader asking, Mover<T> mover) throws InterruptedException {
    Optional<Indexed<T>> ready = ifFresh(asking);
    if (ready.isPresent()) {
      return ready.get();
    }
    VerdictReader reader = asking.with(asking.store().view());
    Held<T> earlier = held;
    T state = mover.move(reader, earlier == null ? null : earlier.state());
    held = new Held<>(new WeakReference<>(reader.view()), state);
    return new Indexed<>(reader, state);
  }

  private Optional<Indexed<T>> ifFresh(VerdictReader reader) {
    Held<T> now = held;
    if (now == null || now.state().serial() < reader.view().serial()) {
      return Optional.empty();
    }
    return Optional.ofNullable(
            now.state().serial() == reader.view().serial() ? reader.view() : now.view().get())
        .map(view -> new Indexed<>(reader.with(view), now.state()));
  }
}
