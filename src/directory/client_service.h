#pragma once

#include <absl/container/node_hash_map.h>

#include "directory/change_notifier.h"
#include "directory/channel_table.h"
#include "directory/client_session.h"
#include "directory/revocation_archive.h"
#include "directory/watch_service.h"
#include "link/endpoint.h"

namespace listcast::directory {

// Accepts client sessions, authorizes their requests, and turns these into operations.
class ClientService final : private link::EndpointHandler {
 public:
  ClientService(NodeContext& context, const PeerNetwork& network, RevocationArchive& archive,
                WatchService& watches, MemberExpiry& expiry, ChangeNotifier& notifier,
                CommitReceipts& receipts, DatagramSink& sink);

  // Joins may have waited in the socket buffer while this process was paused.
  void handle_pause();
  size_t get_session_count() const { return clients_.size() - channel_tables_.size(); }

  void handle_datagram(const SocketAddress& source, MutableBytes datagram, Duration queue_delay);
  void handle_timeout();
  TimePoint get_next_deadline() const;
  const link::EndpointStatistics& get_statistics() const { return endpoint_.get_statistics(); }

 private:
  using Request = membership::proto::Request;

  struct Refusal {
    membership::RefusalReason reason{};
    std::string message;
    bool is_of_majority = false;
  };

  std::optional<Key> find_handshake_key(TimePoint now, ByteView credential) override;
  bool invites_handshakes(TimePoint now) const override {
    return now >= context_.get_shedding_end();
  }
  void handle_established(TimePoint now, link::Session& session) override;
  void handle_record(TimePoint now, link::Session& session, uint8_t type, ByteView record) override;
  void handle_closed(TimePoint now, link::Session& session) override;

  // shared_session_service.cc
  // `carrier` is the ClientSession of the shared session itself, which serves no member.
  void handle_shared_record(ClientSession& carrier, ByteView record);
  void handle_hello(const ClientSession& carrier, ByteView proof);
  void close_channel(ChannelTable& channels, uint32_t channel);

  ClientSession& add_client(link::Session& session, TimePoint establishment_time);
  // Also erases the channels of a shared session.
  void erase_client(ClientSession& client);
  void handle_request(ClientSession& client, ByteView record);

  // Each of the next three returns a refusal if the request cannot proceed.
  std::optional<Refusal> authorize_session(ClientSession& client, const Request& request);
  std::optional<Refusal> read_token(const Request& request, Operation& operation) const;
  std::optional<Refusal> read_repeated_token(const Request& request, Operation& operation) const;
  std::optional<Refusal> build_operation(const Request& request, Operation& operation) const;

  // Whether a token that is refused now would be accepted by another clock that may be right.
  bool depends_on_clock(const Request& request) const;
  // Repeats `refusal` of an unauthorized session once a majority has confirmed it.
  void confirm_refusal(const ClientSession& client, const Request& request, const Refusal& refusal);
  void submit_request(ClientSession& client, const Request& request);
  void send_pending_response(ClientSession& client, uint64_t request_id) const;
  void handle_result(uint64_t client_id, uint64_t request_id, Request::Kind kind,
                     const OperationResult& result);
  void send_refusal(ClientSession& client, uint64_t request_id, uint32_t attempt,
                    membership::proto::Response::Status status, const Refusal& refusal);

  NodeContext& context_;
  const PeerNetwork& network_;
  RevocationArchive& archive_;
  WatchService& watches_;
  MemberExpiry& expiry_;
  ChangeNotifier& notifier_;
  CommitReceipts& receipts_;
  link::Endpoint endpoint_;
  DatagramSink& sink_;
  TokenBucket unknown_key_limiter_;
  TokenBucket confirmation_limiter_;
  absl::node_hash_map<uint64_t, ClientSession> clients_;
  // Of the shared sessions that have proved to be gateways', by their id.
  absl::node_hash_map<uint64_t, ChannelTable> channel_tables_;
  TimerQueue<uint64_t> silence_timers_;
  uint64_t last_client_id_ = 0;
  TimePoint join_refusal_end_;
};

}  // namespace listcast::directory
