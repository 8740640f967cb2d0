package dev.leasehold.internal.runtime;

import dev.leasehold.Security;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.member.MemberSettings;
import dev.leasehold.store.Store;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a member runs in a real process. {@code LeaseholdBuilder} explains the public settings.
 *
 * @param store null for the bundled store
 */
public record Launch(
    List<Address> coordinators,
    Address listen,
    @Nullable Address advertise,
    Security security,
    Store.@Nullable Provider store,
    Duration startTimeout,
    MemberSettings settings,
    Hooks hooks) {}
