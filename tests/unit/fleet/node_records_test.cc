#include "fleet/node_records.h"

#include <gmock/gmock.h>

#include "cluster/config_error.h"
#include "tests/unit/discovery/test_cluster.h"

namespace listcast::fleet {
namespace {

Registration make_registration(uint32_t ip) {
  Registration registration{
      .name = "gateway", .site = "site-0", .host = {SocketAddress::from_ipv4(ip, 0)}};
  registration.is_gateway = true;
  return registration;
}

// A restore pairs a file that has gained a gateway with the records of the backup.
class RestoredRecordsTest : public ::testing::Test {
 protected:
  RestoredRecordsTest() { register_node(state_.file.config, registration_); }

  const cluster::VersionedConfig backup_{discovery::make_cluster(1, 1).config};
  const Registration registration_ = make_registration(0x0b000001);
  StoredState state_{backup_};
};

TEST_F(RestoredRecordsTest, GatewayDeregistersOnlyFromItsHost) {
  recover_owners(backup_, backup_.config, state_);
  StoredState other_state = state_;
  EXPECT_THROW(apply_deregistration(other_state, registration_, {1, "11.0.0.2"}),
               cluster::ConfigError);
  apply_deregistration(state_, registration_, {1, "11.0.0.1"});
  EXPECT_TRUE(state_.file.config.gateways == backup_.config.gateways);
}

TEST_F(RestoredRecordsTest, GatewayOfAnAppliedFileStaysTheOperators) {
  state_.file.merged_files.push_back(cluster::compute_version(state_.file.config));
  recover_owners(backup_, state_.file.config, state_);
  const Caller caller{1, "11.0.0.2"};
  EXPECT_THAT(
      [&] { apply_registration(state_, make_registration(0x0b000002), caller); },
      ::testing::ThrowsMessage<cluster::ConfigError>(::testing::HasSubstr("by an operator")));
}

}  // namespace
}  // namespace listcast::fleet
