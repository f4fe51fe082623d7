package nearjoin.common.concurrent;

/** Lets a long computation that has nothing to show yet tell whoever waits for it that it moves. */
public final class SignOfLife {
  /** It is called on the computing thread, and may end the computation by throwing. */
  public static final ScopedValue<Runnable> LISTENER = ScopedValue.newInstance();

  private SignOfLife() {}

  public static void give() {
    if (LISTENER.isBound()) {
      LISTENER.get().run();
    }
  }
}
