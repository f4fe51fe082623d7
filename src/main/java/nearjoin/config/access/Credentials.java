package nearjoin.config.access;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Knows who holds a secret. */
public interface Credentials {
  /** The holder, even of a credential that has expired. */
  Optional<Credential> holderOf(String secret) throws IOException, InterruptedException;

  /** All that are known here just now. */
  List<Credential> holders() throws IOException;

  /** Asks {@code second} only about secrets that {@code first} does not know. */
  record Either(Credentials first, Credentials second) implements Credentials {
    @Override
    public Optional<Credential> holderOf(String secret) throws IOException, InterruptedException {
      Optional<Credential> holder = first.holderOf(secret);
      return holder.isPresent() ? holder : second.holderOf(secret);
    }

    @Override
    public List<Credential> holders() throws IOException {
      return Stream.concat(first.holders().stream(), second.holders().stream()).toList();
    }
  }
}
