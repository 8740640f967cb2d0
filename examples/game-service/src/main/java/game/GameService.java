package game;

import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;

/** A game's economy over HTTP. Run as many as you like; any of them answers any request. */
@SpringBootApplication
public class GameService {
  public static void main(String[] args) {
    SpringApplication.run(GameService.class, args);
  }
}
