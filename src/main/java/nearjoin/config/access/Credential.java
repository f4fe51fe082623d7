package nearjoin.config.access;

import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * The holder of a secret.
 *
 * @param office the office whose records a writer keeps; null for the other roles
 */
public record Credential(String name, Role role, @Nullable String office) {
  public Credential {
    if (!name.matches("[\\p{L}\\p{N}][\\p{L}\\p{N}._@-]{0,63}")) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "A credential's name has 1 to 64 letters, digits or . _ @ -; found '" + name + "'.");
    }
    if ((role == Role.WRITER) != (office != null)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "A writer's credential names one office, and no other role does.");
    }
  }
}
