package nearjoin.cli.text;

import java.net.URI;

/** Tells a user where the review page is. */
public final class ReviewLink {
  private ReviewLink() {}

  public static String line(URI voter) {
    return "The auditors' page: " + voter.resolve("/review");
  }
}
