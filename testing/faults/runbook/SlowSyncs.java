import java.io.*;
import java.nio.*;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.*;

/** Makes each sync of a Depot's servers take longer. It compiles a small library with cc. */
final class SlowSyncs {
  private static final String SOURCE =
      """
      #define _GNU_SOURCE
      #include <fcntl.h>
      #include <stdlib.h>
      #include <sys/mman.h>
      #include <sys/syscall.h>
      #include <unistd.h>
      static volatile long *millis;
      static void delay(void) {
        if (!millis) millis = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SYNC"), O_RDONLY), 0);
        if (*millis) usleep(*millis * 1000);
      }
      int fsync(int file) { delay(); return syscall(SYS_fsync, file); }
      int fdatasync(int file) { delay(); return syscall(SYS_fdatasync, file); }
      """;

  private final MappedByteBuffer shared;

  SlowSyncs(Depot depot) throws IOException {
    Files.writeString(depot.dir.resolve("sync.c"), SOURCE);
    String said = Rig.sh("cd " + depot.dir + " && cc -O -w -shared -fPIC -o sync.so sync.c");
    Depot.need(said.isEmpty(), said);
    Path file = Files.write(depot.dir.resolve("sync"), new byte[8]);
    shared =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)
            .map(FileChannel.MapMode.READ_WRITE, 0, 8);
    shared.order(ByteOrder.nativeOrder());
    depot.env.putAll(Map.of("LD_PRELOAD", depot.dir + "/sync.so", "SYNC", "" + file));
  }

  void add(long millis) {
    shared.putLong(0, millis);
  }
}
