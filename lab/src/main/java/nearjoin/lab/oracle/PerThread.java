package nearjoin.lab.oracle;

import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** A value for each thread that asks, to be combined once they have all finished. */
final class PerThread<T> implements Supplier<T> {
  private final Map<Thread, T> values = new ConcurrentHashMap<>();
  private final Supplier<T> factory;

  PerThread(Supplier<T> factory) {
    this.factory = factory;
  }

  @Override
  public T get() {
    return values.computeIfAbsent(Thread.currentThread(), _ -> factory.get());
  }

  Collection<T> all() {
    return values.values();
  }
}
