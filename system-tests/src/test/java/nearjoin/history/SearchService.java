package nearjoin.history;

import com.fasterxml.jackson.databind.JsonNode;

/** Searches for words, as a client sees them. */
public interface SearchService {
  /** The first page, in the API's form. */
  JsonNode search(String voter, String words, int limit) throws InterruptedException;
}
