#pragma once

#include "lab/browser/session.h"
#include "lab/load/browser_network.h"
#include "lab/load/client.h"

namespace listcast::lab {

// A client that joins through gateways, over WebRTC.
class BrowserClient final : public Client {
 public:
  // `plan` and `network` outlive the client.
  BrowserClient(ThreadContext& context, const PlannedParticipant& plan, const CallReference& call,
                BrowserNetwork& network);
  ~BrowserClient() override;

  void join_call() override;
  void leave_call() override;
  // The signaling protocol has neither of these two requests.
  void repeat_join() override {}
  void read_membership() override {}
  void leave_source(uint32_t source_participant) override;
  void join_source(uint32_t source_participant) override;
  void update_media() override;
  void handle_datagram(Datagram& datagram) override;
  void handle_timeout() override;
  TimePoint get_next_deadline() const override;

 private:
  class Stay;

  void request_join();
  void set_gateway(EndpointIndex gateway);
  void record_connection();
  void count_gateway_packet();
  void send_due_media(Stay& stay);

  const PlannedParticipant& plan_;
  const CallReference call_;
  BrowserNetwork& network_;
  browser::Page page_;
  std::set<uint32_t> left_sources_;
  EndpointIndex gateway_ = kNoEndpoint;
  // Whether the history has the GatewayConnection to gateway_.
  bool is_connection_recorded_ = false;
  // Wraps.
  uint8_t connection_count_ = 0;
  // Whether the next join begins an incarnation, because the last membership has ended.
  bool is_removed_ = false;
  // The one that is joining or has joined, or null. The others are leaving.
  Stay* current_stay_ = nullptr;
  std::vector<std::unique_ptr<Stay>> stays_;
};

}  // namespace listcast::lab
