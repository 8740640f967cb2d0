package dev.leasehold.internal.key;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.Schema;
import dev.leasehold.internal.codec.Setting;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.SideThread;
import dev.leasehold.internal.peer.Terms;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.schema.JsonSettings;
import dev.leasehold.internal.value.Logic;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Level;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Which fields the members of releases before 0.9.0 are known to have. Their calls carry no {@link
 * Terms}, so they may have been shown any other field's object in part, and have decided on the
 * call from that.
 *
 * <p>No release stores a field that its build lacks. So a member has each field that is set in a
 * value which it has encoded. Its procedure runs here only if it leaves all other fields as they
 * were. Otherwise the member must run it itself, which shows what it has for the next call.
 */
public final class OldCallers {
  /** To forget costs each member one call that it runs itself. */
  private static final int MOST_FACTS = 100_000;

  private record Fact(long member, String table, String path) {}

  private final Context context;

  /** Code on the side thread reads both. */
  private final Set<Fact> facts = ConcurrentHashMap.newKeySet();

  private final Map<String, JsonSettings> jsonTables = new ConcurrentHashMap<>();

  public OldCallers(Context context) {
    this.context = context;
  }

  /** Learns from a value that a member's own code has put in the place of another. */
  public void stored(Member writer, OwnedTable table, Value before, Value after) {
    if (context.isSelf(writer.address())
        || context.env.level(writer.address()).has(Level.V0_9)
        || SideThread.isLarge(after.size())
        || Arrays.equals(before.bare().bytes(), after.bare().bytes())) {
      return;
    }
    if (facts.size() > MOST_FACTS) {
      facts.clear();
    }
    try {
      settingsBeyond(
          table,
          after,
          path -> {
            facts.add(new Fact(writer.id(), table.name, path));
            return true;
          });
    } catch (CodecException unreadable) {
      // Bytes that this build cannot read show nothing.
    }
  }

  /** Returns such a member's procedure, as one that fails if it changes what that may lack. */
  public Logic keepingUnproven(Logic logic, long member, WrittenTables written) {
    return logic.checkedBy(
        cells ->
            Terms.requireKept(
                cells,
                (index, value) -> {
                  OwnedTable table = written.tables().get(index);
                  return settingsBeyond(
                      table, value, path -> facts.contains(new Fact(member, table.name, path)));
                }));
  }

  private List<Setting> settingsBeyond(OwnedTable table, Value value, Predicate<String> isKnown) {
    Codec<?> codec = table.codec();
    byte[] bytes = value.bare().bytes();
    if (bytes == null || codec == null || !codec.keepsUnknownFields()) {
      return List.of();
    } else if (codec instanceof JsonCodec<?> json) {
      return jsonTables
          .computeIfAbsent(table.name, unused -> new JsonSettings(json))
          .beyond(bytes, isKnown);
    }
    return codec instanceof Schema<?> schema
        ? schema.settingsBeyond(bytes, isKnown)
        : List.of(new Setting("", HexFormat.of().formatHex(bytes)));
  }
}
