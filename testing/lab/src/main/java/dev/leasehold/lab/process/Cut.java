package dev.leasehold.lab.process;

import dev.leasehold.internal.net.LinkFilter;
import java.io.Serializable;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A partition, as the process on one side of it applies it: by silently dropping messages.
 *
 * @param ports the loopback ports that tell peers apart
 * @param listed true to cut the peers on those ports, false to cut all the others
 */
public record Cut(boolean outgoing, boolean incoming, boolean listed, Set<Integer> ports)
    implements Serializable {
  /** No partition. */
  public static final Cut NONE = new Cut(false, false, true, Set.of());

  /** From everyone, both ways. */
  public static final Cut ALL = new Cut(true, true, false, Set.of());

  /** Returns a cut from the peers on some ports, both ways. */
  public static Cut from(Set<Integer> ports) {
    return new Cut(true, true, true, ports);
  }

  /** Returns a cut from all peers but those on some ports, both ways. */
  public static Cut fromAllBut(Set<Integer> ports) {
    return new Cut(true, true, false, ports);
  }

  /** Returns this cut, for messages in one direction only. */
  public Cut oneWay(boolean out) {
    return new Cut(out, !out, listed, ports);
  }

  /** Applies this cut, in place of any other, to the process that calls it. */
  public void install() {
    LinkFilter.set(
        (peer, out) -> !(out ? outgoing : incoming) || ports.contains(peer.port()) != listed);
  }

  /** Returns the cut as one line that {@link #parse} reads. */
  public String line() {
    return Stream.concat(Stream.of(outgoing, incoming, listed), ports.stream())
        .map(Object::toString)
        .collect(Collectors.joining(" "));
  }

  public static Cut parse(String line) {
    List<String> words = List.of(line.split(" "));
    return new Cut(
        Boolean.parseBoolean(words.get(0)),
        Boolean.parseBoolean(words.get(1)),
        Boolean.parseBoolean(words.get(2)),
        words.stream().skip(3).map(Integer::valueOf).collect(Collectors.toSet()));
  }
}
