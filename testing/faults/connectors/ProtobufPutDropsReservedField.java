/**
 * The service has given up field 3 of its message, and reserved the number. A client with the older
 * schema puts 50 gems into it. The PUT is answered 204, and the gems are not stored. It tests "A
 * field that the class would not store is refused, and the answer names it" (http.md), which holds
 * for a retired field of JSON. The control sends them in field 4, which is not reserved, and gets
 * 400.
 */
public class ProtobufPutDropsReservedField {
  public static void main(String[] args) throws Exception {
    if (args.length > 1) Messages.serve(args);
    Served.run(
        () -> {
          Rig rig = new Rig(1, 1, 170).up();
          Served http = new Served(rig, ProtobufPutDropsReservedField.class, 7480, "-Xmx512m");
          String token = Served.token(rig, "shop read:player write:player");
          String ada = "0a03416461101e";
          String gems = args.length == 1 ? "2032" : "1832";
          Served.need(Messages.put(http, token, ada).status() == 204, "Ada is stored");
          boolean taken = Messages.put(http, token, ada + gems).status() == 204;
          Served.verdict(
              taken && !Messages.get(http, token).endsWith(gems),
              "an acknowledged field was dropped");
        });
  }
}
