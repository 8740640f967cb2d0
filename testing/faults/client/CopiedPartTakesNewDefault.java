// A player's setter makes a defensive copy of the options, which leave out a volume of 5. The
// entry then has no default for the volume, so it admits a build whose default is 8, and
// a confirmed 5 reads as 8. With "control", the setter makes no copy, and the new build is
// refused.
import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;

public class CopiedPartTakesNewDefault {
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public static class OldOptions {
    public int volume = 5;

    public OldOptions() {}

    OldOptions(OldOptions other) {
      volume = other.volume;
    }
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public static class NewOptions {
    public int volume = 8;

    public NewOptions() {}

    NewOptions(NewOptions other) {
      volume = other.volume;
    }
  }

  public static class OldPlayer {
    public OldOptions options = new OldOptions();

    public void setOptions(OldOptions given) {
      options = new OldOptions(given);
    }
  }

  public static class NewPlayer {
    public NewOptions options = new NewOptions();

    public void setOptions(NewOptions given) {
      options = new NewOptions(given);
    }
  }

  public record OldPlain(OldOptions options) {}

  public record NewPlain(NewOptions options) {}

  public static void main(String[] args) {
    boolean control = args.length > 0;
    Service.check(
        () -> {
          try (Leasehold old = Service.join()) {
            if (control) {
              old.table("player", Codecs.json(OldPlain.class))
                  .put("ada", new OldPlain(new OldOptions()));
            } else {
              old.table("player", Codecs.json(OldPlayer.class)).put("ada", new OldPlayer());
            }
          }
          try (Leasehold member = Service.join()) {
            NewOptions read =
                control
                    ? member.table("player", Codecs.json(NewPlain.class)).get("ada").options()
                    : member.table("player", Codecs.json(NewPlayer.class)).get("ada").options;
            System.out.println("the old build wrote 5, and the new one reads " + read.volume);
            return read.volume != 5;
          } catch (CodecException refused) {
            System.out.println(refused.getMessage());
            return false;
          }
        });
  }
}
