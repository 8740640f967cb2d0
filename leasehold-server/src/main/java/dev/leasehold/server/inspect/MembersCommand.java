package dev.leasehold.server.inspect;

import static dev.leasehold.server.inspect.Terminal.row;

import dev.leasehold.internal.inspect.InspectMessages.Describe;
import dev.leasehold.internal.inspect.InspectMessages.Description;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.server.coordinator.RosterMessages.MemberAge;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** {@code members}. */
@CommandLine.Command(name = "members", description = "Lists the processes that hold a lease.")
public final class MembersCommand extends InspectCommand {
  record Load(
      long keys,
      long bytes,
      long maxBytes,
      long busyKeys,
      long moves,
      long evictions,
      long expiries) {}

  record MemberLine(
      long member,
      String address,
      long renewedMillisAgo,
      @Nullable Load load,
      @Nullable String version) {
    List<?> cells() {
      String renewed = renewedMillisAgo + " ms ago";
      return load == null
          ? row(member, address, renewed, null, null, null, null, null, null, version)
          : row(
              member,
              address,
              renewed,
              load.keys,
              (load.bytes >> 20) + "/" + (load.maxBytes >> 20),
              load.busyKeys,
              load.moves,
              load.evictions,
              load.expiries,
              version);
    }
  }

  record MemberList(List<MemberLine> members, List<String> problems) implements Report {
    @Override
    public void print(Terminal terminal) {
      if (members.isEmpty()) {
        terminal.line("No process holds a lease.");
        return;
      }
      terminal.table(
          "MEMBER,ADDRESS,RENEWED,KEYS,MiB/CAP,BUSY KEYS,MOVES,EVICTIONS,EXPIRIES,VERSION",
          members,
          MemberLine::cells);
    }
  }

  @Override
  Report ask(Inquiry inquiry) throws IOException {
    List<MemberAge> ages = inquiry.leases().members();
    Inquiry.Answers<Description> answers =
        inquiry.ask(
            ages.stream().map(MemberAge::member).toList(),
            new Describe(),
            Description.class,
            Duration.ZERO);
    List<MemberLine> lines = new ArrayList<>();
    for (MemberAge age : ages) {
      Member member = age.member();
      Description d = answers.byMember().get(member.id());
      // A process that restarted, or joined again, may answer at the address of its old lease.
      Load load =
          d == null || d.member() != member.id()
              ? null
              : new Load(
                  d.keys(),
                  d.bytes(),
                  d.maxBytes(),
                  d.busyKeys(),
                  d.moves(),
                  d.evictions(),
                  d.expiries());
      lines.add(
          new MemberLine(
              member.id(),
              member.address().toString(),
              age.leaseAgeMillis(),
              load,
              load == null ? null : inquiry.calls.releaseOf(member.address()).orElse(null)));
    }
    return new MemberList(lines, answers.problems());
  }
}
