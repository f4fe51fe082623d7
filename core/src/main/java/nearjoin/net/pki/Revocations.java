package nearjoin.net.pki;

import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * The node certificates that a cluster refuses. The roster carries them as entries of three forms:
 *
 * <pre>
 * 4c1f09d2a7b3e865           the certificate with that serial
 * east/key/SHA-256           all of east's for that key, and so any renewal
 * east/generation/0          all of east's of that generation
 * </pre>
 *
 * Revoking an office ends its generation. That needs neither a clock nor a list of what was issued,
 * which a restored authority would have only in part. Release 0.4.0 passes the last two forms on,
 * but does not act on them.
 */
public record Revocations(Set<String> entries) {
  /** Bounds the entries that one request can add. */
  private static final int MAX_GENERATION = 1000;

  public static String ofSerial(String serial) {
    return require(
        serial, "[0-9a-f]{1,40}", "A serial number is 1 to 40 lower-case hexadecimal digits.");
  }

  /** The entry for a {@link Certificates#keyHash}. */
  public static String ofKey(String office, String keyHash) {
    return office
        + "/key/"
        + require(keyHash, "[0-9a-f]{64}", "A key's hash is 64 lower-case hexadecimal digits.");
  }

  /** The entries that end all generations up to this one. */
  public static List<String> ofGenerations(String office, int last) {
    if (last < 0 || last > MAX_GENERATION) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "A generation is from 0 to " + MAX_GENERATION + ".");
    }
    return IntStream.rangeClosed(0, last).mapToObj(one -> ofGeneration(office, one)).toList();
  }

  /** Such an entry holds only under the authority that counted it. */
  public static boolean isGeneration(String entry) {
    return entry.contains("/generation/");
  }

  public static boolean names(String entry, String office) {
    return entry.startsWith(office + "/");
  }

  public boolean cover(X509Certificate certificate) {
    String office = Certificates.office(certificate);
    return entries.contains(Certificates.serial(certificate))
        || entries.contains(ofKey(office, Certificates.keyHash(certificate)))
        || entries.contains(ofGeneration(office, Certificates.generation(certificate)));
  }

  /** The one that the office's next certificate must have. */
  public int generation(String office) {
    int generation = 0;
    while (entries.contains(ofGeneration(office, generation))) {
      generation++;
    }
    return generation;
  }

  private static String ofGeneration(String office, int generation) {
    return office + "/generation/" + generation;
  }

  private static String require(String text, String form, String refusal) {
    if (!text.matches(form)) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, refusal);
    }
    return text;
  }
}
