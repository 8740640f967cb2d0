package dev.leasehold.audit.check;

import dev.leasehold.audit.record.Call;
import dev.leasehold.audit.record.Kind;
import dev.leasehold.audit.record.Outcome;
import dev.leasehold.audit.record.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** A record that a test writes by hand, or plants a violation in. */
final class History {
  private final List<Call> calls = new ArrayList<>();

  static Request request(long number, Kind kind, int... keys) {
    return new Request(number, kind, 0, keys, 0, Request.NO_ID);
  }

  static Request compareAndSet(long number, long expected) {
    return new Request(number, Kind.COMPARE_AND_SET, 0, new int[] {0}, expected, Request.NO_ID);
  }

  /** Adds a call by a process of its own. With {@link Outcome#SENT}, that process died in it. */
  History add(Request request, long start, long end, Outcome outcome, Object... shown) {
    int process = calls.size();
    if (request.kind().isWrite() && outcome != Outcome.SENT) {
      calls.add(new Call(request, process, start, start, 0, Outcome.SENT, ""));
    }
    String text = String.join(";", Arrays.stream(shown).map(Object::toString).toList());
    calls.add(new Call(request, process, start, end, 0, outcome, text));
    return this;
  }

  History ok(Request request, long start, long end, Object... shown) {
    return add(request, start, end, Outcome.OK, shown);
  }

  Set<Rule> broken() {
    Verdict verdict = new Verdict();
    WorldCheck check = new WorldCheck(verdict);
    calls.forEach(call -> check.add(Call.parse(call.toString())));
    check.finish();
    return verdict.broken();
  }
}
