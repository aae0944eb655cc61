// One call on the real relay, directory and client cores, over an in-memory network.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "auth/token.h"
#include "cluster/generate.h"
#include "directory/replica.h"
#include "relay/relay_core.h"
#include "tests/unit/client/participant.h"

namespace listcast::client {

// Measures the packets of one flow that were sent in a window.
struct FlowSummary {
  double delivery_ratio = 0;
  Duration longest_gap{};
  Duration delay_p99{};
};

// A change to rate control needs more seeds than CI has time for.
inline int get_seed_count() {
  const char* text = std::getenv("LISTCAST_SEED_COUNT");
  return text != nullptr ? std::stoi(text) : 2;
}
// Three sites of two relays, and one directory replica in the last site. The parameter is the seed.
class CallFixture : public ::testing::TestWithParam<int>, private directory::Storage {
 protected:
  static constexpr uint8_t kAudio = 0;
  static constexpr uint8_t kVideo = 1;
  static constexpr Duration kHomeDelay = 8ms;

  struct Relay {
    RelayId id{};
    testing::MemoryNetwork::Port* client_port = nullptr;
    testing::MemoryNetwork::Port* peer_port = nullptr;
    std::unique_ptr<relay::RelayCore> core;
    std::shared_ptr<relay::CoreGroup> group;
    bool is_isolated = false;
    // Relays reach each other only within one partition.
    int partition = 0;
    // How long datagrams from clients wait in the relay's socket.
    Duration backlog{};
  };

  // The relays from index `first_ipv6_relay` on have IPv6 addresses. Participants have both kinds.
  explicit CallFixture(size_t site_count = 3, uint32_t first_site_relay_count = 2,
                       size_t first_ipv6_relay = SIZE_MAX);
  // The members of a shared port send when they are destroyed.
  ~CallFixture() override { network_.filter = nullptr; }

  // An empty `call_name` stands for the fixture's own call, here and below.
  std::string create_token(const std::string& identity, auth::Grants grants = {},
                           const std::string& call_name = "") const;
  // Adds a participant that has not joined. Without `has_site_hint` it has to measure.
  Participant& add_participant(size_t site, auth::Grants grants = {}, bool has_site_hint = true,
                               const std::string& call_name = "");
  // The same for members that share a port, as those of a gateway do. See Participant.
  Participant& add_port_owner(size_t site);
  Participant& add_port_user(Participant& owner);
  // Adds participants, spread over the first `site_count` sites, that have not joined.
  void add_participants(size_t count, size_t site_count);
  // Joins all participants, and waits until they are attached.
  void join_all();
  // Joins all participants, starts their media, and waits for the warm-up to end.
  void start_call(const std::vector<double>& video_rates = {1.5e6});
  void run_for(Duration duration) { network_.run_for(duration); }
  // Runs for `duration`, and then until its packets have arrived. Later summaries cover `duration`.
  void measure_for(Duration duration);

  Relay& get_relay(std::optional<uint16_t> id);
  void kill_relay(Relay& relay);
  void start_relay(Relay& relay);
  void kill_site(size_t site);
  void kill_all_relays();
  void rebind_nat(Participant& participant);
  void remove_member(const Participant& participant, directory::AdminRequest::Action action =
                                                         directory::AdminRequest::Action::kKick);

  FlowSummary summarize_flow(Participant& sender, Participant& receiver, uint8_t track_id) const;
  // Returns the worst of each figure over the flows of a track between all participants.
  FlowSummary summarize_worst(uint8_t track_id);
  // Counts the flows of a track that are at least 99% complete. A null end stands for everyone.
  size_t count_complete_flows(const Participant* sender, const Participant* receiver,
                              uint8_t track_id);

  TimePoint& now() { return network_.now; }
  WallTime get_wall_time() const;

  testing::MemoryNetwork network_;
  const TimePoint start_time_ = network_.now;
  SeededRandom random_{static_cast<uint64_t>(GetParam())};
  // One-way delay between any two sites.
  Duration site_delay_ = 40ms;
  AudioDuplication audio_duplication_ = AudioDuplication::kOnSuspicion;
  double max_direct_bits_per_second_ = kDefaultMaxDirectBitRate;
  bool exchanges_peer_data_ = false;
  bool confirms_data_ = false;
  // They would hide a failure of the peers to pass a change on.
  bool delivers_member_notices_ = false;
  cluster::GeneratedCluster cluster_;
  std::shared_ptr<const topology::Topology> topology_;
  std::deque<Relay> relays_;
  std::unique_ptr<directory::Replica> replica_;
  testing::MemoryNetwork::Port* directory_port_ = nullptr;
  std::deque<Participant> participants_;
  TimePoint window_start_;
  TimePoint window_end_;

 private:
  void write_batch(uint64_t sequence, std::vector<directory::StorageWrite> /*writes*/) override {
    written_sequence_ = sequence;
  }
  Participant& create_participant(size_t site, auth::Grants grants, bool has_site_hint,
                                  const std::string& call_name, bool shares_port,
                                  Participant* port_owner);
  void start_directory();
  void route_datagram(testing::MemoryNetwork::Datagram datagram);
  void receive_at_home(Participant& participant, const SocketAddress& source, ByteView datagram);
  Participant* find_participant(const SocketAddress& address);
  const Relay* find_relay(const SocketAddress& address) const;
  bool is_blocked(const Participant& participant, const SocketAddress& address) const;

  std::map<SocketAddress, size_t> node_sites_;
  uint64_t written_sequence_ = 0;
};

}  // namespace listcast::client
