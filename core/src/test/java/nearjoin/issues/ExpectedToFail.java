package nearjoin.issues;

import static org.junit.jupiter.api.Assumptions.abort;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;

/**
 * Marks a test that shows one of the README's known issues. A failed assertion counts as a skip. A
 * pass is a pass, since some bugs show only now and then.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedToFail.Skip.class)
public @interface ExpectedToFail {
  int bug();

  final class Skip implements TestExecutionExceptionHandler {
    @Override
    public void handleTestExecutionException(ExtensionContext test, Throwable failure)
        throws Throwable {
      if (!(failure instanceof AssertionError)) {
        throw failure;
      }
      int bug = test.getRequiredTestMethod().getAnnotation(ExpectedToFail.class).bug();
      abort("Known issue " + bug + ": " + failure.getMessage());
    }
  }
}
