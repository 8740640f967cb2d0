package dev.leasehold.lab.floor;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.lab.load.Backend;
import dev.leasehold.lab.load.World;
import dev.leasehold.lab.process.Child;
import dev.leasehold.lab.process.Processes;
import dev.leasehold.processes.Commands;
import dev.leasehold.processes.Ports;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Starts the floor's three servers, and connects its members. */
public final class FloorProvider implements Backend.Provider {
  @Override
  public String startServers(Processes processes, int members) throws IOException {
    int leader = Ports.reserve();
    start(processes, leader + 1);
    start(processes, leader + 2);
    start(processes, leader, leader + 1, leader + 2);
    IntStream memberPorts =
        IntStream.generate(Ports::reserve)
            .limit(members / Ports.IN_A_ROW + 1)
            .flatMap(first -> IntStream.range(first, first + Ports.IN_A_ROW));
    return describe(List.of(local(leader)), memberPorts.mapToObj(FloorProvider::local).toList(), 1);
  }

  /** Returns what {@link #connect} needs, if each host's members take the ports after its own. */
  public static String onHosts(List<Address> leaders, List<Address> hosts, int members) {
    List<Address> all = new ArrayList<>();
    for (int member = 0; member < members; member++) {
      Address host = hosts.get(member % hosts.size());
      all.add(new Address(host.host(), host.port() + 1 + member / hosts.size()));
    }
    return describe(leaders, all, hosts.size());
  }

  private static String describe(List<Address> leaders, List<Address> members, int hosts) {
    return Stream.of(leaders, members, List.of(hosts))
        .map(list -> list.stream().map(Object::toString).collect(Collectors.joining(",")))
        .collect(Collectors.joining(" "));
  }

  private static List<Address> addresses(String list) {
    return Stream.of(list.split(",", -1)).map(Address::parse).toList();
  }

  private static Address local(int port) {
    return new Address("127.0.0.1", port);
  }

  private static void start(Processes processes, int... ports) throws IOException {
    String name = "floor-" + ports[0];
    List<String> arguments = new ArrayList<>(List.of(processes.data().resolve(name).toString()));
    IntStream.of(ports).mapToObj(port -> local(port).toString()).forEach(arguments::add);
    List<String> command = Commands.java(List.of("-Xmx256m"), FloorServer.class, arguments);
    Child server = processes.start("store", name, new ProcessBuilder(command));
    if (server.process().inputReader().lines().noneMatch("ready"::equals)) {
      throw server.failure();
    }
  }

  @Override
  public Backend connect(String servers, int member, World world) throws IOException {
    String[] parts = servers.split(" ", -1);
    List<Address> leaders = addresses(parts[0]);
    return new FloorMember(
        world,
        member,
        addresses(parts[1]),
        Integer.parseInt(parts[2]),
        leaders.get(member * leaders.size() / world.members()));
  }

  @Override
  public boolean isEmbedded() {
    return true;
  }
}
