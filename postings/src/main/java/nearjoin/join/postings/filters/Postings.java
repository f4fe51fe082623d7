package nearjoin.join.postings.filters;

/** Postings by number, wherever they are kept. A number is called a <em>handle</em>. */
public interface Postings {
  int lead(int handle);

  int size(int handle);

  /** The two words of its {@link Sketch}. Asking for parts keeps the hot loops free of objects. */
  long low(int handle);

  long high(int handle);

  int office(int handle);

  /** Written since the base run. Two old postings never need comparing again. */
  boolean isNew(int handle);

  default boolean hasWideSketches() {
    return false;
  }

  default WideSketch wide(int handle) {
    return WideSketch.NONE;
  }
}
