// Simulations with a fixed fault script. The seed still draws the cluster and the requests, and
// every promise of the profile is checked.
#include <gmock/gmock.h>

#include "tests/sim/faults.h"
#include "tests/sim/simulation.h"
#include "tests/support/known_issue.h"

namespace listcast::sim {
namespace {

// Profile::kRelayFaults limits every gap to 1 s; Profile::kDirectoryFaults allows no loss at all.
void run_script(Profile profile, uint64_t seed_count, const std::function<void(Plan&)>& edit_plan,
                const std::function<void(Cluster&, Faults&)>& schedule_faults) {
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    const auto prepare_plan = [&](Plan& plan) {
      plan.profile = profile;
      plan.is_scripted = true;
      plan.time_scale = 1;
      plan.call_count = 1;
      plan.mean_request_interval = 1000h;
      plan.clients.assign(3, {});
      for (size_t index = 0; index < plan.clients.size(); ++index) {
        plan.clients[index].site = index % plan.scenario.sites.size();
      }
      plan.set_fault_end(10s);
      edit_plan(plan);
    };
    const SimulationResult result = run_simulation(
        {.seed = seed, .edit_plan = prepare_plan, .schedule_faults = schedule_faults});
    EXPECT_THAT(result.failures, ::testing::IsEmpty()) << "seed " << seed;
  }
}

void kill_majority(Cluster& cluster, Faults& faults, Duration duration) {
  for (size_t index = 0; index <= cluster.replicas.size() / 2; ++index) {
    faults.kill_replica(cluster.replicas[index], duration, DiskDamage::kNone);
  }
}

TEST(ScriptedTest, CallOutlastsTenMinutesWithoutDirectoryMajority) {
  const auto edit_plan = [](Plan& plan) {
    plan.clients.emplace_back();
    plan.set_fault_end(10min);
    plan.scenario.expect.push_back({"P8", lab::Metric::kJoinAckWithoutMajorityCount,
                                    lab::Comparison::kEqual, 0, lab::Window{0, 600}});
  };
  run_script(Profile::kDirectoryFaults, 1, edit_plan, [](Cluster& cluster, Faults& faults) {
    cluster.world.schedule_at(0s, [&] { kill_majority(cluster, faults, 10min); });
    // It restarts, and keeps trying to join.
    cluster.world.schedule_at(5s, [&] { faults.kill_process(cluster.clients.back(), 1s); });
  });
}

TEST(ScriptedTest, SavedChangesSurvivePowerLossOnOneThenAllReplicas) {
  const auto edit_plan = [](Plan& plan) { plan.mean_request_interval = 300ms; };
  run_script(Profile::kDirectoryFaults, 5, edit_plan, [](Cluster& cluster, Faults& faults) {
    cluster.world.schedule_at(
        2s, [&] { faults.kill_replica(cluster.replicas[0], 1s, DiskDamage::kPowerLoss); });
    cluster.world.schedule_at(8s, [&] {
      for (ReplicaProcess& replica : cluster.replicas) {
        faults.kill_replica(replica, 1s, DiskDamage::kPowerLoss);
      }
    });
  });
}

TEST(ScriptedTest, LargestPayloadReachesElevenReceiversAtMtu1280) {
  for (const bool uses_ipv6 : {false, true}) {
    const auto edit_plan = [&](Plan& plan) {
      plan.uses_ipv6 = uses_ipv6;
      plan.mtu_bytes = 1280;
      plan.clients.resize(lab::kMaxCallSize, {.sends_audio = false});
      plan.clients[1].sends_video = true;
      plan.set_fault_end(0s);
    };
    run_script(Profile::kDirectoryFaults, 2, edit_plan, [](Cluster&, Faults&) {});
  }
}

void add_hidden_members(Plan& plan) {
  plan.clients.resize(kMaxCallSize, {.sends_audio = false});
  for (size_t index = 0; index < kMaxCallSize; ++index) {
    plan.clients[index].site = index % plan.scenario.sites.size();
    plan.clients[index].is_hidden = index >= kMaxVisibleMemberCount;
  }
}

TEST(ScriptedTest, LargestPayloadReachesFifteenReceiversAtMtu1280) {
  const auto edit_plan = [](Plan& plan) {
    plan.uses_ipv6 = true;
    plan.mtu_bytes = 1280;
    add_hidden_members(plan);
    plan.clients[1].sends_video = true;
    plan.set_fault_end(0s);
  };
  run_script(Profile::kDirectoryFaults, 1, edit_plan, [](Cluster&, Faults&) {});
}

TEST(ScriptedTest, FullCallWithHiddenMembersKeepsThePromisesUnderRandomFaults) {
  const char* seed_count = std::getenv("LISTCAST_SEED_COUNT");
  for (uint64_t seed = 1; seed <= (seed_count != nullptr ? std::stoul(seed_count) : 3); ++seed) {
    const auto edit_plan = [](Plan& plan) {
      plan.call_count = 1;
      plan.clients.assign(3, {});
      add_hidden_members(plan);
    };
    EXPECT_THAT(run_simulation({.seed = seed, .edit_plan = edit_plan}).failures,
                ::testing::IsEmpty())
        << "seed " << seed;
  }
}

TEST(ScriptedTest, DeliveryResumesAfterNatRebindingAlsoForReceiveOnlyClient) {
  const auto edit_plan = [](Plan& plan) { plan.clients[0].sends_audio = false; };
  run_script(Profile::kRelayFaults, 5, edit_plan, [](Cluster& cluster, Faults&) {
    cluster.world.schedule_at(2s, [&] { cluster.clients[0].rebind_nat(); });
    cluster.world.schedule_at(6s, [&] { cluster.clients[1].rebind_nat(); });
  });
}

// Clients 0 and 2 are in the first site, and client 1 in the second.
void use_two_sites(Plan& plan, double delay_ms, size_t first_relay_count,
                   size_t second_relay_count) {
  plan.scenario.sites = {{"s0", "region", first_relay_count}, {"s1", "region", second_relay_count}};
  plan.scenario.inter_site_one_way_delay_ms = {{0.25, delay_ms}, {delay_ms, 0.25}};
  plan.scenario.replica_sites = {0, 1, 0};
  plan.clients = {{.site = 0}, {.site = 1}, {.site = 0}};
}

RelayProcess& get_relay(Cluster& cluster, std::optional<uint16_t> id) {
  return cluster.relays.at(id.value_or(0) - 1);
}

TEST(ScriptedTest, RestartedBackupHandsEntryBackToPrimaryBehindCutLink) {
  const auto edit_plan = [](Plan& plan) { use_two_sites(plan, 50, 2, 2); };
  run_script(Profile::kRelayFaults, 5, edit_plan, [](Cluster& cluster, Faults& faults) {
    const auto get_relays = [&](size_t client) { return cluster.clients[client].get_relays(); };
    cluster.world.schedule_at(0s, [&, get_relays] {
      faults.kill_process(get_relay(cluster, get_relays(0).backup), 50ms);
    });
    cluster.world.schedule_at(2s, [&, get_relays] {
      faults.partition_network({&get_relay(cluster, get_relays(0).primary)},
                               {&get_relay(cluster, get_relays(1).primary)}, false, 8s);
    });
  });
}

TEST(ScriptedTest, MembersMeetOnOneRelayWhenTheOnlyTwoSitesAreCut) {
  const auto edit_plan = [](Plan& plan) { use_two_sites(plan, 50, 2, 1); };
  run_script(Profile::kRelayFaults, 5, edit_plan, [](Cluster& cluster, Faults& faults) {
    cluster.world.schedule_at(0s, [&] {
      faults.partition_network({&cluster.relays[0], &cluster.relays[1]}, {&cluster.relays[2]},
                               false, 10s);
    });
  });
}

TEST(ScriptedTest, KnownIssueCutBetweenDistantSitesIsBypassedWithinOneSecond) {
  const auto edit_plan = [](Plan& plan) {
    use_two_sites(plan, 170, 2, 2);
    plan.scenario.sites.push_back({"s2", "region", 2});
    plan.scenario.inter_site_one_way_delay_ms = {
        {0.25, 170, 170}, {170, 0.25, 170}, {170, 170, 0.25}};
  };
  const auto schedule_cuts = [](Cluster& cluster, Faults& faults) {
    for (const auto& [time, duration] : {std::pair(2s, 480ms), std::pair(5s, 4000ms)}) {
      cluster.world.schedule_at(time, [&, cut_duration = duration] {
        faults.partition_network({&get_relay(cluster, 1), &get_relay(cluster, 2)},
                                 {&get_relay(cluster, 3), &get_relay(cluster, 4)}, false,
                                 cut_duration);
      });
    }
  };
  run_script(Profile::kSiteFaults, 3, edit_plan, schedule_cuts);
  testing::expect_known_issue(
      [&] { run_script(Profile::kRelayFaults, 3, edit_plan, schedule_cuts); });
}

TEST(ScriptedTest, FailoverPassesDistantStandbyThatDiedUnnoticed) {
  const auto edit_plan = [](Plan& plan) {
    use_two_sites(plan, 170, 1, 2);
    plan.clients = {{.home_link_class = 2}, {.home_link_class = 2}};
  };
  run_script(Profile::kRelayFaults, 5, edit_plan, [](Cluster& cluster, Faults& faults) {
    cluster.world.schedule_at(0s, [&] {
      faults.kill_process(get_relay(cluster, cluster.clients[0].get_relays().backup), 10s);
    });
    cluster.world.schedule_at(1s, [&] { faults.kill_process(cluster.relays[0], 9s); });
  });
}

TEST(ScriptedTest, FailoverFindsDistantStandbyAttachedAgainAfterItsRestart) {
  const auto edit_plan = [](Plan& plan) {
    use_two_sites(plan, 170, 1, 1);
    plan.clients.assign(2, {.home_link_class = 2, .sends_video = true});
  };
  run_script(Profile::kRelayFaults, 10, edit_plan, [](Cluster& cluster, Faults& faults) {
    cluster.world.schedule_at(0s, [&] { faults.kill_process(cluster.relays[1], 50ms); });
    cluster.world.schedule_at(2500ms, [&] { faults.kill_process(cluster.relays[0], 7s); });
  });
}

TEST(ScriptedTest, LastRelayFailsWhileTheOtherIsDown) {
  const auto edit_plan = [](Plan& plan) {
    use_two_sites(plan, 170, 1, 1);
    for (ClientPlan& client : plan.clients) client.home_link_class = 2;
  };
  run_script(Profile::kRelayFaults, 10, edit_plan, [](Cluster& cluster, Faults& faults) {
    cluster.world.schedule_at(0s, [&] { faults.drain_relay(cluster.relays[0], 5s); });
    cluster.world.schedule_at(4s, [&] { faults.kill_process(cluster.relays[1], 4s); });
  });
}

TEST(ScriptedTest, BriefOneWayLinkFailureLosesNothingInTheOtherDirection) {
  const auto edit_plan = [](Plan& plan) {
    plan.scenario.sites = {{"s0", "a", 1}, {"s1", "b", 1}, {"s2", "b", 2}};
    plan.scenario.inter_site_one_way_delay_ms = {{0.25, 20, 20}, {20, 0.25, 150}, {20, 150, 0.25}};
    plan.scenario.replica_sites = {0, 1, 2};
    plan.clients = {{.site = 0}, {.site = 1, .sends_audio = false}};
  };
  run_script(Profile::kDirectoryFaults, 20, edit_plan, [](Cluster& cluster, Faults& faults) {
    cluster.world.schedule_at(1s, [&] {
      faults.partition_network({&cluster.relays[1]}, {&cluster.relays[0]}, true,
                               cluster.world.draw_duration(130ms, 300ms));
    });
  });
}

TEST(ScriptedTest, ClientsLeaveSiteWhoseOutboundLinksFail) {
  const auto edit_plan = [](Plan& plan) {
    plan.scenario.sites = {{"s0", "a", 2}, {"s1", "b", 2}, {"s2", "b", 1}, {"s3", "c", 2}};
    plan.scenario.inter_site_one_way_delay_ms = {
        {0.25, 95, 100, 170}, {95, 0.25, 17, 150}, {100, 17, 0.25, 140}, {170, 150, 140, 0.25}};
    plan.scenario.replica_sites = {1, 2, 3};
    plan.clients = {{.site = 0, .sends_video = true}, {.site = 1}, {.site = 2}};
  };
  run_script(Profile::kRelayFaults, 20, edit_plan, [](Cluster& cluster, Faults& faults) {
    cluster.world.schedule_at(0s, [&] {
      const Processes relays = list_processes(cluster.relays);
      faults.partition_network({relays.begin(), relays.begin() + 2},
                               {relays.begin() + 2, relays.end()}, true, 6s);
    });
  });
}

TEST(ScriptedTest, JoinerWhoseNatRebindsBeforeItAttachesLearnsThatTheCallHasEnded) {
  const auto edit_plan = [](Plan& plan) {
    use_two_sites(plan, 5, 1, 1);
    plan.set_fault_end(1s);
  };
  run_script(Profile::kMixedFaults, 10, edit_plan, [](Cluster& cluster, Faults& faults) {
    cluster.world.schedule_at(0s, [&] {
      faults.partition_network({&cluster.clients[0]}, list_processes(cluster.relays), false, 500ms);
      faults.kill_process(cluster.clients[0], 1ms);
    });
    cluster.world.schedule_at(400ms, [&] {
      cluster.clients[0].rebind_nat();
      cluster.submit_admin_request(cluster.replicas[0], directory::AdminRequest::Action::kEnd, 0);
    });
  });
}

TEST(ScriptedTest, RemovedMemberNeitherSendsNorReceivesAfterTwoSeconds) {
  run_script(
      Profile::kMixedFaults, 5, [](Plan&) {},
      [](Cluster& cluster, Faults& faults) {
        World& world = cluster.world;
        // It never hears of its removal from the directory, so the other members have to enforce
        // it.
        world.schedule_at(0s, [&] {
          faults.partition_network({&cluster.clients[0]}, list_processes(cluster.replicas), false,
                                   10s);
          cluster.submit_admin_request(cluster.replicas[0], directory::AdminRequest::Action::kKick,
                                       0, 0);
        });
        world.schedule_at(9s, [&] {
          const auto& answer = cluster.admin_operations[0].roster;
          if (!answer) return world.add_failure("the kick has no answer");
          for (const auto& [incarnation, records] : world.get_history().get_media_records()) {
            for (const history::MediaRecord& record : records) {
              if (record.kind != history::RecordKind::kDelivery) continue;
              const bool is_between_members = incarnation >= kIncarnationsPerParticipant &&
                                              std::ranges::count(answer->members, record.argument,
                                                                 &history::RosterMember::member);
              ASSERT_TRUE(is_between_members || SimTime(record.time_ns - answer->time_ns) <= 2s);
            }
          }
        });
      });
}

}  // namespace
}  // namespace listcast::sim
