package dev.leasehold.audit.record;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A player's belongings, with enough of their history to put every write in order.
 *
 * @param version how many writes the key has had
 * @param stamp the number of the request that wrote this
 * @param parent the stamp of the value that it replaced
 * @param swords one bit for each of the world's 64 swords
 */
public record Purse(long version, long stamp, long parent, long gold, long swords) {
  /** What an absent key stands for. */
  public static Purse initial(int key) {
    return new Purse(0, 0, 0, 100, key < Long.SIZE ? 1L << key : 0);
  }

  /** Reads what {@link #toString()} wrote. */
  public static Purse parse(String text) {
    String[] fields = text.split(",", -1);
    return new Purse(
        Long.parseLong(fields[0]),
        Long.parseLong(fields[1]),
        Long.parseLong(fields[2]),
        Long.parseLong(fields[3]),
        Long.parseLong(fields[4]));
  }

  /** Reads what {@link #show} wrote. */
  public static List<Purse> parseAll(String text) {
    return Arrays.stream(text.split(";", -1)).map(Purse::parse).toList();
  }

  public static String show(List<Purse> purses) {
    return purses.stream().map(Purse::toString).collect(Collectors.joining(";"));
  }

  /** Returns the value that a request writes over this one. */
  public Purse next(long request, long newGold, long newSwords) {
    return new Purse(version + 1, request, stamp, newGold, newSwords);
  }

  @Override
  public String toString() {
    return version + "," + stamp + "," + parent + "," + gold + "," + swords;
  }
}
