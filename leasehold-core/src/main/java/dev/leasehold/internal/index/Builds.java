package dev.leasehold.internal.index;

import java.util.List;
import java.util.function.Consumer;

/** Asks the cluster's other members how their classes read an index. */
public interface Builds {
  /**
   * What they have said.
   *
   * @param wanted the typed definitions, in {@link Definition#PREFERENCE}
   * @param isWhole whether every member has answered
   */
  record Census(List<Definition> wanted, boolean isWhole) {}

  /** It is called on the engine's thread, and always replies there. */
  void ask(Definition untyped, Consumer<Census> reply);
}
