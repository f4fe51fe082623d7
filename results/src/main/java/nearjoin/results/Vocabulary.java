package nearjoin.results;

import com.carrotsearch.hppc.ObjectIntHashMap;
import java.util.ArrayList;
import java.util.List;

/** Numbers distinct texts in the order in which they are first seen. */
public final class Vocabulary {
  private final ObjectIntHashMap<String> numbers = new ObjectIntHashMap<>();
  private final List<String> texts = new ArrayList<>();

  public int numberOf(String text) {
    int number = numbers.getOrDefault(text, texts.size());
    if (number == texts.size()) {
      numbers.put(text, number);
      texts.add(text);
    }
    return number;
  }

  public List<String> texts() {
    return List.copyOf(texts);
  }
}
