#pragma once

#include <map>

#include "client/client_core.h"
#include "lab/load/client.h"
#include "lab/load/source_selection.h"

namespace listcast::lab {

// A client that uses the SDK's core.
class CallClient final : public Client, private Listener {
 public:
  CallClient(ThreadContext& context, const PlannedParticipant& plan, const CallReference& call,
             DatagramSink& sink);

  void join_call() override;
  void leave_call() override;
  void repeat_join() override;
  void read_membership() override;
  void leave_source(uint32_t source_participant) override;
  void join_source(uint32_t source_participant) override;
  void update_media() override;
  void handle_datagram(Datagram& datagram) override;
  void handle_timeout() override;
  TimePoint get_next_deadline() const override;
  void add_to_working_sets(IdleWorkingSets& sets) const override {
    sets.common.add_object(*this);
    core_.add_to_idle_working_sets(sets.common, sets.relay, sets.directory);
  }
  TimePoint get_directory_deadline() const override { return core_.get_directory_deadline(); }

 private:
  struct RecordedRequest {
    uint32_t incarnation = 0;
    uint64_t number = 0;
    history::RequestKind kind = history::RequestKind::kJoin;
  };

  struct RtpState {
    // Indexed by MediaPacket::is_video.
    std::array<browser::Packetizer, 2> packetizers{browser::Packetizer(1), browser::Packetizer(2)};
    LabeledDeliveries deliveries;
  };

  void on_request_completed(const RequestResult& result) override;
  void on_roster_changed(const RosterInfo& roster) override;
  void on_removed(RemovalReason reason) override;
  void on_packet(const PacketView& packet) override;
  void on_gap(const Gap& gap) override;
  void on_keyframe_request(uint8_t track_id) override;
  void on_target_bit_rate(uint64_t bits_per_second) override;

  void record_request(RequestId request_id, history::RequestKind kind, uint32_t source = 0);
  void request_join();
  void retry_requests();
  void record_delivery(const PacketView& packet);
  void send_due_media();
  void send_packet(const MediaPacket& packet, uint32_t member_id);
  void record_relay_use(bool is_uplink, EndpointIndex relay);

  client::ClientCore core_;

  std::map<RequestId, RecordedRequest> pending_requests_;
  std::vector<RecordedRequest> refused_reads_;
  SourceSelection sources_;

  // Indexed by MediaPacket::is_video.
  std::array<uint8_t, 2> track_ids_{};
  std::array<uint64_t, 2> next_sequences_{};
  // The member under which next_sequences_ count.
  std::optional<uint32_t> member_id_;

  // Indexed by RelayUse::is_uplink.
  std::array<EndpointIndex, 2> used_relays_{kNoEndpoint, kNoEndpoint};
  TimePoint next_downlink_change_time_;
  // Null unless the scenario has WebRTC participants.
  std::unique_ptr<RtpState> rtp_;
};

}  // namespace listcast::lab
