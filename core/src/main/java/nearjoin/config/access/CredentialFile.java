package nearjoin.config.access;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import nearjoin.common.codec.Hashes;
import nearjoin.common.disk.PrivateFiles;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;

/**
 * The credentials that one node accepts besides the cluster's. Changes to the file take effect on
 * the next request.
 */
public final class CredentialFile implements Credentials {
  /**
   * Version 2 has terms and former secrets, and 3 grants of plain writes. A file gets the lowest
   * that fits, so that older nodes can read it.
   */
  private static final int VERSION = 3;

  private record Content(int version, List<HashedCredential> entries, String checksum) {
    static Content of(List<HashedCredential> entries) {
      int version =
          entries.stream()
              .mapToInt(it -> it.needsFourthVersion() ? VERSION : it.needsThirdVersion() ? 2 : 1)
              .max()
              .orElse(1);
      return new Content(version, entries, checksumOf(entries));
    }

    static String checksumOf(List<HashedCredential> entries) {
      return Hashes.sha256Hex(Json.bytes(entries));
    }
  }

  private final Path file;
  private List<Object> loadedStamp = List.of();
  private List<HashedCredential> loaded = List.of();

  public CredentialFile(Path file) {
    this.file = file;
  }

  /** Adds a credential and returns its secret, which is stored nowhere. */
  public static String add(Path file, Credential credential) throws IOException {
    List<HashedCredential> entries = new ArrayList<>(Files.exists(file) ? read(file) : List.of());
    if (entries.stream().anyMatch(entry -> entry.credential().name().equals(credential.name()))) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          file + " already has a credential named " + credential.name() + ". Revoke it first.");
    }
    String secret = HashedCredential.newSecret();
    entries.add(new HashedCredential(credential, HashedCredential.hash(secret)));
    write(file, entries);
    return secret;
  }

  public static void revoke(Path file, String name) throws IOException {
    replace(file, name, _ -> List.of());
  }

  public static void change(Path file, String name, Terms.Change change) throws IOException {
    update(file, name, entry -> entry.with(change));
  }

  public static void renew(Path file, String name, Renewal renewal) throws IOException {
    update(file, name, entry -> entry.renewed(renewal));
  }

  private static void update(Path file, String name, UnaryOperator<HashedCredential> change)
      throws IOException {
    replace(
        file,
        name,
        entry -> {
          HashedCredential next = change.apply(entry.withoutPresumedLifetime());
          return List.of(next.with(next.credential().withLifetimeStated().terms()));
        });
  }

  private static void replace(
      Path file, String name, Function<HashedCredential, List<HashedCredential>> by)
      throws IOException {
    List<HashedCredential> entries = new ArrayList<>(read(file));
    int at = entries.stream().map(entry -> entry.credential().name()).toList().indexOf(name);
    if (at < 0) {
      throw new NearjoinException(
          ErrorCode.NOT_FOUND, file + " has no credential named " + name + ".");
    }
    entries.addAll(at, by.apply(entries.remove(at)));
    write(file, entries);
  }

  public static List<Credential> list(Path file) throws IOException {
    return read(file).stream().map(HashedCredential::credential).toList();
  }

  @Override
  public Optional<Credential> holderOf(String secret) throws IOException {
    return knownHolderOf(secret);
  }

  @Override
  public Optional<Credential> knownHolderOf(String secret) throws IOException {
    return HashedCredential.holderOf(secret, current());
  }

  @Override
  public List<HashedCredential> all() throws IOException {
    return current();
  }

  /** Why the file's credentials do not work, if they do not. */
  public Optional<String> problem() {
    try {
      var _ = current();
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(
          "Its credentials in %s cannot be read: %s. Give the node's user that file."
              .formatted(file, e));
    } catch (NearjoinException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  /** None while there is a {@link #problem}. */
  public List<HashedCredential> readable() {
    try {
      return current();
    } catch (IOException | NearjoinException _) {
      return List.of();
    }
  }

  private synchronized List<HashedCredential> current() throws IOException {
    BasicFileAttributes now = Files.readAttributes(file, BasicFileAttributes.class);
    List<Object> stamp = List.of(String.valueOf(now.fileKey()), now.lastModifiedTime(), now.size());
    if (!stamp.equals(loadedStamp)) {
      loaded = read(file);
      loadedStamp = stamp;
    }
    return loaded;
  }

  private static List<HashedCredential> read(Path file) throws IOException {
    try {
      JsonNode tree = Json.MAPPER.readTree(Files.readAllBytes(file));
      if (tree.path("version").asInt() > VERSION) {
        throw new NearjoinException(
            ErrorCode.UNSUPPORTED_VERSION, file + " was written by a newer nearjoin.");
      }
      Content content = Json.MAPPER.treeToValue(tree, Content.class);
      if (content == null
          || !Content.checksumOf(content.entries).equals(content.checksum)
          || content.entries == null) {
        throw damaged(file);
      }
      return content.entries;
    } catch (JsonProcessingException e) {
      throw damaged(file);
    }
  }

  private static NearjoinException damaged(Path file) {
    return new NearjoinException(
        ErrorCode.DAMAGED,
        file + " is damaged. Change it only with `nearjoin credential`, or make it anew.");
  }

  private static void write(Path file, List<HashedCredential> entries) throws IOException {
    PrivateFiles.write(
        file, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(Content.of(entries)));
  }
}
