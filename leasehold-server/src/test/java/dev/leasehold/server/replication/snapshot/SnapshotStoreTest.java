package dev.leasehold.server.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.leasehold.server.Damage;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.replication.log.DamagedDiskException;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
@Tag("long")
class SnapshotStoreTest {
  private static final byte[] TABLE = new byte[2 * SnapshotStore.PIECE_BYTES + 7];

  static {
    new Random(1).nextBytes(TABLE);
  }

  @TempDir Path root;
  private Disk leader;
  private Disk follower;

  /** A replica whose role has a small file, an empty one, and a table that checks itself. */
  private final class Disk implements SnapshotCheck {
    final Path folder;
    final List<Throwable> failures = new ArrayList<>();
    final List<Throwable> damage = new ArrayList<>();
    final SnapshotStore store;
    int tablesChecked;

    Disk(String name) throws IOException {
      folder = Folders.create(root.resolve(name));
      Endpoint self = new Endpoint("[::1]", 7000);
      store =
          new SnapshotStore(folder, self, () -> this, Runnable::run, failures::add, damage::add);
    }

    @Override
    public boolean checksItself(Path file) {
      return file.endsWith("table");
    }

    @Override
    public void checkFile(Path file) throws IOException {
      tablesChecked++;
      if (!Arrays.equals(Files.readAllBytes(file), TABLE)) {
        throw new DamagedDiskException("The table " + file + " is damaged");
      }
    }

    Path take(long index) throws IOException {
      Path draft = store.shelf.beginDraft();
      Files.writeString(draft.resolve("state/small"), "as of " + index);
      Files.createFile(draft.resolve("state/empty"));
      Files.write(draft.resolve("state/table"), TABLE);
      store.shelf.keepDraft(SnapshotFolder.seal(draft, meta(index), this).list);
      return folder.resolve("snapshot_" + index);
    }

    SnapshotCopy copy(Function<GetFileRequest, Message> answers) throws Exception {
      return copy(leader.store.open(), answers);
    }

    SnapshotCopy copy(SnapshotReader offered, Function<GetFileRequest, Message> answers)
        throws Exception {
      try (offered) {
        Source source =
            new Source(
                offered.generateURIForCopy(),
                (from, request) -> CompletableFuture.completedFuture(answers.apply(request)));
        SnapshotCopy copy = new SnapshotCopy(store, source);
        copy.start();
        copy.join();
        return copy;
      }
    }

    void assertStillHolds(long index) throws IOException {
      try (SnapshotReader newest = store.open()) {
        assertThat(newest.load()).isEqualTo(meta(index));
      }
      assertThat(new Shelf(folder).load().meta()).isEqualTo(meta(index));
    }
  }

  private static SnapshotMeta meta(long index) {
    return SnapshotMeta.newBuilder()
        .setLastIncludedIndex(index)
        .setLastIncludedTerm(77L << 22)
        .addPeers("a:7000")
        .addPeers("b:7000")
        .addOldPeers("c:7000")
        .build();
  }

  @BeforeEach
  void makeDisks() throws IOException {
    leader = new Disk("leader");
    follower = new Disk("follower");
    follower.take(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {FileList.FILE, Checksums.FILE, "state/small"})
  void everyFlippedBitIsRefusedAtTheStart(String name) throws IOException {
    Path file = leader.take(9).resolve(name);
    for (int bit = 0; bit < 8 * Files.size(file); bit++) {
      Damage.flip(file, bit);
      assertThatThrownBy(new Shelf(leader.folder)::load, "bit %d", bit)
          .isInstanceOf(DamagedDiskException.class)
          .hasMessageContaining(name);
      Damage.flip(file, bit);
    }
    leader.assertStillHolds(9);
  }

  @Test
  void aCopyThatFitsOnlyInThePlaceOfTheOldSnapshotIsNotBegun() throws Exception {
    leader.take(9);
    follower.store.freeBytes = folder -> TABLE.length / 2;

    follower.copy(leader.store::answer);

    assertThat(follower.failures).singleElement().isInstanceOf(NoRoomForCopyException.class);
    assertThat(follower.folder.resolve("temp/state/table")).doesNotExist();
    follower.assertStillHolds(5);
  }

  @Test
  void aCopyReplacesTheFollowersSnapshot() throws Exception {
    leader.take(9);
    SnapshotCopy copy = follower.copy(leader.store::answer);

    assertThat(copy.getReader().load()).isEqualTo(meta(9));
    assertThat(Folders.list(follower.folder))
        .containsExactly(follower.folder.resolve("snapshot_9"));
    assertThat(follower.folder.resolve("snapshot_9/state/table")).hasBinaryContent(TABLE);
    follower.assertStillHolds(9);
  }

  @ParameterizedTest
  @EnumSource
  void aLeaderSendsNoPieceOfADamagedFile(Damage damage) throws Exception {
    damage.to(leader.take(9).resolve("state/table"));
    List<Message> answers = new ArrayList<>();
    SnapshotCopy copy =
        follower.copy(
            request -> {
              Message answer = leader.store.answer(request);
              if (request.getFilename().equals("state/table") || answer instanceof ErrorResponse) {
                answers.add(answer);
              }
              return answer;
            });

    assertThat(answers)
        .isNotEmpty()
        .allSatisfy(
            answer ->
                assertThat(((ErrorResponse) answer).getErrorCode())
                    .isNotEqualTo(RaftError.EIO.getNumber()));
    assertThat(leader.damage).singleElement().asString().contains("table");
    assertFollowerUnharmedBy(copy);
  }

  @ParameterizedTest
  @ValueSource(strings = {FileList.FILE, Checksums.FILE, "state/small", "state/table"})
  void aFollowerKeepsNoCopyThatArrivedDamaged(String name) throws Exception {
    leader.take(9);
    assertFollowerUnharmedBy(
        follower.copy(
            request -> {
              GetFileResponse piece = (GetFileResponse) leader.store.answer(request);
              byte[] bytes = piece.getData().toByteArray();
              bytes[6] ^= (byte) (request.getFilename().equals(name) ? 1 : 0);
              return piece.toBuilder().setData(ByteString.copyFrom(bytes)).build();
            }));
  }

  /** A leader of an earlier release answers so. */
  @Test
  void aLeadersFailureToReadIsNotTheFollowers() throws Exception {
    leader.take(9);
    assertFollowerUnharmedBy(
        follower.copy(request -> Offers.error(RaftError.EIO.getNumber(), "Fail to read")));
  }

  /** JRaft stops a replica whose copy ends with EIO. */
  private void assertFollowerUnharmedBy(SnapshotCopy copy) throws IOException {
    assertThat(copy.getRaftError()).isEqualTo(RaftError.EINTERNAL);
    assertThat(follower.failures).isEmpty();
    follower.assertStillHolds(5);
  }

  /** The null device takes every write, and fails every sync. */
  @Test
  void aFailedSyncOfACopyStopsTheFollower() throws Exception {
    leader.take(9);
    Path file = follower.folder.resolve("temp/state/small");
    SnapshotCopy copy =
        follower.copy(
            request -> {
              if (request.getFilename().equals(FileList.FILE)) {
                try {
                  Files.createSymbolicLink(file, Path.of("/dev/null"));
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              }
              return leader.store.answer(request);
            });

    assertThat(copy.getReader()).isNull();
    assertThat(follower.failures).singleElement().asString().contains("Cannot store a copy");
    follower.assertStillHolds(5);
  }

  @Test
  void aFailedSyncOfItsOwnSnapshotLeavesTheLastOne() throws Exception {
    Path draft = follower.store.shelf.beginDraft();
    Files.createSymbolicLink(draft.resolve("state/small"), Path.of("/dev/null"));
    FileList list = SnapshotFolder.seal(draft, meta(9), follower).list;

    assertThatThrownBy(() -> follower.store.shelf.keepDraft(list)).isInstanceOf(IOException.class);
    follower.assertStillHolds(5);
  }

  @Test
  void aFailedRenameOfACopyStopsTheFollowerAndOpensNothing() throws Exception {
    leader.take(9);
    Files.createDirectories(follower.folder.resolve("snapshot_9/in the way"));

    assertThat(follower.copy(leader.store::answer).getReader()).isNull();
    assertThat(follower.failures).singleElement().asString().contains("snapshot_9");
  }

  @Test
  void aSnapshotStaysWhileItIsOffered() throws Exception {
    Path first = leader.take(9);
    try (SnapshotReader offered = leader.store.open()) {
      leader.take(12);
      assertThat(Path.of(offered.getPath()).resolve("state/small")).hasContent("as of 9");
    }
    assertThat(first).doesNotExist();
  }

  /** JRaft closes its reader when a connection is lost, or a new replica is silent for a moment. */
  @Test
  void aCopyGoesOnAfterTheLeaderHasClosedItsReader() throws Exception {
    Path first = leader.take(9);
    SnapshotReader offered = leader.store.open();
    SnapshotCopy copy = follower.copy(offered, answersAndMidwayCloses(offered));

    assertThat(copy.isOk()).as("%s", copy).isTrue();
    assertThat(follower.folder.resolve("snapshot_9/state/table")).hasBinaryContent(TABLE);
    follower.assertStillHolds(9);
    leader.take(12);
    assertThat(first).doesNotExist();
  }

  @Test
  void aCopyWithoutAReaderEndsWithItsSnapshot() throws Exception {
    Path first = leader.take(9);
    SnapshotReader offered = leader.store.open();
    Closeable replace =
        () -> {
          offered.close();
          leader.take(12);
        };

    assertFollowerUnharmedBy(follower.copy(offered, answersAndMidwayCloses(replace)));
    assertThat(first).doesNotExist();
    assertThat(leader.damage).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anInterruptedCopyGoesOnWhereItEndedIfTheSnapshotIsTheSame(boolean same) throws Exception {
    leader.take(9);
    Message calledOff = Offers.error(RaftError.ECANCELED.getNumber(), "called off");
    SnapshotCopy first =
        follower.copy(
            request -> request.getOffset() > 0 ? calledOff : leader.store.answer(request));
    assertThat(first.isOk()).isFalse();
    if (!same) {
      leader.take(12);
    }

    List<Long> offsets = new ArrayList<>();
    follower.copy(
        request -> {
          if (request.getFilename().equals("state/table")) {
            offsets.add(request.getOffset());
          }
          return leader.store.answer(request);
        });
    assertThat(offsets).startsWith(same ? SnapshotStore.PIECE_BYTES : 0L);
    follower.assertStillHolds(same ? 9 : 12);
  }

  @Test
  void aLeaderReadsNoTableThatItIsNotAskedFor() throws Exception {
    leader.take(9);
    Message calledOff = Offers.error(RaftError.ECANCELED.getNumber(), "called off");
    for (int tries = 0; tries < 3; tries++) {
      follower.copy(
          request ->
              request.getFilename().endsWith("table") ? calledOff : leader.store.answer(request));
    }
    assertThat(leader.tablesChecked).isZero();
    assertThat(follower.copy(leader.store::answer).isOk()).isTrue();
    assertThat(leader.tablesChecked).isEqualTo(1);
  }

  @Test
  void aCopyThatProvedDamagedIsNotResumed() throws Exception {
    leader.take(9);
    Message wrong =
        GetFileResponse.newBuilder()
            .setData(ByteString.copyFromUtf8("as of 8"))
            .setEof(true)
            .build();
    SnapshotCopy first =
        follower.copy(
            request ->
                request.getFilename().equals("state/small") ? wrong : leader.store.answer(request));

    assertThat(first.getErrorMsg()).contains("damaged");
    assertThat(follower.copy(leader.store::answer).isOk()).isTrue();
  }

  /** Answers as the leader does, and closes something after the table's first piece. */
  private Function<GetFileRequest, Message> answersAndMidwayCloses(Closeable closed) {
    return request -> {
      Message answer = leader.store.answer(request);
      if (request.getFilename().equals("state/table") && request.getOffset() == 0) {
        try {
          closed.close();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
      return answer;
    };
  }

  /** A server may go back to an earlier release until its whole group has been upgraded. */
  @Test
  void jraftsOwnStorageReadsWhatIsWritten() throws IOException {
    LocalSnapshotStorage old =
        new LocalSnapshotStorage(follower.folder.toString(), "", new RaftOptions());
    assertThat(old.init(null)).isTrue();
    try (SnapshotReader reader = old.open()) {
      assertThat(reader.load()).isEqualTo(meta(5));
      assertThat(((LocalFileMeta) reader.getFileMeta("state/small")).getChecksum()).isEqualTo("7");
    }
  }

  @Test
  void theStoredSampleOpens() throws IOException {
    Path folder = root.resolve("sample");
    Folders.copy(Path.of("src/test/resources/snapshot-checksums-v1"), folder);
    SnapshotFolder sample = new Shelf(folder).load();

    assertThat(sample.hasChecksums()).isTrue();
    assertThat(sample.meta()).isEqualTo(meta(5));
  }
}
