package dev.leasehold.internal.shard;

import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.rpc.Perishable;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;

/** What members and the bundled store's shards say to each other. */
public final class ShardMessages {
  private static final int CLAIM_KEY = 80;
  private static final int CLAIMED = 81;
  private static final int COMMIT_WRITES = 82;
  private static final int VERDICT = 83;
  private static final int READ_KEY = 84;
  private static final int KEY_READ = 85;
  private static final int FIND_RECEIPT = 86;
  private static final int RECEIPT_FOUND = 87;
  private static final int COMMIT_PATCHES = 98;
  private static final int COMMIT_FLAGGED = 100;
  private static final int CLAIMABLE_READ = 102;
  private static final int COMMIT_ATTACHED = 103;

  private static final Message.Reader DECLARED =
      ScanMessages.READER
          .or(HistoryMessages.READER)
          .or(FeedMessages.READER)
          .or(TimerMessages.READER);

  /** Reads these messages. A shard needs its role's reader, which reads more. */
  public static final Message.Reader READER =
      (tag, in) ->
          switch (tag) {
            case CLAIM_KEY -> new ClaimKey(Encodings.getKey(in), Wire.getNumber(in));
            case CLAIMED ->
                new Claimed(
                    new Store.Claim(
                        in.readBoolean() ? Encodings.getRow(in) : null,
                        Wire.getNumber(in),
                        Wire.getNumber(in)));
            case COMMIT_WRITES -> new CommitWrites(CommitForm.WHOLE.get(in));
            case COMMIT_PATCHES -> new CommitWrites(CommitForm.PATCHES.get(in));
            case COMMIT_FLAGGED -> new CommitWrites(CommitForm.FLAGGED.get(in));
            case COMMIT_ATTACHED -> new CommitWrites(CommitForm.ATTACHED.get(in));
            case VERDICT -> new Verdict(in.readBoolean());
            case READ_KEY -> new ReadKey(Encodings.getKey(in));
            case KEY_READ ->
                new KeyRead(new Store.Reading(Encodings.getRow(in), Wire.getNumber(in)));
            case CLAIMABLE_READ ->
                new KeyRead(
                    new Store.Reading(Encodings.getRow(in), Wire.getNumber(in), getHorizon(in)));
            case FIND_RECEIPT -> new FindReceipt(Encodings.getKey(in), Encodings.getRequestId(in));
            case RECEIPT_FOUND ->
                new ReceiptFound(
                    new Store.Lookup(
                        in.readBoolean() ? Encodings.getReceipt(in) : null, Wire.getNumber(in)));
            default -> DECLARED.read(tag, in);
          };

  private ShardMessages() {}

  private static long getHorizon(Buffer in) {
    long horizonMillis = Wire.getNumber(in);
    if (horizonMillis < 0) {
      throw new MalformedException("a horizon of " + horizonMillis);
    }
    return horizonMillis;
  }

  /** Asks for {@link Store#claim}. */
  public record ClaimKey(Key key, long epoch) implements Message {
    @Override
    public int tag() {
      return CLAIM_KEY;
    }

    @Override
    public void write(Buffer out) {
      Encodings.putKey(out, key);
      Wire.putNumber(out, epoch);
    }
  }

  /** Answers a {@link ClaimKey}. */
  public record Claimed(Store.Claim claim) implements Message {
    @Override
    public int tag() {
      return CLAIMED;
    }

    @Override
    public void write(Buffer out) {
      Row row = claim.row();
      out.writeBoolean(row != null);
      if (row != null) {
        Encodings.putRow(out, row);
      }
      Wire.putNumber(out, claim.epoch());
      Wire.putNumber(out, claim.horizonMillis());
    }
  }

  /** Asks the shard of a commit's first key for {@link Store#commit}. */
  public record CommitWrites(Commit commit) implements Message {
    @Override
    public int tag() {
      return CommitForm.tag(commit, COMMIT_WRITES, COMMIT_PATCHES, COMMIT_FLAGGED, COMMIT_ATTACHED);
    }

    @Override
    public void write(Buffer out) {
      CommitForm.put(out, commit);
    }
  }

  /** Answers a {@link CommitWrites}, or any other request that is accepted or not. */
  public record Verdict(boolean accepted) implements Message {
    @Override
    public int tag() {
      return VERDICT;
    }

    @Override
    public void write(Buffer out) {
      out.writeBoolean(accepted);
    }
  }

  /** Asks for {@link Store#read}. */
  public record ReadKey(Key key) implements Message, Perishable {
    @Override
    public int tag() {
      return READ_KEY;
    }

    @Override
    public void write(Buffer out) {
      Encodings.putKey(out, key);
    }
  }

  /** Answers a {@link ReadKey}. */
  public record KeyRead(Store.Reading reading) implements Message {
    @Override
    public int tag() {
      return reading.claimable() ? CLAIMABLE_READ : KEY_READ;
    }

    @Override
    public void write(Buffer out) {
      Encodings.putRow(out, reading.row());
      Wire.putNumber(out, reading.waitNanos());
      if (reading.claimable()) {
        Wire.putNumber(out, reading.horizonMillis());
      }
    }
  }

  /** Asks for {@link Store#findReceipt}. */
  public record FindReceipt(Key key, RequestId id) implements Message {
    @Override
    public int tag() {
      return FIND_RECEIPT;
    }

    @Override
    public void write(Buffer out) {
      Encodings.putKey(out, key);
      Encodings.putRequestId(out, id);
    }
  }

  /** Answers a {@link FindReceipt}. */
  public record ReceiptFound(Store.Lookup lookup) implements Message {
    @Override
    public int tag() {
      return RECEIPT_FOUND;
    }

    @Override
    public void write(Buffer out) {
      Receipt receipt = lookup.receipt();
      out.writeBoolean(receipt != null);
      if (receipt != null) {
        Encodings.putReceipt(out, receipt);
      }
      Wire.putNumber(out, lookup.horizonMillis());
    }
  }
}
