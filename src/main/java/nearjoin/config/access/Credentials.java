package nearjoin.config.access;

import java.io.IOException;
import java.util.Optional;

/** Knows who holds a secret. */
public interface Credentials {
  /** The holder, even of a credential that has expired. */
  Optional<Credential> holderOf(String secret) throws IOException, InterruptedException;

  /** Asks {@code others} only about secrets that these don't know. */
  default Credentials or(Credentials others) {
    return secret -> {
      Optional<Credential> holder = holderOf(secret);
      return holder.isPresent() ? holder : others.holderOf(secret);
    };
  }
}
