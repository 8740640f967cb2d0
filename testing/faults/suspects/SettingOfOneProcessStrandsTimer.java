// SoundDeployStrandsTimer with a converter that logs its instance's name. The name counts as a
// setting, so the next instance of the same build does not run the timer.
public class SettingOfOneProcessStrandsTimer {
  public static void main(String[] args) {
    SoundDeployStrandsTimer.main(("logged " + String.join(" ", args)).split(" "));
  }
}
