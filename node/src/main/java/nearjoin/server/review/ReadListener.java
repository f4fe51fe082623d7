package nearjoin.server.review;

import java.util.List;
import java.util.Map;

/** Is told which records' text a user is about to be shown, for the audit trail. */
public interface ReadListener {
  void reading(Map<String, List<String>> idsByOffice);
}
