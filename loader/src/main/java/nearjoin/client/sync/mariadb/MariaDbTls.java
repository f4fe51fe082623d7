package nearjoin.client.sync.mariadb;

import java.util.List;
import java.util.Locale;
import nearjoin.client.sync.jdbc.ServerUrl;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** How a URL asks to reach MariaDB or MySQL, in the words of any of their drivers. */
enum MariaDbTls {
  DISABLED,
  /** Also for a server on this machine, if the URL does not say. A driver then does as it likes. */
  PREFERRED,
  REQUIRED,
  VERIFY_CA,
  VERIFY_IDENTITY;

  static MariaDbTls of(ServerUrl url) {
    List<ServerUrl.Option> wishes = url.options("ssl|useSsl|sslMode");
    long off = wishes.stream().filter(ServerUrl.Option::isOff).count();
    if (off > 0 && off < wishes.size()) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "The URL turns TLS both on and off.");
    } else if (off > 0) {
      return DISABLED;
    } else if (wishes.isEmpty() && !url.leavesThisMachine()) {
      return PREFERRED;
    }
    boolean trusting =
        url.options("trustServerCertificate").stream().anyMatch(option -> !option.isOff())
            || url.options("verifyServerCertificate").stream().anyMatch(ServerUrl.Option::isOff);
    String mode = url.option("sslMode").orElse(trusting ? "trust" : "verify-full");
    return switch (mode.toLowerCase(Locale.ROOT).replace('_', '-')) {
      case "verify-full", "verify-identity", "true", "1" -> VERIFY_IDENTITY;
      case "verify-ca" -> VERIFY_CA;
      case "trust", "required" -> REQUIRED;
      case "preferred" -> PREFERRED;
      default ->
          throw new NearjoinException(
              ErrorCode.BAD_INPUT,
              "sslMode is verify-full, verify-ca, trust or disable; found '" + mode + "'.");
    };
  }
}
