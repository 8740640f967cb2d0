// An enum that is stored by its ordinal gains a constant in the middle. The new build reads the old
// one's EPIC as RARE. With "control", the new build writes the value.
import com.fasterxml.jackson.annotation.*;
import java.util.*;

public class InsertedConstantShiftsOrdinals {
  @JsonFormat(shape = JsonFormat.Shape.NUMBER)
  enum OldGrade {
    PLAIN,
    EPIC
  }

  record OldPlayer(long gold, OldGrade grade) {}

  static class Old implements Deploy.Build<OldPlayer> {
    public Class<OldPlayer> type() {
      return OldPlayer.class;
    }

    public OldPlayer fresh() {
      return new OldPlayer(0, OldGrade.EPIC);
    }

    public OldPlayer earn(OldPlayer p) {
      return new OldPlayer(p.gold + 1, p.grade);
    }

    public Object show(OldPlayer p) {
      return p.grade;
    }
  }

  @JsonFormat(shape = JsonFormat.Shape.NUMBER)
  enum NewGrade {
    PLAIN,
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
            deploy.ask(args.length == 0 ? Old.class : New.class, "put");
            return deploy.ask(New.class, "get").equals("RARE");
          }
        });
  }
}
