// A client with an emulated home link, a media source, and a listener that checks every event.
#pragma once

#include <map>
#include <set>

#include "client/client_core.h"
#include "client/shared_port.h"
#include "tests/support/memory_network.h"

namespace listcast::client {

// One direction of a home link: random loss, then a drop-tail queue.
struct LinkDirection {
  // Returns the time until the datagram leaves the queue, or nothing if it is dropped.
  std::optional<Duration> transmit(TimePoint now, size_t size, Random& random);
  // Returns the largest share of the capacity that was offered over any 2 s since `start`.
  double find_peak_load(TimePoint start) const;

  double bits_per_second = 500e6;
  double loss_ratio = 0;
  Duration max_jitter = 0ms;
  Duration added_delay = 0ms;
  size_t mtu = 1500;
  Duration queue_limit = 200ms;
  // The depth of a token bucket. With a `queue_limit` of 0 the link is a policer.
  Duration bucket_duration = 0ms;
  TimePoint free_time;
  TimePoint last_exit_time;
  std::vector<std::pair<TimePoint, size_t>> offered;
};

struct VideoLayer {
  double bits_per_second = 1.5e6;
  uint8_t track_id = 0;
  int frames_until_keyframe = 0;
  TimePoint keyframe_time;
};

// What one receiver saw of one track.
struct Flow {
  struct Delivery {
    TimePoint send_time;
    TimePoint receive_time;
    uint64_t sequence = 0;
    PacketFlags flags;
  };

  uint64_t next_sequence = 0;
  std::vector<Delivery> deliveries;
  std::vector<Gap> gaps;
};

struct Participant final : Listener {
  // With `port_owner`, it uses that participant's shared port and home link, as a gateway's members
  // do. With `shares_port`, it becomes such an owner.
  Participant(testing::MemoryNetwork& memory_network, const SocketAddress& address,
              ClientOptions options, Random& random_source, bool shares_port = false,
              Participant* port_owner = nullptr);

  void handle_datagram(const SocketAddress& source, MutableBytes datagram);

  // Publishes audio as track 0, and one video track per rate, as the layers of one source.
  void start_media(const std::vector<double>& video_rates);
  SendResult send_packet(uint8_t track_id, size_t size, PacketFlags flags = {});
  // Returns the flow from the current incarnation of `sender`.
  Flow& get_flow(const Participant& sender, uint8_t track_id);

  void on_request_completed(const RequestResult& result) override { results.push_back(result); }
  void on_roster_changed(const RosterInfo& roster) override;
  void on_removed(RemovalReason reason) override { removal = reason; }
  void on_packet(const PacketView& packet) override;
  void on_gap(const Gap& gap) override;
  void on_track_event(TrackEvent event, const TrackInfo& track) override {
    track_events.emplace_back(event, track);
  }
  void on_keyframe_request(uint8_t track_id) override;
  void on_target_bit_rate(uint64_t bits_per_second) override { target_bit_rate = bits_per_second; }
  void on_transport_changed(const TransportStatus& status) override { transport = status; }
  void on_data(const DataMessage& message) override { data_messages.push_back(message); }
  void on_data_result(const DataResult& result) override { data_results.push_back(result); }

  testing::MemoryNetwork& network;
  testing::MemoryNetwork::Port& port;
  Random& random;
  size_t site = 0;
  std::shared_ptr<SharedPort> shared_port;
  // The others that use this participant's `shared_port`.
  std::vector<Participant*> port_users;
  ClientCore core;

  LinkDirection uplink;
  LinkDirection downlink;
  // The NAT admits a source for 30 s after a datagram to it.
  std::map<SocketAddress, TimePoint> nat_permissions;
  bool has_filtering_nat = true;
  bool is_cut_off_from_relays = false;
  bool is_cut_off_from_directory = false;
  // The encoder spreads a frame at 2.5 times its rate instead of submitting it at once.
  bool is_paced = false;
  // The encoder keeps below `target_bit_rate`.
  bool follows_target = false;
  bool is_video_paused = false;
  int frames_per_second = 30;
  // A keyframe's size over that of another frame.
  double keyframe_size_ratio = 8;

  // The process is not scheduled until then.
  TimePoint stall_end_time;

  std::map<uint8_t, std::vector<TimePoint>> send_times;
  std::map<std::pair<uint32_t, uint8_t>, Flow> flows;
  std::vector<RequestResult> results;
  std::vector<std::pair<TrackEvent, TrackInfo>> track_events;
  std::vector<DataMessage> data_messages;
  std::vector<DataResult> data_results;
  std::optional<RemovalReason> removal;
  uint64_t roster_version = 0;
  uint32_t member_id = 0;
  size_t keyframe_request_count = 0;
  uint64_t target_bit_rate = kUnlimitedBitRate;
  TransportStatus transport;
  std::function<void(const PacketView&)> handle_packet;
  std::multimap<TimePoint, std::function<void()>> timers;

 private:
  void send_audio();
  void send_frame(size_t layer_index);

  std::vector<VideoLayer> layers_;
  TimePoint paced_time_;
};

}  // namespace listcast::client
