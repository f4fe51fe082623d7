package nearjoin.config;

import java.util.regex.Pattern;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** An office's name is safe as a file name, in a certificate and on a command line. */
public final class OfficeName {
  private static final Pattern FORM =
      Pattern.compile("[\\p{L}\\p{Nd}][\\p{L}\\p{Nd}\\p{M}._-]{0,63}");

  private OfficeName() {}

  public static String check(String name) {
    return check("An office's", name);
  }

  /** A site's name has the same form. */
  public static String checkSite(String name) {
    return check("A site's", name);
  }

  private static String check(String whose, String name) {
    if (!FORM.matcher(name).matches()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          whose
              + " name is 1 to 64 letters, digits, '.', '_' or '-', and starts with a letter"
              + " or digit; found '"
              + name.replaceAll("\\p{C}", "?")
              + "'.");
    }
    return name;
  }
}
