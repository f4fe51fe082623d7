package nearjoin.common.disk;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Asserts on a failure's code and wording together. */
public final class Failures {
  private Failures() {}

  public static void assertFails(ErrorCode code, String wording, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOf(NearjoinException.class)
        .hasMessageContaining(wording)
        .extracting(failure -> ((NearjoinException) failure).code())
        .isEqualTo(code);
  }
}
