// Most replicas get old files back and reboot. Whoever has seen a later change stops the shard.
#include "crypto/keys.h"
#include "directory/timeline.h"
#include "membership/messages.pb.h"
#include "tests/support/known_issue.h"
#include "tests/unit/directory/recovery_fixture.h"

namespace listcast::directory {
namespace {

class SnapshotTest : public RecoveryFixture {
 protected:
  void roll_back(const std::vector<size_t>& indexes, const std::vector<StoredState>& copies) {
    for (const size_t node : indexes) kill_node(node);
    for (const size_t node : indexes) restore_disk(node, copies[node]);
  }

  void check_replicas_have_stopped() {
    run_for(3s);
    for (const size_t node : list_replicas()) {
      EXPECT_EQ(get_status(node).recovered_shard_count, 0) << node;
      ASSERT_THAT(get_status(node).stopped_shards, ::testing::SizeIs(1));
      EXPECT_EQ(get_status(node).stopped_shards[0].reason, StopReason::kTooFewIntactDisks);
    }
  }

  void reboot_replicas() {
    roll_back(list_replicas(), copy_disks());
    for (const size_t node : list_replicas())
      ASSERT_TRUE(wait_until([&] { return is_available(node); }, 5s));
  }

  // Returns the token that the kick has revoked.
  std::string kick_identity(const std::string& identity, const std::string& call_name = "call") {
    const std::string token = make_token(identity, call_name);
    run_admin_request(get_node(0, call_name), {AdminRequest::Action::kKick, call_name, identity});
    run_for(1s);
    return token;
  }

  std::vector<size_t> list_other_nodes() const {
    std::vector<size_t> others;
    for (size_t node = 0; node < nodes.size(); ++node) {
      if (std::ranges::count(list_replicas(), node) == 0) others.push_back(node);
    }
    return others;
  }
};

TEST_F(SnapshotTest, RemainingReplicaThatLacksTheChangeStopsTheShardUntilTheRightDisksReturn) {
  start_cluster(3, 3, 1);
  save_join("alice");
  const std::vector<StoredState> copies = copy_disks();
  // It gets the challenges, and no value.
  should_drop = [&](const MemoryNetwork::Datagram& datagram) {
    return datagram.destination == nodes[get_node(2)].peer_port->address &&
           datagram.bytes.size() > 330;
  };
  save_join("bob");
  run_for(300ms);
  ASSERT_EQ(nodes[get_node(2)].replica->list_calls("", 1).at(0).member_count, 1);
  const std::vector<StoredState> current_disks = copy_disks();
  roll_back({get_node(0), get_node(1)}, copies);
  should_drop = nullptr;
  run_for(3s);
  for (size_t node = 0; node < nodes.size(); ++node) EXPECT_FALSE(is_available(node));
  roll_back({get_node(0), get_node(1)}, current_disks);
  EXPECT_THAT(read_identities(0), ElementsAre("alice", "bob"));
}

TEST_F(SnapshotTest, NodeOfOtherShardsStopsTheShardAlsoIfItReturnsAfterTheColdStart) {
  start_cluster(4, 3, 1);
  const MemoryNetwork::Port* witness = nodes[list_other_nodes().at(0)].peer_port;
  for (const bool is_late : {true, false}) {
    const std::vector<StoredState> copies = copy_disks();
    save_join("alice", is_late ? "call" : "other");
    run_for(300ms);
    const std::vector<StoredState> current_disks = copy_disks();
    if (is_late) isolate_host(witness);
    roll_back(list_replicas(), copies);
    run_for(3s);
    EXPECT_EQ(is_available(list_replicas()[0]), is_late);
    // The replicas meet it one at a time, and could copy from each other in between.
    std::vector<size_t> cut_nodes = list_replicas();
    should_drop = [&](const MemoryNetwork::Datagram& datagram) {
      return datagram.source == witness->address &&
             std::ranges::any_of(cut_nodes, [&](size_t node) {
               return datagram.destination == nodes[node].peer_port->address;
             });
    };
    for (heal_network(); !cut_nodes.empty(); run_for(2s)) cut_nodes.pop_back();
    should_drop = nullptr;
    check_replicas_have_stopped();
    roll_back(list_replicas(), current_disks);
    EXPECT_THAT(read_identities(list_replicas()[0], is_late ? "call" : "other"),
                ElementsAre("alice"));
    run_for(1s);
  }
}

TEST_F(SnapshotTest, MemberStopsTheShardAndKeepsItsRosterUntilARestore) {
  start_cluster(3, 3, 1);
  const TestClient& alice = join("alice");
  join("mallory");
  const std::vector<StoredState> copies = copy_disks();
  run_admin_request(0, {AdminRequest::Action::kKick, "call", "mallory"});
  run_for(1s);
  roll_back({0, 1, 2}, copies);
  run_for(membership::kMaxPollGap / 2);
  check_replicas_have_stopped();
  EXPECT_THAT(alice.list_identities(), ElementsAre("alice"));

  // The stop outlasts a power loss, and the receipt of the abandoned history causes no other.
  alice.port->is_stopped = true;
  roll_back({0, 1, 2}, copy_disks());
  check_replicas_have_stopped();
  restore_shard(0, export_shard(0));
  wait_until_all_available();
  restore_disks(copy_disks());
  alice.port->is_stopped = false;
  run_for(1min);
  for (size_t node = 0; node < nodes.size(); ++node) EXPECT_TRUE(is_available(node));
}

TEST_F(SnapshotTest, GatewayMemberStopsTheShardAlthoughItsCallHasChangedSince) {
  start_cluster(5, 5, 1);
  const std::vector<StoredState> copies = copy_disks();
  const TestGateway& witness = add_gateway();
  join("alice");
  isolate_host(&witness.port);
  restore_disks(copies);
  gateway = nullptr;
  save_join("bob");
  heal_network();
  run_for(membership::kMaxPollGap / 2);
  check_replicas_have_stopped();
}

class WitnessPeriodTest : public SnapshotTest {
 protected:
  // Returns the outcome of a join just after a rollback that has lost the kick of its identity.
  Outcome join_after_rollback(bool is_witness_in_copies, Duration outage, bool has_new_token) {
    start_cluster(3, 3, 1);
    if (is_witness_in_copies) join("alice");
    run_for(1s);
    const std::vector<StoredState> copies = copy_disks();
    if (!is_witness_in_copies) join("alice");
    const std::string token = kick_identity("mallory");
    for (size_t node = 0; node < nodes.size(); ++node) kill_node(node);
    run_for(outage);
    restore_disks(copies);
    EXPECT_EQ(run_admin_request(0, {AdminRequest::Action::kCheckToken, "call", "mallory"}).status,
              AdminResult::Status::kUnavailable);
    TestClient& mallory = start_join(has_new_token ? make_token("mallory") : token);
    return wait_for_result(mallory, mallory.join_id, true).outcome;
  }
};

TEST_F(WitnessPeriodTest, ListedMemberStopsTheShardBeforeItAdmitsAKickedToken) {
  EXPECT_EQ(join_after_rollback(true, 1min, false), Outcome::kRefused);
  check_replicas_have_stopped();
}

TEST_F(WitnessPeriodTest, LaterMemberStopsTheShardBeforeItAdmitsAnybody) {
  EXPECT_EQ(join_after_rollback(false, 4min, true), Outcome::kRefused);
  check_replicas_have_stopped();
}

// The replicas cannot ask it to reconnect, and it polls only every 15 s.
TEST_F(WitnessPeriodTest, KnownIssueLaterMemberIsLateAfterAShortOutage) {
  const Outcome outcome = join_after_rollback(false, 1min, false);
  testing::expect_known_issue([&] { EXPECT_EQ(outcome, Outcome::kRefused); });
}

TEST_F(SnapshotTest, TokenJoinsAfterTheWitnessPeriodOfAPowerLoss) {
  start_cluster(3, 3, 1);
  join("alice");
  const std::string token = make_token("bob");
  run_for(1s);
  reboot_replicas();
  TestClient& bob = start_join(token);
  run_for(kWitnessPeriod + 1s);
  EXPECT_THAT(bob.list_identities(), ElementsAre("alice", "bob"));
}

TEST_F(SnapshotTest, EarlyWitnessOfOneShardLeavesTheWitnessesOfAllOthers) {
  start_cluster(3, 3, 16);
  std::vector<TestClient*> witnesses;
  witnesses.reserve(100);
  for (int index = 0; index < 100; ++index)
    witnesses.push_back(&join("alice", format_call_name(index)));
  const std::vector<StoredState> copies = copy_disks();
  for (int index = 0; index < 100; ++index)
    run_admin_request(0, {AdminRequest::Action::kKick, format_call_name(index), "mallory"});
  run_for(1s);
  // The shards' cold starts then end at different times.
  should_drop = [&](const MemoryNetwork::Datagram&) {
    return random.draw_duration(0s, 1s) < 200ms;
  };
  roll_back({0, 1, 2}, copies);
  for (TestClient* witness : witnesses) witness->core->read_membership(network.now);
  run_for(5s);
  should_drop = nullptr;
  run_for(membership::kMaxPollGap);
  for (size_t node = 0; node < nodes.size(); ++node)
    EXPECT_EQ(get_status(node).recovered_shard_count, 0) << node;
}

// The parameters are the counts of cold starts between the copies and the change, and between the
// rollback and the witness's return.
class ColdStartsSnapshotTest : public SnapshotTest,
                               public ::testing::WithParamInterface<std::pair<int, int>> {
 protected:
  // Returns the disks from before the rollback.
  std::vector<StoredState> lose_kick(const MemoryNetwork::Port* witness) {
    const std::vector<StoredState> copies = copy_disks();
    for (int index = 0; index < GetParam().first; ++index) reboot_replicas();
    run_for(membership::kMaxPollGap);
    kick_identity("mallory");
    std::vector<StoredState> current_disks = copy_disks();
    isolate_host(witness);
    roll_back(list_replicas(), copies);
    run_for(3s);
    for (int index = 1; index < GetParam().second; ++index) reboot_replicas();
    for (const size_t node : list_replicas()) {
      kill_node(node);
      start_node(node);
      run_for(2s);
    }
    EXPECT_TRUE(is_available(list_replicas()[0]));
    heal_network();
    return current_disks;
  }

  void check_right_disks_serve(const std::vector<StoredState>& disks) {
    roll_back(list_replicas(), disks);
    run_for(membership::kMaxPollGap);
    for (const size_t node : list_replicas()) EXPECT_TRUE(is_available(node));
  }
};

TEST_P(ColdStartsSnapshotTest, MemberStopsTheShard) {
  start_cluster(3, 3, 1);
  const std::vector<StoredState> disks = lose_kick(join("alice").port);
  run_for(membership::kMaxPollGap);
  check_replicas_have_stopped();
  check_right_disks_serve(disks);
}

TEST_P(ColdStartsSnapshotTest, NodeOfOtherShardsStopsTheShard) {
  start_cluster(4, 3, 1);
  const std::vector<StoredState> disks = lose_kick(nodes[list_other_nodes().at(0)].peer_port);
  if (GetParam().first > 0 && GetParam().second > 1) {
    // Nothing tells these disks from the right ones that have returned after a rollback.
    run_for(3s);
    return testing::expect_known_issue([&] { EXPECT_FALSE(is_available(list_replicas()[0])); });
  }
  check_replicas_have_stopped();
  check_right_disks_serve(disks);
}

INSTANTIATE_TEST_SUITE_P(Counts, ColdStartsSnapshotTest,
                         ::testing::Values(std::pair(0, 1), std::pair(0, 3), std::pair(1, 1),
                                           std::pair(3, 1), std::pair(2, 2)));

TEST_F(SnapshotTest, MemberStaysAWitnessAfterItsResumptionOnAGateway) {
  start_cluster(3, 3, 1);
  TestClient& alice = join("alice");
  const std::vector<StoredState> copies = copy_disks();
  kick_identity("mallory");
  alice.port->is_stopped = true;
  restore_disks(copies);
  add_gateway();
  resume_member(alice);
  check_replicas_have_stopped();
}

TEST_F(SnapshotTest, MemberStopsTheShardBesideAReplicaThatWasCutOff) {
  start_cluster(3, 3, 1);
  join("alice");
  const std::vector<StoredState> copies = copy_disks();
  isolate_host(nodes[get_node(2)].peer_port);
  run_for(1s);
  kick_identity("mallory");
  roll_back({get_node(0), get_node(1)}, copies);
  heal_network();
  run_for(membership::kMaxPollGap / 2);
  check_replicas_have_stopped();
}

// The stored timelines are edited to those that replicas of release 0.6.0 leave.
class MixedReleaseSnapshotTest : public SnapshotTest {
 protected:
  MixedReleaseSnapshotTest() { start_cluster(3, 3, 1); }

  proto::Timeline read_timeline() const {
    proto::StoredShard shard;
    for (const auto& [key, bytes] : nodes[0].disk.entries) {
      if (key.starts_with("shard/") && shard.ParseFromString(bytes)) break;
    }
    return shard.timeline();
  }

  // Restarts the nodes without a reboot.
  void write_timeline(const proto::Timeline& timeline) {
    for (size_t node = 0; node < nodes.size(); ++node) {
      kill_node(node);
      for (auto& [key, bytes] : nodes[node].disk.entries) {
        proto::StoredShard shard;
        if (!key.starts_with("shard/") || !shard.ParseFromString(bytes)) continue;
        *shard.mutable_timeline() = timeline;
        bytes = shard.SerializeAsString();
      }
      start_node(node);
    }
    wait_until_all_available();
    run_for(kWitnessPeriod + 1s);
  }

  // Keeps the fields that a replica of release 0.6.0 copies from a donor.
  static proto::Timeline strip_timeline(const proto::Timeline& timeline) {
    proto::Timeline stripped;
    *stripped.mutable_ids() = timeline.ids();
    stripped.set_is_intact(true);
    *stripped.add_cold_starts() = *timeline.cold_starts().rbegin();
    return stripped;
  }

  // Returns the timeline after a cold start that changes only its ids. A member that is cut off
  // has a receipt of the ended timeline.
  proto::Timeline run_unrecorded_cold_start() {
    isolate_host(join("alice").port);
    proto::Timeline timeline = read_timeline();
    reboot_replicas();
    *timeline.mutable_ids() = read_timeline().ids();
    return timeline;
  }

  void check_receipts_stop_no_replica() {
    heal_network();
    run_for(membership::kMaxPollGap);
    for (size_t node = 0; node < nodes.size(); ++node) EXPECT_TRUE(is_available(node)) << node;
    EXPECT_EQ(sum_counter(&ReplicaCounters::rollback_count), 0);
  }
};

TEST_F(MixedReleaseSnapshotTest, UnrecordedColdStartStopsNoShard) {
  write_timeline(strip_timeline(read_timeline()));
  write_timeline(strip_timeline(run_unrecorded_cold_start()));
  check_receipts_stop_no_replica();
}

// Release 0.6.0 keeps the unknown fields of its own disk, and does not update them.
TEST_F(MixedReleaseSnapshotTest, UnrecordedColdStartAfterADowngradeStopsNoShard) {
  write_timeline(run_unrecorded_cold_start());
  check_receipts_stop_no_replica();
}

TEST_F(MixedReleaseSnapshotTest, ReceiptFromBeforeARestoreStopsNoShard) {
  proto::Timeline timeline = strip_timeline(read_timeline());
  write_timeline(timeline);
  const std::vector<StoredState> backups = copy_disks();
  isolate_host(join("alice").port);
  restore_disks(backups);
  timeline.set_ids(0, random());
  write_timeline(timeline);
  check_receipts_stop_no_replica();
}

TEST_F(MixedReleaseSnapshotTest, MemberOfALaterTimelineStopsAnUpgradedShard) {
  write_timeline(strip_timeline(read_timeline()));
  join("alice");
  const std::vector<StoredState> copies = copy_disks();
  reboot_replicas();
  run_for(membership::kMaxPollGap);
  kick_identity("mallory");
  roll_back(list_replicas(), copies);
  run_for(membership::kMaxPollGap);
  check_replicas_have_stopped();
}

TEST_F(MixedReleaseSnapshotTest, ReceiptHasTheTagThatRelease060Verifies) {
  membership::proto::CommitReceipt receipt;
  ASSERT_TRUE(receipt.ParseFromString(join("alice").core->get_credentials().commit_receipt));
  Bytes fields(20);
  ByteWriter writer(fields);
  writer.write<uint64_t>(receipt.timeline_id());
  writer.write<uint64_t>(receipt.version());
  writer.write_bytes(as_bytes(std::string("call")));
  const auto digest =
      crypto::derive_key(keys.ticket.front().secret, "listcast commit receipt 1", fields);
  EXPECT_EQ(receipt.tag(), ByteReader(digest).read<uint64_t>());
}

TEST_F(SnapshotTest, ReceiptWithAnEditedInheritedCounterStopsNoShard) {
  start_cluster(3, 3, 1);
  const std::vector<StoredState> copies = copy_disks();
  isolate_host(join("bob").port);
  const std::vector<StoredState> current_disks = copy_disks();
  restore_disks(copies);
  TestClient& alice = join("alice");
  membership::MemberCredentials credentials = alice.core->get_credentials();
  alice.port->is_stopped = true;
  restore_disks(current_disks);
  membership::proto::CommitReceipt receipt;
  ASSERT_TRUE(receipt.ParseFromString(credentials.commit_receipt));
  receipt.set_inherited_counter(std::numeric_limits<uint64_t>::max());
  credentials.commit_receipt = receipt.SerializeAsString();
  ASSERT_TRUE(add_client().core->resume(network.now, credentials));
  run_for(membership::kMaxPollGap);
  for (size_t node = 0; node < nodes.size(); ++node) EXPECT_TRUE(is_available(node)) << node;
}

TEST_F(SnapshotTest, PowerLossesDuringChangesStopNoShard) {
  start_cluster(4, 3, 2);
  for (int round = 0; round < 12; ++round) {
    for (int index = 0; index < 4; ++index) {
      start_join(make_token(std::to_string(index), format_call_name(round % 3)));
      run_for(random.draw_duration(0ms, 60ms));
    }
    for (size_t node = 0; node < nodes.size(); ++node) {
      cut_power(node);
      run_for(random.draw_duration(0ms, 20ms));
    }
    for (size_t node = 0; node < nodes.size(); ++node) start_node(node);
    run_for(round % 2 == 0 ? 2s : 20s);
    wait_until_all_available();
  }
  EXPECT_EQ(sum_counter(&ReplicaCounters::rollback_count), 0);
}

}  // namespace
}  // namespace listcast::directory
