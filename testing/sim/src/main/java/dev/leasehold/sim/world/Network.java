package dev.leasehold.sim.world;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.peer.Bundle;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Carries messages as bytes, and loses, delays, repeats and reorders them. */
public final class Network {
  private final World world;
  private final Message.Reader reader;
  private final Map<Address, Node> nodes = new LinkedHashMap<>();
  private final List<Cut> cuts = new ArrayList<>();
  private final List<Rule> rules = new ArrayList<>();
  private final List<Consumer<Packet>> watchers = new ArrayList<>();
  private final Map<Machine, NarrowLink> narrowLinks = new HashMap<>();
  private final Buffer buffer = new Buffer(256);
  private Weather weather = Weather.CALM;
  private long distanceNanos;
  private long answersInSeries;

  public Network(World world, Message.Reader reader) {
    this.world = world;
    this.reader = reader;
  }

  /**
   * What happens to messages by chance. The shares are probabilities.
   *
   * @param shuffled whether messages that are not late overtake each other too
   * @param usualNanos most messages take up to this long
   * @param latestNanos late ones take up to this long
   */
  public record Weather(
      double lost,
      double repeated,
      double late,
      boolean shuffled,
      long usualNanos,
      long latestNanos) {
    public static final Weather CALM = new Weather(0, 0, 0, false, World.MILLISECOND, World.SECOND);
  }

  /** A message on its way between two machines. */
  public record Packet(Machine from, Machine to, Message message) {
    /** Returns the message without its envelope, if it has one. */
    public Message body() {
      return message instanceof Request request
          ? request.body()
          : message instanceof Reply reply ? reply.body() : message;
    }
  }

  /** Shows the watcher every message that leaves in the next {@code nanos}. */
  public void watch(Consumer<Packet> watcher, long nanos) {
    watchers.add(watcher);
    world.after(nanos, () -> watchers.remove(watcher));
  }

  public void setWeather(Weather weather) {
    this.weather = weather;
  }

  /** Loses, for a time, all that some machines send to others. The other direction still works. */
  public void cut(List<Machine> from, List<Machine> to, long nanos) {
    world.trace(
        () -> "FAULT " + from + " cannot reach " + to + ", " + nanos / World.MILLISECOND + " ms");
    Cut cut = new Cut(from, to);
    cuts.add(cut);
    world.after(nanos, () -> cuts.remove(cut));
  }

  /** Cuts both directions. */
  public void separate(List<Machine> side, List<Machine> otherSide, long nanos) {
    cut(side, otherSide, nanos);
    cut(otherSide, side, nanos);
  }

  /** Cuts both directions, and returns what heals them. */
  public Runnable separate(List<Machine> side, List<Machine> otherSide) {
    world.trace(() -> "FAULT " + side + " is cut off from " + otherSide);
    List<Cut> both = List.of(new Cut(side, otherSide), new Cut(otherSide, side));
    cuts.addAll(both);
    return () -> both.forEach(cuts::remove);
  }

  /** Delays by {@code delayNanos} every matching message that is sent in the next {@code nanos}. */
  public void delay(Predicate<Packet> matches, long delayNanos, long nanos) {
    Rule rule = new Rule(matches, delayNanos);
    rules.add(rule);
    world.after(nanos, () -> rules.remove(rule));
  }

  /** Adds to the round trip of every link. Unlike a {@link #delay}, it keeps messages in order. */
  public void addRoundTrip(long nanos) {
    distanceNanos += nanos / 2;
  }

  /** Has a machine's link pass only so many packets a second, in and out together. */
  public NarrowLink narrow(Machine machine, int packetsPerSecond) {
    NarrowLink link = new NarrowLink(world, World.SECOND / packetsPerSecond);
    narrowLinks.put(machine, link);
    return link;
  }

  /** Returns how many answers have been sent to calls that had no job of their own. */
  public long answersInSeries() {
    return answersInSeries;
  }

  public boolean reaches(Machine from, Machine to) {
    for (Cut cut : cuts) {
      if (!from.equals(to) && cut.from.contains(from) && cut.to.contains(to)) {
        return false;
      }
    }
    return true;
  }

  void attach(Node node) {
    nodes.put(node.self(), node);
  }

  void send(Node sender, Address to, Message message) {

    Node receiver = nodes.get(to);
    if (receiver == null
        || !reaches(sender.machine(), receiver.machine())
        || world.chance(weather.lost)) {
      world.trace(() -> sender.self() + " -x " + to + " " + Printer.print(message));
      mayNotice(sender, to, 0.1);
      return;
    }
    List<? extends Message> parts = partsOf(message);
    if (message instanceof PeerMessage.Responses) {
      answersInSeries += parts.size() - 1;
    }
    long[] heldNanos = new long[parts.size()];
    for (int i = 0; i < parts.size(); i++) {
      heldNanos[i] = watchAndHold(new Packet(sender.machine(), receiver.machine(), parts.get(i)));
    }
    if (Arrays.stream(heldNanos).allMatch(nanos -> nanos == heldNanos[0])) {
      carry(sender, to, message, heldNanos[0]);
      return;
    }
    // A rule delays just the messages that it names, whatever they would have travelled with.
    for (int i = 0; i < parts.size(); i++) {
      carry(sender, to, parts.get(i), heldNanos[i]);
    }
  }

  /** Returns the messages that one stands for. */
  static List<? extends Message> partsOf(Message message) {
    return message instanceof Bundle bundle
        ? bundle.messages()
        : message instanceof PeerMessage.Responses responses ? responses.all() : List.of(message);
  }

  private long watchAndHold(Packet packet) {
    watchers.forEach(watcher -> watcher.accept(packet));
    long heldNanos = 0;
    for (Rule rule : rules) {
      if (rule.matches.test(packet)) {
        heldNanos += rule.delayNanos;
      }
    }
    return heldNanos;
  }

  private void carry(Node sender, Address to, Message message, long heldNanos) {
    message.write(buffer.clear());
    byte[] bytes = buffer.toArray();
    world.digest(bytes);
    int tag = message.tag();
    long sentNanos = world.now();
    long queuedNanos = narrowLinks.isEmpty() ? 0 : queueOnLinks(sender, to);
    do {
      long delayNanos = heldNanos + drawDelay();
      if (!weather.shuffled && delayNanos < weather.usualNanos) {
        delayNanos = sender.lastArrivals.merge(to, sentNanos + delayNanos, Math::max) - sentNanos;
      }
      world.after(
          queuedNanos + distanceNanos + delayNanos,
          () -> arrive(sender, to, decode(tag, bytes), sentNanos));
    } while (world.chance(weather.repeated));
  }

  private long queueOnLinks(Node sender, Address to) {
    long nanos = 0;
    for (Node end : List.of(sender, Objects.requireNonNull(nodes.get(to)))) {
      NarrowLink link = narrowLinks.get(end.machine());
      nanos += link == null ? 0 : link.pass(sender, to);
    }
    return nanos;
  }

  private long drawDelay() {
    return world.chance(weather.late)
        ? world.between(weather.usualNanos, weather.latestNanos)
        : world.random().nextLong(weather.usualNanos / 10, weather.usualNanos);
  }

  private Message decode(int tag, byte[] bytes) {
    Buffer in = new Buffer(bytes);
    Message message = reader.read(tag, in);
    if (message == null || in.isReadable()) {
      throw world.fail("encoding", "a message with tag " + tag + " is not read as it was written");
    }
    return message;
  }

  /** The message goes to whoever has the address by now, which may be a later process. */
  private void arrive(Node sender, Address to, Message message, long sentNanos) {
    Node receiver = Objects.requireNonNull(nodes.get(to));
    long tookMillis = (world.now() - sentNanos) / World.MILLISECOND;
    world.trace(
        () ->
            sender.self()
                + (receiver.dead() ? " -x " : " -> ")
                + to
                + (tookMillis > 10 ? " (" + tookMillis + " ms late) " : " ")
                + Printer.print(message));
    if (receiver.dead()) {
      mayNotice(sender, to, 0.5);
    } else {
      receiver.deliver(
          actor -> {
            receiver.connected.add(sender.self());
            receiver.payForParts(message);
            actor.receive(sender.self(), message);
          });
    }
  }

  private void mayNotice(Node sender, Address peer, double probability) {
    if (world.chance(probability)) {
      notice(sender, peer, drawDelay());
    }
  }

  /** Ends a node's connections as a process that shuts down does, after all that it has sent. */
  public void hangUp(Node leaver) {
    for (Node node : nodes.values()) {
      if (node.connected.contains(leaver.self()) && reaches(leaver.machine(), node.machine())) {
        notice(node, leaver.self(), weather.usualNanos);
      }
    }
  }

  private void notice(Node node, Address peer, long afterNanos) {
    world.after(
        afterNanos,
        () ->
            node.deliver(
                actor -> {
                  node.connected.remove(peer);
                  actor.disconnected(peer);
                }));
  }

  private record Cut(List<Machine> from, List<Machine> to) {}

  private record Rule(Predicate<Packet> matches, long delayNanos) {}
}
