package dev.leasehold.internal.rpc;

import dev.leasehold.internal.actor.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The addresses at which a {@link ReplicaGroup} looks for its replicas: all that it was given or
 * has heard of. Where the book is {@linkplain AddressBook#bind binding}, they are only the book's,
 * and the leaders that those name.
 */
final class Replicas {
  private static final int MOST_LEARNED = 8;

  private final AddressBook book;
  private final GroupId id;
  private final List<Address> given;
  private final List<Address> addresses;

  /** The binding entry that the addresses begin with. Without one they begin with those given. */
  private @Nullable List<Address> entry;

  Replicas(AddressBook book, GroupId id, List<Address> given) {
    this.book = book;
    this.id = id;
    this.given = List.copyOf(given);
    this.addresses = new ArrayList<>(given);
    if (id.equals(GroupId.LEASES)) {
      book.noteCoordinators(given);
    }
    alsoTry(book.of(id, given));
  }

  /** Returns every address at which a replica may be. */
  List<Address> all() {
    alsoTry(book.of(id, List.of()));
    return addresses;
  }

  /** Whether whatever answers there must not be taken for a replica. */
  boolean excludes(Address address) {
    return isBound() && !addresses.contains(address);
  }

  /** Takes addresses from a map, which may be older than the book. */
  void alsoTry(List<Address> listed) {
    if (!isBound()) {
      listed.forEach(this::learn);
    }
  }

  /** Remembers a leader that a replica has named, and returns whether it was new. */
  boolean learn(Address replica) {
    int kept = isBound() && entry != null ? entry.size() : given.size();
    if (addresses.contains(replica)) {
      return false;
    }
    if (addresses.size() == kept + MOST_LEARNED) {
      addresses.remove(kept);
    }
    return addresses.add(replica);
  }

  /** Hears who leads. A follower that lagged may have named a host that has been replaced. */
  void ledBy(Address leader) {
    if (entry != null && entry.contains(leader)) {
      addresses.retainAll(entry);
    }
  }

  /** Catches up with the book, and returns whether that is binding. */
  private boolean isBound() {
    List<Address> newest = book.binding(id);
    if (!Objects.equals(newest, entry)) {
      entry = newest;
      addresses.clear();
      addresses.addAll(newest == null ? given : newest);
    }
    return newest != null;
  }
}
