package dev.leasehold.internal.key;

import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Who has been calling for one key, as its owner sees it. Only keys that others call for have one.
 *
 * <p>Two rules find a better owner. A running majority vote notices within a dozen calls that a
 * player has moved. Counts over a longer window notice a process that has the largest share but no
 * majority.
 */
public final class Traffic {
  /** What a move costs, in forwards. */
  private static final int MOVE_COST = 12;

  private static final int WINDOW_CALLS = 64;
  private static final int TRACKED_CALLERS = 4;
  private static final int MOST_QUICK_WRITES = 3;

  /** Of the reads that earn a key its copies, each write takes this share away. */
  private static final int WRITE_SHARE = 8;

  // The weights in the vote on an invitation, beside a call from another member, which counts 1.
  private static final int LOAN_VOTES = 8;
  private static final int LOCAL_VOTES = 4;
  private static final int VOTES_TO_MOVE = 16;
  private static final int MOST_VOTES_TO_STAY = 64;

  private static final int BUSY_COMPANY = 1000;
  private static final int FREQUENT_CALLS = 8;
  private static final int MOST_TRANSACTIONS = 3;

  private long candidate;
  private int lead;

  /**
   * The lead that the candidate needs: the more others have called of late, the less a burst means.
   */
  private int bar;

  /** Calls from others, halved each second. */
  private int recentCalls;

  private long halvedNanos;
  private long windowNanos;
  private int localCalls;
  private int remoteCalls;
  private int servedBefore;

  /** The window's most frequent callers and their counts, in pairs, by Misra and Gries's method. */
  private long @Nullable [] callers;

  private boolean shared;

  /** Others' reads, less a share of those that copies need for each write. */
  private short readCredit;

  /** How many writes running came soon after the one before, and when the last came. */
  private byte quickWrites;

  private int writtenMillis;

  /** Calls since the window was full. */
  private byte overtime;

  /** Transactions in which it has met another key of this owner, halved each second. */
  private int meetings;

  /** The most that any key had which it met there, halved likewise. */
  private int company;

  /** The same two for the meetings of keys that are on different shards. */
  private int spanningMeetings;

  private int spanningCompany;

  /** Transactions that have asked for it, as their lead or for a loan, halved each second. */
  private byte transactions;

  /** The vote on moving to keys elsewhere: for it if positive. */
  private int drawn;

  public Traffic(int recentCalls, long nowNanos) {
    this.recentCalls = recentCalls;
    halvedNanos = nowNanos;
    windowNanos = nowNanos;
  }

  /** Writes every field, for a key that is stowed. */
  void pack(Buffer out) {
    out.writeLong(candidate).writeLong(halvedNanos).writeLong(windowNanos);
    Wire.putNumber(out, lead);
    Wire.putNumber(out, bar);
    Wire.putNumber(out, recentCalls);
    Wire.putNumber(out, localCalls);
    Wire.putNumber(out, remoteCalls);
    out.writeInt(servedBefore).writeInt(writtenMillis).writeShort(readCredit);
    out.writeBoolean(shared).writeByte(quickWrites).writeByte(overtime);
    Wire.putNumber(out, meetings);
    Wire.putNumber(out, company);
    Wire.putNumber(out, spanningMeetings);
    Wire.putNumber(out, spanningCompany);
    out.writeByte(transactions).writeByte(drawn).writeBoolean(callers != null);
    for (int i = 0; callers != null && i < callers.length; i++) {
      Wire.putNumber(out, callers[i]);
    }
  }

  static Traffic unpack(Buffer in) {
    Traffic traffic = new Traffic(0, 0);
    traffic.candidate = in.readLong();
    traffic.halvedNanos = in.readLong();
    traffic.windowNanos = in.readLong();
    traffic.lead = (int) Wire.getNumber(in);
    traffic.bar = (int) Wire.getNumber(in);
    traffic.recentCalls = (int) Wire.getNumber(in);
    traffic.localCalls = (int) Wire.getNumber(in);
    traffic.remoteCalls = (int) Wire.getNumber(in);
    traffic.servedBefore = in.readInt();
    traffic.writtenMillis = in.readInt();
    traffic.readCredit = (short) in.readUnsignedShort();
    traffic.shared = in.readBoolean();
    traffic.quickWrites = in.readByte();
    traffic.overtime = in.readByte();
    traffic.meetings = (int) Wire.getNumber(in);
    traffic.company = (int) Wire.getNumber(in);
    traffic.spanningMeetings = (int) Wire.getNumber(in);
    traffic.spanningCompany = (int) Wire.getNumber(in);
    traffic.transactions = in.readByte();
    traffic.drawn = in.readByte();
    if (in.readBoolean()) {
      traffic.callers = new long[2 * TRACKED_CALLERS];
      Arrays.setAll(traffic.callers, unused -> Wire.getNumber(in));
    }
    return traffic;
  }

  public void local(int calls) {
    lead = Math.max(0, lead - calls);
    voteToStay(LOCAL_VOTES * calls);
    localCalls = (int) Math.min(Integer.MAX_VALUE / 4, (long) localCalls + calls);
  }

  private void voteToStay(int votes) {
    drawn = Math.max(-MOST_VOTES_TO_STAY, drawn - votes);
  }

  /** Counts a transaction that has written this key and another of the same owner. */
  public void ranWith(Traffic other, long nowNanos) {
    fade(nowNanos);
    other.fade(nowNanos);
    meetings++;
    other.meetings++;
    int busier = Math.max(meetings, other.meetings);
    company = Math.max(company, busier);
    other.company = Math.max(other.company, busier);
    voteToStay(1);
    other.voteToStay(1);
  }

  /** Follows {@link #ranWith}, and says whether the two keys are on different shards. */
  public void spanned(Traffic other, boolean areApart) {
    if (areApart) {
      spanningMeetings++;
      other.spanningMeetings++;
    }
    int busier = Math.max(spanningMeetings, other.spanningMeetings);
    spanningCompany = Math.max(spanningCompany, busier);
    other.spanningCompany = Math.max(other.spanningCompany, busier);
  }

  /** Whether it has lately met a key whose every commit needed another shard. */
  boolean hasSpanningCompany() {
    return spanningCompany >= BUSY_COMPANY / 2;
  }

  /**
   * Counts a transaction that ran at another key and wrote this one. Members differ in the key at
   * which they run theirs, so one of them could otherwise seem to be this key's only caller.
   */
  public void partnerFor(long member) {
    lead = member == candidate ? lead : Math.max(0, lead - 1);
  }

  /** Returns how busy the busiest key is that it has lately met here, itself included. */
  public int company(long nowNanos) {
    fade(nowNanos);
    return meetings == 0 ? 0 : company;
  }

  /**
   * Takes back the vote to stay of a transaction that had to borrow from a third member. It would
   * have been no worse off anywhere else.
   */
  public void ranApart(boolean wasLocal) {
    drawn = Math.min(VOTES_TO_MOVE - 1, drawn + (wasLocal ? LOCAL_VOTES : 1));
  }

  /** Whether that key had a transaction for every commit, as of this one's last call. */
  public boolean hasBusyCompany() {
    return company >= BUSY_COMPANY;
  }

  public void askedByTransaction() {
    transactions = (byte) Math.min(MOST_TRANSACTIONS, transactions + 1);
  }

  /** Whether a transaction has asked for it in the last second or two. */
  public boolean hasTransactions() {
    return transactions > 0;
  }

  /** Whether others call for it, or transactions use it, several times a second. */
  boolean isFrequent(long nowNanos) {
    fade(nowNanos);
    return recentCalls + meetings >= FREQUENT_CALLS;
  }

  /** Whether it meets other keys here in so many of its calls that it must not leave them. */
  public boolean isTied(long nowNanos) {
    fade(nowNanos);
    return (long) meetings * LOAN_VOTES > recentCalls;
  }

  /** Counts transactions that it has had with keys elsewhere, and returns whether it should go. */
  public boolean invited(int uses) {
    drawn = (int) Math.min(VOTES_TO_MOVE, drawn + (long) LOAN_VOTES * uses);
    return drawn == VOTES_TO_MOVE;
  }

  private void fade(long nowNanos) {
    if (nowNanos - halvedNanos >= Timing.SECOND_NANOS) {
      long seconds = (nowNanos - halvedNanos) / Timing.SECOND_NANOS;
      int halvings = (int) Math.min(seconds, Integer.SIZE - 1);
      recentCalls >>= halvings;
      meetings >>= halvings;
      transactions = (byte) (transactions >> halvings);
      company >>= halvings;
      spanningMeetings >>= halvings;
      spanningCompany >>= halvings;
      bar = MOVE_COST + ((bar - MOVE_COST) >> halvings);
      halvedNanos = nowNanos;
    }
  }

  /** Counts a call from another member, and returns whether that member should have the key. */
  public boolean remote(long member, long nowNanos) {
    fade(nowNanos);
    voteToStay(1);
    if (lead == 0) {
      candidate = member;
      bar = MOVE_COST + recentCalls;
    }
    lead += member == candidate ? 1 : -1;
    recentCalls++;
    remoteCalls++;
    shared |= remoteCalls > MOVE_COST && remoteCalls > localCalls;
    long share = count(member);
    return hasMajority(member)
        || (windowIsFull(nowNanos)
            && share >= 2L * localCalls + MOVE_COST
            && share >= remoteCalls / 10);
  }

  /** Whether a member has won the running vote. */
  public boolean hasMajority(long member) {
    return member == candidate && lead >= bar;
  }

  /**
   * Whether it has led for so long that its first calls have faded. No burst can do that, and calls
   * that were held up come in bursts from one member. A transaction votes only at its lead, so the
   * vote says nothing of a key that is mostly a partner. One that meets busier keys would only be
   * invited back.
   */
  public boolean hasLastingMajority(long member) {
    return hasMajority(member)
        && lead > 2L * recentCalls
        && meetings <= 2L * recentCalls
        && company <= meetings;
  }

  /**
   * Starts a new window if this one is over. If others made most of the key's calls in it, it
   * returns their share of all that the owner served meanwhile; else 0.
   *
   * @param served the owner's count of others' calls on any key, the latest included
   */
  public double closeWindow(long nowNanos, int served) {
    if (remoteCalls == 1) {
      servedBefore = served - 1;
    }
    // The window stays open a little longer, until its most frequent caller is likely to have
    // called.
    if (!windowIsFull(nowNanos) || ++overtime < MOVE_COST) {
      return 0;
    }
    shared = remoteCalls > localCalls;
    double share =
        remoteCalls > 2 * localCalls ? remoteCalls / (double) (served - servedBefore) : 0;
    openWindow(nowNanos);
    return share;
  }

  /** Forgets who has called, though not how much. */
  public void startAgain(long nowNanos) {
    lead = 0;
    openWindow(nowNanos);
  }

  private void openWindow(long nowNanos) {
    windowNanos = nowNanos;
    localCalls = 0;
    remoteCalls = 0;
    overtime = 0;
    callers = null;
  }

  /** Counts another member's read, and returns whether the key has earned copies. */
  public boolean read(int enough, long nowNanos) {
    readCredit = (short) Math.min(enough, readCredit + 1);
    return readCredit == enough && !isWrittenOften(nowNanos);
  }

  /** Counts a write or a loan as it arrives. Commits would not do, since a hot key's are shared. */
  public void written(int enough, long nowNanos) {
    readCredit = (short) Math.max(0, readCredit - enough / WRITE_SHARE);
    quickWrites =
        (byte) (wasJustWritten(nowNanos) ? Math.min(MOST_QUICK_WRITES, quickWrites + 1) : 0);
    writtenMillis = (int) (nowNanos / Timing.MILLISECOND_NANOS);
  }

  private boolean wasJustWritten(long nowNanos) {
    int gapMillis = (int) (nowNanos / Timing.MILLISECOND_NANOS) - writtenMillis;
    return gapMillis >= 0 && gapMillis < Tuning.COPY_WRITE_GAP_NANOS / Timing.MILLISECOND_NANOS;
  }

  /** Whether copies would cost its writers more than they save its readers. */
  public boolean isWrittenOften(long nowNanos) {
    return quickWrites == MOST_QUICK_WRITES && wasJustWritten(nowNanos);
  }

  /** How the running vote stands. */
  public record Vote(long candidate, int lead, int bar) {}

  public Vote vote() {
    return new Vote(candidate, lead, bar);
  }

  public int recentCalls() {
    return recentCalls;
  }

  /** Whether most of the key's calls come from other members. */
  public boolean shared() {
    return shared;
  }

  private boolean windowIsFull(long nowNanos) {
    return remoteCalls >= WINDOW_CALLS && nowNanos - windowNanos >= Timing.SECOND_NANOS;
  }

  /** Returns a lower bound of the member's calls in this window. A quiet key keeps no counts. */
  private long count(long member) {
    if (remoteCalls < MOVE_COST) {
      return 0;
    }
    if (callers == null) {
      callers = new long[2 * TRACKED_CALLERS];
    }
    int free = -1;
    for (int i = 0; i < callers.length; i += 2) {
      if (callers[i] == member) {
        return ++callers[i + 1];
      } else if (callers[i + 1] == 0) {
        free = i;
      }
    }
    if (free >= 0) {
      callers[free] = member;
      return ++callers[free + 1];
    }
    for (int i = 1; i < callers.length; i += 2) {
      callers[i]--;
    }
    return 0;
  }

  /** Whether it is {@link #shared}, and another member has called in the last second or two. */
  public boolean isContended(long nowNanos) {
    return shared && recentCalls > 0 && nowNanos - halvedNanos < 2 * Timing.SECOND_NANOS;
  }
}
