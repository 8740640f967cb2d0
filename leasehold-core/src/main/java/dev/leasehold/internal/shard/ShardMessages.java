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
  private static final int CLAIM_FOR_OWNER = 645;
  private static final int READ_WITH_OWNER = 646;

  private static final Message.Reader DECLARED =
      ScanMessages.READER
          .or(HistoryMessages.READER)
          .or(FeedMessages.READER)
          .or(IndexMessages.READER)
          .or(TimerMessages.READER);

  /** Reads these messages. A shard needs its role's reader, which reads more. */
  public static final Message.Reader READER =
      (tag, in) ->
          switch (tag) {
            case CLAIM_KEY -> new ClaimKey(Encodings.getKey(in), Wire.getNumber(in));
            case CLAIM_FOR_OWNER ->
                new ClaimKey(Encodings.getKey(in), Wire.getNumber(in), getOwner(in));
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
            case READ_WITH_OWNER ->
                new KeyRead(
                    new Store.Reading(
                        Encodings.getRow(in),
                        Wire.getNumber(in),
                        getHorizon(in),
                        getOwner(in),
                        Wire.getNumber(in)));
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

  private static long getOwner(Buffer in) {
    long owner = Encodings.getOwner(in);
    if (owner == Store.Reading.UNKNOWN) {
      throw new MalformedException("an unknown owner in the form for known ones");
    }
    return owner;
  }

  /** Asks for {@link Store#claimFor}, or for {@link Store#claim} if the owner is unknown. */
  public record ClaimKey(Key key, long epoch, long owner) implements Message {
    public ClaimKey(Key key, long epoch) {
      this(key, epoch, Store.Reading.UNKNOWN);
    }

    /** Whether it only says that its epoch has ended. */
    public boolean isRelease() {
      return owner == Store.Reading.NOBODY;
    }

    @Override
    public int tag() {
      return owner == Store.Reading.UNKNOWN ? CLAIM_KEY : CLAIM_FOR_OWNER;
    }

    @Override
    public void write(Buffer out) {
      Encodings.putKey(out, key);
      Wire.putNumber(out, epoch);
      if (owner != Store.Reading.UNKNOWN) {
        Encodings.putOwner(out, owner);
      }
    }
  }

  /** Answers a {@link ClaimKey}. */
  public record Claimed(Store.Claim claim) implements Message {
    /** Answers a release, whatever has become of it. */
    public static final Claimed RELEASED = new Claimed(new Store.Claim(null, 0, 0));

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
      return hasOwner() ? READ_WITH_OWNER : reading.claimable() ? CLAIMABLE_READ : KEY_READ;
    }

    private boolean hasOwner() {
      return reading.claimable() && reading.owner() != Store.Reading.UNKNOWN;
    }

    @Override
    public void write(Buffer out) {
      Encodings.putRow(out, reading.row());
      Wire.putNumber(out, reading.waitNanos());
      if (reading.claimable()) {
        Wire.putNumber(out, reading.horizonMillis());
      }
      if (hasOwner()) {
        Encodings.putOwner(out, reading.owner());
        Wire.putNumber(out, reading.epoch());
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
