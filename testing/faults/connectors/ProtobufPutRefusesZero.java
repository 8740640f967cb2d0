/**
 * A Node client takes a player's last gold, and writes the message back. protobuf.js 7 sends every
 * field that has been assigned, so also the 0, as the format allows. The PUT is refused with 400,
 * so no number can be brought to 0, no flag cleared and no text emptied. It tests "A value or an
 * argument passes the same checks as in Java" (http.md). The control leaves the player 1 gold.
 */
public class ProtobufPutRefusesZero {
  public static void main(String[] args) throws Exception {
    if (args.length > 1) Messages.serve(args);
    Served.run(
        () -> {
          Rig rig = new Rig(1, 1, 170).up();
          Served http = new Served(rig, ProtobufPutRefusesZero.class, 7480, "-Xmx512m");
          String token = Served.token(rig, "shop read:player write:player");
          Served.need(Messages.put(http, token, "0a03416461101e").status() == 204, "Ada is stored");
          int status =
              Messages.put(http, token, "0a0341646110" + (args.length == 1 ? "01" : "00")).status();
          Served.verdict(status != 204, "a valid message was refused");
        });
  }
}
