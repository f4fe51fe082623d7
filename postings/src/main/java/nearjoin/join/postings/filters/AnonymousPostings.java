package nearjoin.join.postings.filters;

import java.util.List;

/** Postings whose offices and ages do not matter, such as a host's guests. */
public record AnonymousPostings(List<Posting> postings) implements Postings {
  public PostingList at(int level, Bounds bounds) {
    return new PostingList(bounds, level, this, Handles.range(0, postings.size()));
  }

  @Override
  public int lead(int handle) {
    return postings.get(handle).lead();
  }

  @Override
  public int size(int handle) {
    return postings.get(handle).size();
  }

  @Override
  public long low(int handle) {
    return postings.get(handle).sketch().low();
  }

  @Override
  public long high(int handle) {
    return postings.get(handle).sketch().high();
  }

  @Override
  public int office(int handle) {
    return 0;
  }

  @Override
  public boolean isNew(int handle) {
    return true;
  }
}
