package dev.leasehold.postgres;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A {@code synchronous_standby_names} that is not empty, taken apart.
 *
 * @param awaited how many standbys a commit waits for
 */
record StandbyNames(int awaited, Set<String> names) {
  private static final Pattern COUNTED =
      Pattern.compile("(?is)(?:(?:first|any)\\s*)?(\\d+)\\s*\\((.*)\\)");
  private static final Pattern NAME = Pattern.compile("\"(?:[^\"]|\"\")*\"|[^,\\s]+");

  static StandbyNames of(Survey primary) {
    Matcher counted = COUNTED.matcher(primary.standbyNames());
    boolean hasCount = counted.matches();
    return new StandbyNames(
        hasCount ? Integer.parseInt(counted.group(1)) : 1,
        NAME.matcher(hasCount ? counted.group(2) : primary.standbyNames())
            .results()
            .map(MatchResult::group)
            .map(name -> name.replaceAll("^\"|\"$", "").replace("\"\"", "\""))
            .map(name -> name.toLowerCase(Locale.ROOT))
            .collect(Collectors.toSet()));
  }

  boolean hasWildcard() {
    return names.contains("*");
  }

  /** Returns the followers whose word a commit may take. */
  List<Survey.Follower> among(List<Survey.Follower> followers) {
    return followers.stream().filter(each -> hasWildcard() || has(each.name())).toList();
  }

  /** Returns from how many, connected or not, a commit takes the first that answer. */
  long candidates(List<Survey.Follower> followers) {
    List<Survey.Follower> connected = among(followers);
    // A subscriber or archiver that only the wildcard matches stands in for an absent standby.
    long standIns =
        connected.stream().filter(each -> each.isNoStandby() && !has(each.name())).count();
    return Math.max(Math.max(names.size(), connected.size()), awaited + standIns);
  }

  /** Whether the setting has this very name. */
  boolean has(String name) {
    return names.contains(name.toLowerCase(Locale.ROOT));
  }
}
