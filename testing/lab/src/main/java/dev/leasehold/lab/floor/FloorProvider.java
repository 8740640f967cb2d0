package dev.leasehold.lab.floor;

import dev.leasehold.lab.load.Backend;
import dev.leasehold.lab.load.World;
import dev.leasehold.lab.process.Child;
import dev.leasehold.lab.process.Processes;
import dev.leasehold.processes.Commands;
import dev.leasehold.processes.Ports;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Starts the floor's three servers, and connects its members. */
public final class FloorProvider implements Backend.Provider {
  /** Returns the leader's port, and then each member's. */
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
    return leader + memberPorts.mapToObj(port -> " " + port).collect(Collectors.joining());
  }

  private static void start(Processes processes, int... ports) throws IOException {
    String name = "floor-" + ports[0];
    List<String> arguments = new ArrayList<>(List.of(processes.data().resolve(name).toString()));
    IntStream.of(ports).mapToObj(Integer::toString).forEach(arguments::add);
    List<String> command = Commands.java(List.of("-Xmx256m"), FloorServer.class, arguments);
    Child server = processes.start("store", name, new ProcessBuilder(command));
    if (server.process().inputReader().lines().noneMatch("ready"::equals)) {
      throw server.failure();
    }
  }

  @Override
  public Backend connect(String servers, int member, World world) throws IOException {
    int[] ports = Stream.of(servers.split(" ", -1)).mapToInt(Integer::parseInt).toArray();
    return new FloorMember(world, member, Arrays.copyOfRange(ports, 1, ports.length), ports[0]);
  }

  @Override
  public boolean isEmbedded() {
    return true;
  }
}
