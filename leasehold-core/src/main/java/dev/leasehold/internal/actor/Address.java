package dev.leasehold.internal.actor;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where an actor listens. Port 0 marks one that does not, and is reached only by its own
 * connection.
 */
public record Address(String host, int port) {
  private static final char NAME_END = '@';

  /** Reads {@code host:port} or {@code [v6]:port}. */
  public static Address parse(String text) {
    String trimmed = text.strip();
    int colon = trimmed.lastIndexOf(':');
    String host = colon < 0 ? "" : trimmed.substring(0, colon).replaceAll("^\\[(.*)]$", "$1");
    String port = trimmed.substring(colon + 1);
    if (!host.matches("[\\w.:%-]+")
        || !port.matches("\\d{1,5}")
        || Integer.parseInt(port) > 65535) {
      throw new IllegalArgumentException(
          "'" + text + "' is not an address; write host:port, such as 127.0.0.1:7400");
    }
    return new Address(host, Integer.parseInt(port));
  }

  /** Reads addresses that commas or white space separate. */
  public static List<Address> parseList(String text) {
    return Arrays.stream(text.split("[,\\s]+"))
        .filter(s -> !s.isEmpty())
        .map(Address::parse)
        .toList();
  }

  /**
   * Returns the address of a group that has no port of its own, and is reached through this one.
   * Its name goes before the host, so it travels wherever an address does.
   */
  public Address named(String group) {
    return new Address(group + NAME_END + machine(), port);
  }

  /** Returns the name that {@link #named} gave, or an empty text. */
  public String name() {
    return host.substring(0, Math.max(0, host.indexOf(NAME_END)));
  }

  /** Returns the host without a group's name. */
  public String machine() {
    return host.substring(host.indexOf(NAME_END) + 1);
  }

  public static void put(Buffer out, Address address) {
    Wire.putString(out, address.host);
    out.writeShort(address.port);
  }

  public static Address get(Buffer in) {
    return new Address(Wire.getString(in), in.readUnsignedShort());
  }

  // Every message looks an address up, and a record's own methods are slow until compiled.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Address address && port == address.port && host.equals(address.host);
  }

  @Override
  public int hashCode() {
    return 31 * host.hashCode() + port;
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
