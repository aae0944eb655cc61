// Backup files, what an online backup holds, and what members and tokens see of a restore.
#include "tests/support/known_issue.h"
#include "tests/unit/directory/restore_fixture.h"

namespace listcast::directory {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;
using ::testing::ThrowsMessage;

class BackupTest : public RestoreFixture {
 protected:
  // Returns kNone if the join is saved.
  RefusalReason try_join(const std::string& token) {
    TestClient& client = start_join(token);
    return wait_for_result(client, client.join_id, true).reason;
  }

  void kick_identity(const std::string& identity, size_t node_index = 0) {
    run_admin_request(node_index, {AdminRequest::Action::kKick, "call", identity});
  }

  void refresh_token(TestClient& client, const std::string& token) {
    ASSERT_EQ(wait_for_result(client, client.core->refresh_token(network.now, token)).outcome,
              Outcome::kSaved);
  }

  auth::Grants read_first_grants() {
    return run_admin_request(0, {AdminRequest::Action::kShow, "call"}).roster.members.at(0).grants;
  }
};

std::string get_decoding_error(std::string_view bytes) {
  try {
    decode_backup(bytes);
    return "";
  } catch (const BackupError& error) {
    return error.what();
  }
}

TEST_F(BackupTest, EveryTruncationAndEveryFlippedBitIsRefusedWithItsCause) {
  start_cluster();
  join("alice");
  const std::string bytes = encode_backup(take_backup());
  EXPECT_EQ(get_decoding_error(bytes), "");
  EXPECT_EQ(get_decoding_error(""), "is empty");
  EXPECT_THAT(get_decoding_error(bytes + "\n"), StartsWith("is damaged"));
  EXPECT_THAT(get_decoding_error("SQLite format 3"), StartsWith("is no file of"));
  for (size_t size = 1; size < bytes.size(); ++size)
    ASSERT_THAT(get_decoding_error(bytes.substr(0, size)), StartsWith("is truncated")) << size;
  for (size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    std::string damaged = bytes;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
    ASSERT_NE(get_decoding_error(damaged), "") << bit;
  }
}

TEST_F(BackupTest, DiskOfAnEarlierHistoryReplacesNoValueDespiteHigherBallots) {
  start_cluster();
  join("alice");
  const Backup first = take_backup();
  for (int index = 0; index < 5; ++index) join("guest " + std::to_string(index));
  Backup disks = take_backup();
  for (auto& [index, shard] : disks.shards) {
    shard.source = BackupSource::kOneTimeline;
    for (auto& [name, accepted] : shard.content.values) accepted.first.counter += 1ULL << 40;
  }
  restore_backup(first, /*keeps_members=*/true);
  kick_identity("alice");
  Backup backup = take_backup();
  const std::string expected = encode_backup(backup);
  adopt_later_values(backup, disks, "");
  EXPECT_EQ(encode_backup(backup), expected);
}

TEST_F(BackupTest, KnownIssueRestoreKeepsTheKicksOfTwoHistories) {
  start_cluster();
  join("alice");
  const std::array tokens{make_token("bob"), make_token("eve")};
  const Backup first = take_backup();
  run_for(1s);
  kick_identity("bob");
  Backup second = take_backup();
  restore_backup(first, /*keeps_members=*/true);
  kick_identity("eve");
  Backup disks = take_backup();
  for (auto& [index, shard] : disks.shards) shard.source = BackupSource::kOneTimeline;
  adopt_later_values(second, disks, "");
  restore_backup(second, /*keeps_members=*/true);
  const auto admitted_count = std::ranges::count_if(
      tokens, [&](const std::string& token) { return try_join(token) == RefusalReason::kNone; });
  ASSERT_LE(admitted_count, 1);
  testing::expect_known_issue([&] { EXPECT_EQ(admitted_count, 0); });
}

TEST(BackupFileTest, LaterFormatVersionIsNamed) {
  std::string bytes = frame_backup("");
  bytes.resize(bytes.size() - sizeof(Key));
  bytes[kBackupSignature.size()] = 2;
  bytes.append(as_text(compute_checksum(bytes)));
  EXPECT_EQ(get_decoding_error(bytes), "has format version 2, and this release reads version 1");
}

TEST_F(BackupTest, HoldsTheChangesThatTheReplicaOfItsValuesHasMissed) {
  start_cluster();
  join("alice");
  const std::string token = make_token("eve");
  isolate_host(nodes[0].peer_port);
  run_for(2s);
  join("bob");
  join("carol", "new call");
  kick_identity("eve", 1);
  // The lists precede the catch-up.
  Backup backup = take_backup({1, 2});
  std::vector<std::vector<ShardContent>> lists;
  lists.reserve(backup.shard_count);
  for (uint32_t index = 0; index < backup.shard_count; ++index)
    lists.push_back(make_reader(index, {0, 1}).list_registers(true));
  heal_network();
  ASSERT_TRUE(wait_until([&] { return is_available(0); }, 5s));
  for (auto& [index, shard] : backup.shards) {
    MajorityReader reader = make_reader(index, {0, 1});
    reader.list_registers = [&list = lists[index]](bool) { return list; };
    shard.content = read_running_shard(reader);
  }
  restore_backup(backup, /*keeps_members=*/true);
  EXPECT_THAT(read_identities(0), ElementsAre("alice", "bob"));
  EXPECT_THAT(read_identities(0, "new call"), ElementsAre("carol"));
  EXPECT_EQ(try_join(token), RefusalReason::kInvalidToken);
}

TEST_F(BackupTest, HoldsTheRevocationsThatMoveToTheArchiveWhileItReads) {
  network.delay = 1ms;
  start_cluster(3, 3, 1);
  const std::string token = make_token("eve");
  kick_identity("eve");
  Backup backup = take_backup();
  const MajorityReader reader = make_reader(0, {0, 1});
  const auto list_registers = [&](bool includes_values) {
    std::vector<ShardContent> copies = reader.list_registers(includes_values);
    if (!includes_values) return copies;
    kick_identity("first");
    copies[1] = reader.list_registers(includes_values)[1];
    for (int index = 0; index < 40; ++index) kick_identity(std::to_string(index));
    return copies;
  };
  backup.shards[0].content = read_running_shard({list_registers, reader.read_registers});
  restore_backup(backup, /*keeps_members=*/true);
  EXPECT_EQ(try_join(token), RefusalReason::kInvalidToken);
}

TEST_F(BackupTest, IdleShardIsReadWithoutARound) {
  start_cluster(3, 3, 1);
  join("alice");
  run_for(1s);
  MajorityReader reader = make_reader(0, {0, 1});
  reader.read_registers = nullptr;
  EXPECT_EQ(read_running_shard(reader).values.at("call").second->members_size(), 1);
}

TEST_F(BackupTest, RestoreEndsTheCallsAndRefusesEveryEarlierToken) {
  start_cluster();
  TestClient& alice = join("alice");
  const Backup backup = take_backup();
  TestClient& bob = join("bob");
  TestClient& carol = join("carol", "later call");
  const std::string kicked_token = make_token("eve");
  const std::string later_call_token = make_token("eve", "later call");
  const std::string undated_token =
      auth::create_token(keys.token.front(), {"call", "eve", {}, get_wall_time() + 24h});
  kick_identity("eve");
  restore_backup(backup, /*keeps_members=*/false);
  EXPECT_THAT(read_identities(0), IsEmpty());
  EXPECT_TRUE(wait_until([&] { return alice.removal && bob.removal && carol.removal; }, 20s));
  EXPECT_EQ(alice.removal, RemovalReason::kCallEnded);
  for (const std::string& token : {kicked_token, later_call_token, undated_token})
    EXPECT_EQ(try_join(token), RefusalReason::kInvalidToken);
  EXPECT_EQ(try_join(make_token("alice")), RefusalReason::kNone);

  // A later backup has the refusal too.
  restore_backup(take_backup(), /*keeps_members=*/true);
  EXPECT_EQ(try_join(kicked_token), RefusalReason::kInvalidToken);
  EXPECT_THAT(read_identities(0), ElementsAre("alice"));
}

TEST_F(BackupTest, TokenWithoutIssueTimeIsAdmittedOnceItsExpiryShowsThatItIsNew) {
  start_cluster();
  restore_backup(take_backup(), /*keeps_members=*/false);
  run_for(2min);
  const auto make_undated_token = [&](Duration lifetime) {
    return auth::create_token(keys.token.front(), {"call", "ann", {}, get_wall_time() + lifetime});
  };
  EXPECT_EQ(try_join(make_undated_token(23h)), RefusalReason::kInvalidToken);
  EXPECT_EQ(try_join(make_undated_token(24h)), RefusalReason::kNone);
}

TEST_F(BackupTest, ReplicaThatRecoversAdmitsNoTokenFromBeforeTheRestore) {
  start_cluster();
  const std::string token = make_token("eve");
  restore_backup(take_backup(), /*keeps_members=*/false);
  const size_t index = get_node(0);
  erase_disk(index);
  start_node(index);
  for (int attempt = 0; attempt < 40; ++attempt) {
    start_join(token);
    run_for(10ms);
  }
  run_for(5s);
  for (const TestClient& client : clients)
    EXPECT_EQ(client.results.back().outcome, Outcome::kRefused);
}

TEST_F(BackupTest, KeptMembersStayAndTheBackupsKicksHold) {
  start_cluster();
  TestClient& alice = join("alice");
  const std::string kicked_token = make_token("eve");
  const std::string unused_token = make_token("carol");
  kick_identity("eve");
  const Backup backup = take_backup();
  TestClient& bob = join("bob");
  restore_backup(backup, /*keeps_members=*/true);
  EXPECT_EQ(try_join(kicked_token), RefusalReason::kInvalidToken);
  EXPECT_EQ(try_join(unused_token), RefusalReason::kNone);
  EXPECT_GT(clients.back().core->get_member_id(), bob.core->get_member_id());
  run_for(3min);
  EXPECT_THAT(alice.list_identities(), ElementsAre("alice", "carol"));
  EXPECT_TRUE(bob.removal);
}

TEST_F(BackupTest, KeptMemberRepeatsTheRefreshThatTheBackupLacks) {
  start_cluster();
  TestClient& alice = start_join(make_token("alice", "call", 1h, {.can_subscribe = false}));
  wait_for_result(alice, alice.join_id);
  const Backup backup = take_backup();
  const auth::Grants grants{.can_publish = false, .can_share_address = false};
  refresh_token(alice, make_token("alice", "call", 1min, grants));
  restore_backup(backup, /*keeps_members=*/true);
  run_for(20s);
  EXPECT_EQ(read_first_grants(), grants);

  // An expired token withdraws grants, and gives none.
  run_for(1min);
  restore_backup(backup, /*keeps_members=*/true);
  run_for(20s);
  EXPECT_EQ(read_first_grants(), (auth::Grants{false, false, false}));
  refresh_token(alice, make_token("alice"));
  run_for(20s);
  EXPECT_EQ(read_first_grants(), auth::Grants{});
}

TEST_F(BackupTest, ResumedSessionRepeatsOnlyARefreshThatIsLost) {
  start_cluster();
  TestClient& alice = join("alice");
  const Backup backup = take_backup();
  TestClient& outdated = resume_member(alice);
  const auth::Grants grants{.can_publish = false};
  refresh_token(alice, make_token("alice", "call", 1h, grants));
  run_for(20s);
  EXPECT_EQ(read_first_grants(), grants);

  resume_member(alice);
  alice.port->is_stopped = outdated.port->is_stopped = true;
  restore_backup(backup, /*keeps_members=*/true);
  run_for(20s);
  EXPECT_EQ(read_first_grants(), grants);
}

TEST_F(BackupTest, MembersAreKeptOnlyFromOneTimeline) {
  start_cluster(3, 3, 1);
  join("alice");
  run_for(1s);
  std::vector<ShardSnapshot> snapshots = {nodes[0].replica->export_shard(0), {}, {}};
  const auto prepare = [&](bool keeps_members) {
    const Backup backup{.shard_count = 1, .shards = {{0, merge_surviving_disks(snapshots)}}};
    return prepare_installation(
               backup, 0, {.keeps_members = keeps_members, .clock = {get_wall_time()}}, random)
        .content;
  };
  EXPECT_EQ(prepare(true).values.at("call").second->members_size(), 1);
  EXPECT_EQ(prepare(true).min_issue_time_ms, 0);

  snapshots[0].is_intact = false;
  EXPECT_EQ(prepare(true).values.at("call").second->members_size(), 0);
  EXPECT_NE(prepare(true).min_issue_time_ms, 0);

  snapshots[1] = {.is_intact = true, .timeline_ids = {7}};
  EXPECT_THAT([&] { prepare(true); }, ThrowsMessage<BackupError>(HasSubstr("several histories")));
  EXPECT_EQ(prepare(false).values.at("call").second->members_size(), 0);
}

TEST_F(BackupTest, DisksOfInterruptedRestoresAreOneTimeline) {
  start_cluster(3, 3, 1);
  join("alice");
  run_for(1s);
  std::vector<ShardSnapshot> snapshots = {nodes[0].replica->export_shard(0), {}, {}};
  // Each attempt reaches one disk.
  for (const size_t index : {1, 2, 0, 1}) {
    const Backup backup{.shard_count = 1, .shards = {{0, merge_surviving_disks(snapshots)}}};
    const ShardInstallation installation =
        prepare_installation(backup, 0,
                             {.keeps_members = true,
                              .clock = {get_wall_time()},
                              .ancestor = find_common_ancestor(snapshots)},
                             random);
    ASSERT_EQ(installation.content.values.at("call").second->members_size(), 1);
    snapshots[index] = {true, {installation.timeline_id}, installation.content};
    EXPECT_FALSE(has_common_timeline(snapshots));
  }
}

TEST_F(BackupTest, KnownIssueRestoreWithMembersKeepsALaterKick) {
  start_cluster();
  join("alice");
  const std::string kicked_token = make_token("eve");
  const Backup backup = take_backup();
  kick_identity("eve");
  ASSERT_EQ(try_join(kicked_token), RefusalReason::kInvalidToken);
  restore_backup(backup, /*keeps_members=*/true);
  const RefusalReason reason = try_join(kicked_token);
  testing::expect_known_issue([&] { EXPECT_EQ(reason, RefusalReason::kInvalidToken); });
}

}  // namespace
}  // namespace listcast::directory
