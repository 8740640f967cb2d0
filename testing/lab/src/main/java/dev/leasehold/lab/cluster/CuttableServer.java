package dev.leasehold.lab.cluster;

import dev.leasehold.lab.process.Cut;
import dev.leasehold.lab.process.RoundTrip;
import dev.leasehold.server.Main;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;

/** The plain server, with a thread that takes partitions from the lab on standard input. */
final class CuttableServer {
  private CuttableServer() {}

  public static void main(String[] args) {
    BufferedReader lab =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.US_ASCII));
    Thread cuts = new Thread(() -> lab.lines().map(Cut::parse).forEach(Cut::install), "cuts");
    cuts.setDaemon(true);
    cuts.start();
    RoundTrip.installIfAsked();
    Main.main(args);
  }
}
