package dev.leasehold.internal.placement;

import dev.leasehold.MovePolicy;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.cluster.Hints;
import dev.leasehold.internal.inspect.Departure.Reason;
import dev.leasehold.internal.key.Agenda;
import dev.leasehold.internal.key.Borrowed;
import dev.leasehold.internal.key.Entry;
import dev.leasehold.internal.key.Heat;
import dev.leasehold.internal.key.Job;
import dev.leasehold.internal.key.KeyState;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.key.Traffic;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings keys that keep meeting in transactions to one owner, where they need no loans.
 *
 * <p>A member that often borrows a key for others than its owner invites it. Of that key and the
 * lead, the one with the less busy company then moves to the other, so a market gathers around its
 * busiest key. A key stays if its owner's own calls, or its company there, matter more. So a player
 * stays at home, and markets that seldom trade with each other stay apart. The host of one of the
 * {@link Markets} invites a key at its first loan.
 */
public final class Meetings {
  /** A key is invited once this many recent transactions have had it on loan. */
  private static final int USES_TO_INVITE = 2;

  /** Or once this many have wanted it. Those that never run have no loan to share a message. */
  private static final int MISSES_TO_INVITE = 8;

  /** What a market's invitation counts as. That outweighs the few calls that took the key. */
  private static final int USES_OF_A_MARKET = 3;

  private final Context context;
  private final OwnedKeys keys;
  private final Agenda agenda;
  private final Mover mover;
  private final Markets markets;
  private final Hints hints;
  private final Heat loanUses;

  public Meetings(
      Context context, OwnedKeys keys, Agenda agenda, Mover mover, Markets markets, Hints hints) {
    this.context = context;
    this.keys = keys;
    this.agenda = agenda;
    this.mover = mover;
    this.markets = markets;
    this.hints = hints;
    loanUses = new Heat(context.now());
  }

  /**
   * Hears of a transaction that has just run here, and still has its keys.
   *
   * @param partners may have the lead among them, if all of its loans are its caller's
   */
  public void ran(
      Address from,
      PeerMessage.Forward call,
      KeyState lead,
      List<KeyState> partners,
      List<Borrowed> loans) {
    Traffic traffic = ran(from, call, lead, partners);
    if (traffic == null) {
      return;
    }
    long nowNanos = context.recentNanos();
    for (int i = 0; i < loans.size(); i++) {
      Borrowed loan = loans.get(i);
      boolean isCallers = loan.lender.equals(from);
      if (traffic.hasBusyCompany()) {
        markets.met(loan.draft.key, from, isCallers, nowNanos);
      }
      if (!isCallers) {
        if (i == 0 && partners.isEmpty()) {
          traffic.ranApart(context.isSelf(from));
        }
        used(loan, lead, traffic, nowNanos);
      }
    }
  }

  /** Counts its keys that are owned here. Returns the lead's traffic, unless it is private. */
  private @Nullable Traffic ran(
      Address from, PeerMessage.Forward call, KeyState lead, List<KeyState> partners) {
    long nowNanos = context.recentNanos();
    Traffic traffic = lead.entry.traffic;
    traffic = traffic == null || isPrivate(from, traffic, nowNanos) ? null : traffic;
    for (int i = 0; i < partners.size(); i++) {
      Entry partner = partners.get(i).entry;
      if (partner == lead.entry) {
        continue;
      } else if (traffic == null) {
        partner.calledLocally();
        continue;
      }
      partner.addCredit(1);
      Traffic other = Mover.trafficOf(partner, nowNanos);
      other.written(context.settings.readsBeforeCopies(), nowNanos);
      other.partnerFor(call.fromMember());
      traffic.ranWith(other, nowNanos);
      traffic.spanned(other, partners.get(i).shard != lead.shard);
      if (traffic.hasBusyCompany()) {
        markets.met(partners.get(i).key, from, false, nowNanos);
      }
    }
    return traffic;
  }

  /**
   * Hears of a call that was turned away. A transaction has voted for its lead to stay, so it
   * counts for the meeting of its keys too. Otherwise a market that is too slow because its keys
   * are apart would never gather them.
   */
  public void missed(Job job) {
    Entry lead = job.isTransaction() && !job.borrowsAll() ? job.entry() : null;
    Traffic traffic = lead == null || !lead.loaded() ? null : lead.traffic;
    long nowNanos = context.now();
    if (traffic == null || isPrivate(job.from, traffic, nowNanos) || !context.joined()) {
      return;
    }
    for (Key key : job.gathering().neededKeys()) {
      Entry entry = keys.get(key);
      if (entry == null) {
        wanted(key, job, traffic, nowNanos);
      } else if (entry != lead && entry.loaded()) {
        traffic.ranWith(Mover.trafficOf(entry, nowNanos), nowNanos);
      }
    }
  }

  /** Whether it is this member's own call, on a key that others have little use for. */
  private boolean isPrivate(Address from, Traffic traffic, long nowNanos) {
    return context.isSelf(from) && !traffic.isContended(nowNanos);
  }

  private void wanted(Key key, Job job, Traffic traffic, long nowNanos) {
    Member owner = hints.peek(key);
    if (owner == null || owner.address().equals(job.from) || context.isSelf(owner.address())) {
      return;
    }
    loanUses.cool(nowNanos);
    int uses = loanUses.add(key, 1);
    if (uses >= MISSES_TO_INVITE && mayInvite(key, nowNanos)) {
      invite(key, owner.address(), uses, job.key(), traffic.company(nowNanos));
    }
  }

  private void invite(Key key, Address owner, int uses, Key lead, int company) {
    loanUses.add(key, -uses);
    context.send(owner, new PeerMessage.Invitation(key, context.self(), uses, company, lead));
  }

  private void used(Borrowed loan, KeyState lead, Traffic traffic, long nowNanos) {
    Key key = loan.draft.key;
    loanUses.cool(nowNanos);
    int uses = loanUses.add(key, 1);
    boolean isEarned = uses >= USES_TO_INVITE;
    if ((isEarned || markets.gathers(key, nowNanos))
        && !loan.invited
        && !context.isSelf(loan.lender)
        && mayInvite(key, nowNanos)) {
      loan.invited = true;
      invite(key, loan.lender, isEarned ? uses : 0, lead.key, traffic.company(nowNanos));
    }
  }

  private boolean mayInvite(Key key, long nowNanos) {
    return context.settings.movePolicy() != MovePolicy.NEVER_MOVE && mover.canTake(key, nowNanos);
  }

  public void receive(PeerMessage.Invitation invitation, long nowNanos) {
    Key key = invitation.key();
    Entry entry = keys.get(key);
    if (entry == null
        || !entry.loaded()
        || entry.standsIn()
        || context.settings.movePolicy() == MovePolicy.NEVER_MOVE
        || !context.hearsCoordinator(nowNanos)) {
      return;
    }
    boolean isUnearned = invitation.uses() == 0;
    if (isUnearned && markets.gathers(key, nowNanos)) {
      // Two markets that share their seldom used keys would pass them back and forth.
      return;
    }
    Traffic traffic = Mover.trafficOf(entry, nowNanos);
    entry.takeUses();
    Member host = invitation.host();
    // A member that is closing or slow has given the busiest key away, and the rest must follow.
    int company = mover.canTake(key, nowNanos) ? traffic.company(nowNanos) : 0;
    if (company <= invitation.company()) {
      if (traffic.invited(isUnearned ? USES_OF_A_MARKET : invitation.uses())) {
        agenda.open(key, keys.table(key.table()), entry).bequeath(host, Reason.TRAFFIC);
      }
    } else if (invitation.lead() != null && mayInvite(invitation.lead(), nowNanos)) {
      // The uses were those of any leads, and only the last is known to be this one's.
      context.send(
          host.address(),
          new PeerMessage.Invitation(invitation.lead(), context.self(), 1, company, null));
    }
  }
}
