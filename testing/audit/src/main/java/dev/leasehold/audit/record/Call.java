package dev.leasehold.audit.record;

/**
 * One try at a request: a line of the record. Times are those of the machine's monotonic clock,
 * which all its processes share.
 *
 * @param frozenMicros for how much of the call its whole process stood still
 * @param shown the purses or the slot's stamp that came back, or an exception's text
 */
public record Call(
    Request request,
    int process,
    long startMicros,
    long endMicros,
    long frozenMicros,
    Outcome outcome,
    String shown) {

  /** Reads what {@link #toString()} wrote. */
  public static Call parse(String line) {
    int at = Request.FIELDS;
    String[] fields = line.split(" ", at + 6);
    long start = Long.parseLong(fields[at + 1]);
    return new Call(
        Request.parse(fields),
        Integer.parseInt(fields[at]),
        start,
        start + Long.parseLong(fields[at + 2]),
        Long.parseLong(fields[at + 3]),
        Outcome.valueOf(fields[at + 4]),
        fields[at + 5]);
  }

  public static long nowMicros() {
    return System.nanoTime() / 1000;
  }

  public long tookMicros() {
    return endMicros - startMicros;
  }

  @Override
  public String toString() {
    String times = startMicros + " " + tookMicros() + " " + frozenMicros;
    return request + " " + process + " " + times + " " + outcome + " " + shown;
  }
}
