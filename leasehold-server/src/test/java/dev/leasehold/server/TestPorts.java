package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.processes.Ports;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Loopback addresses for servers, each with its ten ports free. */
public final class TestPorts {
  private TestPorts() {}

  public static List<Address> servers(int count) {
    return Stream.generate(() -> new Address("127.0.0.1", Ports.reserve()))
        .limit(count)
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
