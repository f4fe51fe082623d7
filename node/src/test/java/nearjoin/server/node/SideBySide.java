package nearjoin.server.node;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.util.Optional;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.MethodOrdererContext;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Runs a class's tests a few at a time. It is for those that share nothing, and spend their time
 * waiting for elections. {@code @Execution(CONCURRENT)} would also run the class beside others,
 * which may take all the cores.
 */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@TestMethodOrder(SideBySide.Unordered.class)
public @interface SideBySide {
  final class Unordered implements MethodOrderer {
    @Override
    public void orderMethods(MethodOrdererContext methods) {}

    @Override
    public Optional<ExecutionMode> getDefaultExecutionMode() {
      return Optional.of(ExecutionMode.CONCURRENT);
    }
  }
}
