package dev.leasehold.lab.measure;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * For each key: which member claimed it last, how often it has been claimed, whether the load has
 * used it, and whether a fault orphaned it. It is a file that the lab and its members all map, so
 * it is known at no cost and even of a member that was just killed.
 */
public final class Owners {
  private static final int BYTES_PER_KEY = Integer.BYTES + Short.BYTES + Byte.BYTES;
  private static final VarHandle INTS =
      MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.nativeOrder());

  private final ByteBuffer shared;
  private final int claimsAt;
  private final int membersAt;
  private final int orphansAt;

  /** Says whether any key is marked, so that a run with no faults never fetches the marks. */
  private final int anyOrphanAt;

  public Owners(Path folder, int keys) throws IOException {
    claimsAt = (keys / Integer.SIZE + 1) * Integer.BYTES;
    try (FileChannel file =
        FileChannel.open(
            folder.resolve("owners"),
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE)) {
      shared =
          file.map(FileChannel.MapMode.READ_WRITE, 0, claimsAt + (long) keys * BYTES_PER_KEY + 1);
    }
    membersAt = claimsAt + keys * Integer.BYTES;
    orphansAt = membersAt + keys * Short.BYTES;
    anyOrphanAt = orphansAt + keys;
  }

  /** Notes a use of the key, and returns whether it is the first on this host. */
  public boolean firstUse(int key) {
    return !isUsed(key)
        && ((int) INTS.getAndBitwiseOr(shared, wordOf(key), bitOf(key)) & bitOf(key)) == 0;
  }

  public boolean isUsed(int key) {
    return ((int) INTS.get(shared, wordOf(key)) & bitOf(key)) != 0;
  }

  private static int wordOf(int key) {
    return key / Integer.SIZE * Integer.BYTES;
  }

  private static int bitOf(int key) {
    return 1 << (key % Integer.SIZE);
  }

  public void claimed(int key, int member) {
    int unused = (int) INTS.getAndAdd(shared, claimsAt + key * Integer.BYTES, 1);
    shared.putShort(membersAt + key * Short.BYTES, (short) (member + 1));
  }

  public int claims(int key) {
    return (int) INTS.getVolatile(shared, claimsAt + key * Integer.BYTES);
  }

  /** Returns the member that claimed the key last, or -1 if none on this host has. */
  public int owner(int key) {
    return shared.getShort(membersAt + key * Short.BYTES) - 1;
  }

  public void setOrphaned(int key, boolean orphaned) {
    shared.put(orphansAt + key, (byte) (orphaned ? 1 : 0));
    if (orphaned) {
      shared.put(anyOrphanAt, (byte) 1);
    }
  }

  /** Takes away the marks of earlier faults. */
  public void forgetOrphans() {
    if (shared.get(anyOrphanAt) != 0) {
      shared.put(orphansAt, new byte[anyOrphanAt - orphansAt + 1]);
    }
  }

  public boolean orphaned(int key) {
    return shared.get(anyOrphanAt) != 0 && shared.get(orphansAt + key) != 0;
  }
}
