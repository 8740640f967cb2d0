// A new enum constant takes a name that an old build still has as an alias. That build's write
// turns EPIC into RARE. With "control", the old build does not write.
import com.fasterxml.jackson.annotation.*;
import java.util.*;

public class OldAliasSwallowsNewConstant {
  enum OldGrade {
    @JsonAlias("EPIC")
    RARE
  }

  record OldPlayer(long gold, OldGrade grade) {}

  static class Old implements Deploy.Build<OldPlayer> {
    public Class<OldPlayer> type() {
      return OldPlayer.class;
    }

    public OldPlayer fresh() {
      return null;
    }

    public OldPlayer earn(OldPlayer p) {
      return new OldPlayer(p.gold + 1, p.grade);
    }

    public Object show(OldPlayer p) {
      return p.grade;
    }
  }

  enum NewGrade {
    RARE,
    EPIC
  }

  record NewPlayer(long gold, NewGrade grade) {}

  static class New implements Deploy.Build<NewPlayer> {
    public Class<NewPlayer> type() {
      return NewPlayer.class;
    }

    public NewPlayer fresh() {
      return new NewPlayer(0, NewGrade.EPIC);
    }

    public NewPlayer earn(NewPlayer p) {
      return p;
    }

    public Object show(NewPlayer p) {
      return p.grade;
    }
  }

  public static void main(String[] args) {
    Service.check(
        () -> {
          try (Deploy deploy = new Deploy()) {
            deploy.ask(Old.class, "get");
            String written = deploy.ask(New.class, "put");
            if (args.length == 0) deploy.ask(Old.class, "earn");
            return !Deploy.isRefusal(written) && !written.equals(deploy.ask(New.class, "get"));
          }
        });
  }
}
