package nearjoin.config.access;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Knows who holds a secret. */
public interface Credentials {
  /**
   * The holder, even of a credential that has expired. Throws {@code NOT_READY} if the secret is
   * not known here, and may have been added since this node last heard from the voters.
   */
  Optional<Credential> holderOf(String secret) throws IOException, InterruptedException;

  /** The holder by the run log itself, confirmed with a quorum after this call began. */
  default Optional<Credential> confirmedHolderOf(String secret)
      throws IOException, InterruptedException {
    return holderOf(secret);
  }

  /** The holder by what is known here just now. It asks nobody. */
  Optional<Credential> knownHolderOf(String secret) throws IOException;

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
    public Optional<Credential> confirmedHolderOf(String secret)
        throws IOException, InterruptedException {
      Optional<Credential> holder = first.confirmedHolderOf(secret);
      return holder.isPresent() ? holder : second.confirmedHolderOf(secret);
    }

    @Override
    public Optional<Credential> knownHolderOf(String secret) throws IOException {
      Optional<Credential> holder = first.knownHolderOf(secret);
      return holder.isPresent() ? holder : second.knownHolderOf(secret);
    }

    @Override
    public List<Credential> holders() throws IOException {
      return Stream.concat(first.holders().stream(), second.holders().stream()).toList();
    }
  }
}
