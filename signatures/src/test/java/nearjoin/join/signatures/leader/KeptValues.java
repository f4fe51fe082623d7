package nearjoin.join.signatures.leader;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import nearjoin.join.OpenRuns;

/** A run log without open runs. */
record KeptValues(Optional<Base> base, Map<String, byte[]> values) implements OpenRuns {
  KeptValues() {
    this(Optional.empty(), new HashMap<>());
  }

  @Override
  public Optional<byte[]> kept(String key) {
    return Optional.ofNullable(values.get(key));
  }

  @Override
  public void keep(String key, byte[] value) {
    values.put(key, value);
  }

  @Override
  public Window window() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void publishInterim(Interim interim) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void report(Status standing) {}
}
