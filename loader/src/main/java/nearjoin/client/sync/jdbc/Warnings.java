package nearjoin.client.sync.jdbc;

import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLWarning;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * What a server warns of as it answers a query. A warning can be the only sign that rows are
 * missing or values are cut, so each one fails the pass unless it is known to mean neither.
 */
public final class Warnings {
  /** SQLSTATE: success, no data, an aggregate skipped a null, and a driver changed an option. */
  private static final String HARMLESS_STATES = "00...|02000|01003|01S02";

  /** One of JDBC's chains of warnings. */
  interface Chain {
    @Nullable SQLWarning first() throws SQLException;
  }

  private final List<String> ignoredCodes;
  private final Map<String, String> notesByCode = new LinkedHashMap<>();

  public Warnings(List<String> ignoredCodes) {
    this.ignoredCodes = ignoredCodes;
  }

  /** Returns whether the chain had any. */
  boolean heed(Chain chain) throws SQLException {
    SQLWarning first;
    try {
      first = chain.first();
    } catch (SQLFeatureNotSupportedException | UnsupportedOperationException keepsNone) {
      return false;
    }
    for (SQLWarning warning = first; warning != null; warning = warning.getNextWarning()) {
      String state = Objects.requireNonNullElse(warning.getSQLState(), "0");
      if (!state.matches(HARMLESS_STATES)) {
        int number = warning.getErrorCode();
        refuse(
            number == 0 ? state : Integer.toString(number), String.valueOf(warning.getMessage()));
      }
    }
    return first != null;
  }

  public void refuse(String code, String message) {
    refuse(code, message, "If the rows are whole, add --ignore-warning " + code + ".");
  }

  /** Throws, unless the operator has said to ignore this code. */
  public void refuse(String code, String message, String remedy) {
    if (!ignoredCodes.contains(code)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "The database's answer may be cut or incomplete, so nothing was changed. Warning %s: %s\n%s"
              .formatted(code, message, remedy));
    }
  }

  /** The operator hears of the first of each code. */
  public void note(String code, String message) {
    if (!ignoredCodes.contains(code)) {
      notesByCode.putIfAbsent(code, "The database gave warning " + code + ": " + message);
    }
  }

  public List<String> notes() {
    return List.copyOf(notesByCode.values());
  }
}
