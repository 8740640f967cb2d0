import java.util.List;

/** A newcomer asks the checkout's launcher for help, and looks for the README's commands. */
public class HelpOmitsFirstCommands {
  public static void main(String[] args) throws Exception {
    Process launcher = new ProcessBuilder("./leasehold", "--help").start();
    String help = new String(launcher.getInputStream().readAllBytes());
    List<String> missing =
        List.of("demo", "cluster", "run", "status").stream()
            .filter(command -> !help.contains("\n  " + command + " "))
            .toList();
    System.out.println("The help lacks: " + missing);
    System.exit(launcher.waitFor() != 0 ? 2 : missing.isEmpty() ? 0 : 1);
  }
}
