package nearjoin.config.access;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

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

  /** Whether it is the run log that vouches for a secret which is known here. */
  default boolean isLogged(String secret) {
    return false;
  }

  /** Asks the voters about the secret, unless they have just been heard, or are out of reach. */
  default void refreshFor(String secret) throws InterruptedException {}

  /** See {@link Credential#writesPlainly}. */
  default boolean isUpgrading() {
    return false;
  }

  /** All that are known here just now. */
  List<HashedCredential> all() throws IOException;

  default List<Credential> holders() throws IOException {
    return all().stream().map(HashedCredential::credential).toList();
  }

  /**
   * Asks {@code second} only about secrets that {@code first} does not know. A file that cannot be
   * read so shuts out only its own holders.
   */
  record Either(CredentialFile first, Credentials second) implements Credentials {
    @Override
    public Optional<Credential> holderOf(String secret) throws IOException, InterruptedException {
      Optional<Credential> holder = inFile(secret);
      if (holder.isEmpty()) {
        holder = second.holderOf(secret);
      }
      if (holder.isEmpty() && first.problem().isPresent()) {
        throw new NearjoinException(
            ErrorCode.NOT_READY,
            "The cluster does not know the credential, and this node cannot read its own file of them. Its status says why.");
      }
      return holder;
    }

    @Override
    public Optional<Credential> confirmedHolderOf(String secret)
        throws IOException, InterruptedException {
      Optional<Credential> holder = inFile(secret);
      return holder.isPresent() ? holder : second.confirmedHolderOf(secret);
    }

    @Override
    public Optional<Credential> knownHolderOf(String secret) throws IOException {
      Optional<Credential> holder = inFile(secret);
      return holder.isPresent() ? holder : second.knownHolderOf(secret);
    }

    @Override
    public boolean isLogged(String secret) {
      return inFile(secret).isEmpty() && second.isLogged(secret);
    }

    @Override
    public void refreshFor(String secret) throws InterruptedException {
      if (isLogged(secret)) {
        second.refreshFor(secret);
      }
    }

    @Override
    public List<HashedCredential> all() throws IOException {
      return Stream.concat(first.readable().stream(), second.all().stream()).toList();
    }

    @Override
    public boolean isUpgrading() {
      return second.isUpgrading();
    }

    private Optional<Credential> inFile(String secret) {
      return HashedCredential.holderOf(secret, first.readable());
    }
  }
}
