package dev.leasehold.internal.rpc;

import dev.leasehold.internal.actor.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The addresses at which a {@link ReplicaGroup} looks for its replicas: all that it was given or
 * has heard of. Where the book is {@linkplain AddressBook#bind binding}, they are only the book's,
 * the leaders that those name, and given names that no coordinator has had, which may be aliases.
 */
final class Replicas {
  private static final int MOST_LEARNED = 8;

  private final AddressBook book;
  private final GroupId id;
  private final List<Address> given;
  private final List<Address> addresses;

  /** The binding entry that the addresses begin with. Without one they begin with those given. */
  private @Nullable List<Address> entry;

  /** The first of the addresses, which are kept until the entry changes. */
  private List<Address> kept;

  Replicas(AddressBook book, GroupId id, List<Address> given) {
    this.book = book;
    this.id = id;
    this.given = List.copyOf(given);
    this.addresses = new ArrayList<>(given);
    this.kept = this.given;
    alsoTry(book.of(id, given));
  }

  /** Returns every address at which a replica may be. */
  List<Address> all() {
    alsoTry(book.of(id, List.of()));
    return addresses;
  }

  /** Returns the group as the book has it, or else as it was given. */
  List<Address> listed() {
    return book.of(id, given);
  }

  /** Whether no call may go there. */
  boolean excludes(Address address) {
    return isBound() && !addresses.contains(address);
  }

  /** Takes addresses from a map, which may be older than the book. */
  void alsoTry(List<Address> listed) {
    if (!isBound()) {
      listed.forEach(this::learn);
    }
  }

  /** Remembers a possible leader, and returns whether it was new. */
  boolean learn(Address replica) {
    isBound();
    if (addresses.contains(replica)) {
      return false;
    }
    if (addresses.size() == kept.size() + MOST_LEARNED) {
      addresses.remove(kept.size());
    }
    return addresses.add(replica);
  }

  /** Hears who leads. A follower that lagged may have named a host that has been replaced. */
  void ledBy(Address leader) {
    if (!isBound()) {
      return;
    }
    if (kept.contains(leader)) {
      addresses.retainAll(kept);
    } else {
      // A server answers on its newest connection, which may have been dialled by another name.
      learn(leader);
    }
  }

  /** Catches up with the book, and returns whether that is binding. */
  private boolean isBound() {
    List<Address> newest = book.binding(id);
    if (!Objects.equals(newest, entry)) {
      kept = newest == null ? given : withAliases(newest);
      addresses.clear();
      addresses.addAll(kept);
      // This comes last, so that the next call begins again if a full heap has cut this one short.
      entry = newest;
    }
    return newest != null;
  }

  private List<Address> withAliases(List<Address> listed) {
    Stream<Address> aliases =
        given.stream().filter(name -> id.equals(GroupId.LEASES) && !book.hasListed(name));
    return Stream.concat(listed.stream(), aliases).distinct().toList();
  }
}
