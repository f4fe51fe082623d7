package nearjoin.server.api.http;

import java.io.IOException;

/** Binds a scoped value around a handler, whose two checked exceptions Java cannot infer. */
final class Scopes {
  interface Answer {
    Response make() throws IOException, InterruptedException;
  }

  private Scopes() {}

  static <T> Response call(ScopedValue<T> key, T value, Answer answer)
      throws IOException, InterruptedException {
    try {
      return ScopedValue.where(key, value).call(answer::make);
    } catch (IOException | InterruptedException | RuntimeException e) {
      throw e;
    } catch (Exception e) {
      throw new AssertionError("A handler throws no other checked exception.", e);
    }
  }
}
