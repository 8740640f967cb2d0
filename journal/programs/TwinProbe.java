import java.util.ArrayList;
import java.util.ConcurrentModificationException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Tries to tell whether two views overlap, by a write. See limits-of-deploys.md. */
public class TwinProbe {
  private static volatile boolean done;

  /** Puts an equal twin at the end of one view, and looks for it at the start of the other. */
  static boolean overlap(List<String> left, List<String> right) {
    int last = left.size() - 1;
    String own = left.get(last);
    String twin = new String(own);
    left.set(last, twin);
    try {
      return right.get(0) == twin;
    } finally {
      left.set(last, own);
    }
  }

  public static void main(String[] args) throws InterruptedException {
    List<String> one = new ArrayList<>(List.of("a", "b", "c"));
    List<String> left = one.subList(0, 2);
    List<String> right = one.subList(1, 3);
    System.out.println("one list: " + overlap(left, right));
    System.out.println("two lists: " + overlap(left, new ArrayList<>(one).subList(1, 3)));

    List<String> copying = new CopyOnWriteArrayList<>(one);
    try {
      overlap(copying.subList(0, 2), copying.subList(1, 3));
    } catch (ConcurrentModificationException e) {
      System.out.println("a CopyOnWriteArrayList's other view is broken");
    }

    for (boolean probes : new boolean[] {false, true}) {
      one.set(1, "0");
      done = false;
      Thread putter =
          new Thread(
              () -> {
                while (!done) {
                  boolean unused = probes ? overlap(left, right) : left.equals(right);
                }
              });
      putter.start();
      int undone = 0;
      for (int i = 1; i <= 1_000_000; i++) {
        String next = Integer.toString(i);
        one.set(1, next);
        if (!done && !one.get(1).equals(next)) {
          undone++;
        }
      }
      done = true;
      putter.join();
      System.out.println((probes ? "with" : "without") + " the probe, writes undone: " + undone);
    }
  }
}
