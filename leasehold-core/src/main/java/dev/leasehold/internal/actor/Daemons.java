package dev.leasehold.internal.actor;

/** Makes the library's threads, none of which keeps a JVM alive. */
public final class Daemons {
  private Daemons() {}

  /** Returns a thread that has not been started. */
  public static Thread of(String name, Runnable task) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    return thread;
  }
}
