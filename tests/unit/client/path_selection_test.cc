#include "client/paths/path_selection.h"

#include <gmock/gmock.h>

namespace listcast::client {
namespace {

using enum Reachability;

constexpr RelayId kPrimary{1};
constexpr RelayId kBackup{2};
constexpr RelayId kSpare{3};
constexpr RelayId kRemote{4};

class PathSelectionTest : public ::testing::Test {
 protected:
  PathSummary& get_path(RelayId relay) { return paths_[to_integer(relay) - 1]; }
  PathPlan make_plan() const { return select_paths(paths_, policy_); }

  std::vector<PathSummary> paths_{{kPrimary, 1, kResponsive},
                                  {kBackup, 1, kResponsive},
                                  {kSpare, 1, kDetached},
                                  {kRemote, 0, kResponsive}};
  PathPolicy policy_{{kPrimary, kBackup, kRemote}};
};

TEST_F(PathSelectionTest, SilenceDuplicatesAudioAndOnlyAStallMovesVideo) {
  EXPECT_EQ(make_plan(), (PathPlan{policy_.published_relays, kPrimary}));
  get_path(kPrimary).reachability = kSuspect;
  EXPECT_EQ(make_plan(), (PathPlan{policy_.published_relays, kPrimary, kBackup}));
  get_path(kPrimary).reachability = kStalled;
  EXPECT_EQ(make_plan(), (PathPlan{policy_.published_relays, kBackup, kPrimary}));
}

TEST_F(PathSelectionTest, PrimaryThatIsStillHeardGetsDuplicatesOnlyOverLongRoundTrips) {
  get_path(kPrimary).reachability = kSuspect;
  get_path(kPrimary).has_recent_datagram = true;
  EXPECT_EQ(make_plan(), (PathPlan{policy_.published_relays, kPrimary}));
  get_path(kBackup).is_distant = true;
  EXPECT_EQ(make_plan(), (PathPlan{policy_.published_relays, kPrimary, kBackup}));
}

TEST_F(PathSelectionTest, NothingMovesOrIsDuplicatedWhileAllPathsAreSilent) {
  for (const RelayId relay : policy_.published_relays) {
    get_path(relay).reachability = kSilent;
    get_path(relay).is_distant = true;
  }
  EXPECT_EQ(make_plan(), (PathPlan{policy_.published_relays, kPrimary}));
}

TEST_F(PathSelectionTest, SilentPrimaryIsLeftWithoutAnotherAnswerOnlyForADistantStandby) {
  get_path(kPrimary).reachability = kSilent;
  EXPECT_EQ(make_plan().media_relay, kPrimary);
  get_path(kBackup).is_distant = true;
  EXPECT_EQ(make_plan().media_relay, kBackup);
}

TEST_F(PathSelectionTest, FailoverSkipsAnOverdueBackup) {
  get_path(kPrimary).reachability = kDown;
  get_path(kBackup).reachability = kSuspect;
  get_path(kRemote).reachability = kProbing;
  EXPECT_EQ(make_plan().media_relay, kRemote);
  EXPECT_THAT(list_required_relays(paths_),
              ::testing::ElementsAre(kPrimary, kBackup, kSpare, kRemote));
}

TEST_F(PathSelectionTest, BackupSharesThePrimarysMachineOnlyIfNoOtherWorks) {
  get_path(kPrimary).machine = get_path(kBackup).machine = 1;
  get_path(kSpare).machine = 2;
  EXPECT_THAT(list_required_relays(paths_), ::testing::ElementsAre(kPrimary, kSpare, kRemote));
  get_path(kSpare).reachability = kResponsive;
  EXPECT_EQ(make_plan().relays, (PublishedRelays{kPrimary, kSpare, kRemote}));
  get_path(kSpare).reachability = kDown;
  EXPECT_THAT(list_required_relays(paths_),
              ::testing::ElementsAre(kPrimary, kSpare, kBackup, kRemote));
}

TEST_F(PathSelectionTest, WorkingRelayIsLeftOnlyForOneThatHasJustAnswered) {
  policy_.published_relays = {kBackup, kPrimary, kRemote};
  get_path(kPrimary).is_held_down = true;
  EXPECT_EQ(make_plan(), (PathPlan{policy_.published_relays, kBackup}));
  get_path(kPrimary).is_held_down = false;
  EXPECT_EQ(make_plan(), (PathPlan{policy_.published_relays, kBackup, kNoRelay, kPrimary}));
  get_path(kPrimary).has_recent_answer = true;
  EXPECT_EQ(make_plan(), (PathPlan{{kPrimary, kBackup, kRemote}, kPrimary}));
}

TEST_F(PathSelectionTest, MembersOfIsolatedRelaysMeetInTheLowestSite) {
  for (PathSummary& path : paths_) path.service = Service::kIsolated;
  EXPECT_EQ(make_plan().media_relay, kRemote);
}

}  // namespace
}  // namespace listcast::client
