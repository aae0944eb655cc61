#pragma once

#include <functional>
#include <map>
#include <memory>

#include "cluster/cluster_config.h"
#include "link/endpoint.h"
#include "membership/shared_record.h"

namespace listcast::membership {

class SharedChannel;

// One session with each directory node, for all DirectoryClients of a gateway's thread. They need
// no handshake then, and their polls and acknowledgements share datagrams. Sans-I/O.
class SharedSessions final : private link::EndpointHandler {
 public:
  // A poll or an acknowledgement waits at most this long, and only if another one has just left. It
  // is below the time after which a replica repeats a push.
  static constexpr Duration kBatchInterval = 150ms;

  // `sink` and `random` outlive this object, which outlives its channels. A channel calls
  // `wake_driver` when it has made get_next_deadline earlier.
  SharedSessions(DatagramSink& sink, Random& random, std::function<void()> wake_driver);

  // Connects to the nodes of `cluster`.
  void set_cluster(TimePoint now, const cluster::ClusterConfig& cluster,
                   std::string_view gateway_key);
  // Returns null unless the node at `address` shares its latest session. The channel also gets
  // each `reconnect_datagram`, and calls `wake_client` for every event but its first.
  std::unique_ptr<SharedChannel> open_channel(TimePoint now, const SocketAddress& address,
                                              const Bytes& reconnect_datagram,
                                              std::function<void()> wake_client);

  // Returns nothing unless the node at `address` shares its session, and has answered its last
  // periodic poll.
  std::optional<Duration> find_round_trip_time(TimePoint now, const SocketAddress& address) const;
  // Returns the first time from `earliest_time` on at which all channels of that node poll.
  TimePoint get_poll_time(const SocketAddress& address, TimePoint earliest_time) const;

  void handle_datagram(TimePoint now, const SocketAddress& source, MutableBytes datagram,
                       Duration read_delay = {});
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;

 private:
  friend class SharedChannel;

  struct Node {
    TimePoint get_poll_time(TimePoint earliest_time) const;
    // Whether a join can go to it without a poll.
    bool is_heard(TimePoint now) const;

    link::Session* session = nullptr;
    // Whether the node accepts channels. Absent from a handshake until its first record.
    std::optional<bool> is_accepted;
    TimePoint hello_time = TimePoint::min();
    // The next of the times, one kPollInterval apart, at which all channels poll.
    TimePoint poll_time;
    // When the latest batch leaves.
    TimePoint batch_time = TimePoint::min();
    // When its latest record or its handshake arrived, and its clock at that time.
    TimePoint receive_time;
    uint32_t clock_ms = 0;
    // As the node has last told a joiner.
    Duration quorum_round_trip_time{};
    uint32_t last_channel = 0;
    std::map<uint32_t, SharedChannel*> channels;
    // Those that the node has yet to be told of.
    std::vector<uint32_t> closed_channels;
  };

  void handle_established(TimePoint now, link::Session& session) override;
  void handle_record(TimePoint now, link::Session& session, uint8_t type, ByteView record) override;
  void handle_local_migration(TimePoint now, link::Session& session) override;

  Node& get_node(const link::Session& session);
  void connect_node(TimePoint now, const SocketAddress& address, Node& node);
  // Returns whether the session is established, and repeats its handshake otherwise. It replaces
  // one that the node has closed by now.
  bool check_session(TimePoint now, Node& node);
  // Gives `channel` a new number, because the node does not know its previous one.
  static void reopen_channel(TimePoint now, Node& node, SharedChannel& channel);
  static void detach_channels(TimePoint now, Node& node);
  bool send_record(TimePoint now, Node& node, SharedRecord record, bool can_wait);
  void send_hello(TimePoint now, Node& node, bool can_wait);

  Random& random_;
  const std::function<void()> wake_driver_;
  link::Endpoint endpoint_;
  cluster::DirectoryPublicKey directory_key_;
  Key proof_{};
  std::map<SocketAddress, Node> nodes_;
  std::multimap<Bytes, SharedChannel*> channels_by_reconnect_datagram_;
  // When a node next has a kHello or closed channels to send.
  TimePoint deadline_ = kNever;
};

// One member's part of a shared session. It queues what arrives, so that each client runs only in
// its own timer.
class SharedChannel {
 public:
  struct Event {
    enum class Type : uint8_t {
      // The channel is new, and the node has not been heard recently. Only an answer shows that it
      // is reachable.
      kOpened,
      // The node has just been heard, and has no state of the channel.
      kEstablished,
      // The node no longer shares the session. The channel is useless.
      kDetached,
      // See EndpointHandler::handle_local_migration.
      kMigrated,
      // The node at `source` has sent the member's reconnect datagram.
      kReconnectRequest,
      kMessage,
      kChunk,
    };

    Type type{};
    TimePoint time;
    Bytes record;
    SocketAddress source;
  };

  SharedChannel(const SharedChannel&) = delete;
  SharedChannel& operator=(const SharedChannel&) = delete;
  ~SharedChannel();

  // With `can_wait`, the message may leave up to SharedSessions::kBatchInterval later.
  bool send_message(TimePoint now, ByteView message, bool can_wait);
  std::optional<Event> poll_event();
  TimePoint get_event_time() const { return events_.empty() ? kNever : events_.front().time; }
  // See SharedSessions::get_poll_time.
  TimePoint get_poll_time(TimePoint earliest_time) const;
  Duration get_round_trip_time() const;
  void set_quorum_round_trip_time(Duration time);
  // Returns how long a join would take at this node, or Duration::max() if it is unknown.
  Duration estimate_join_duration(TimePoint now) const;

 private:
  friend class SharedSessions;

  SharedChannel(SharedSessions& owner, SharedSessions::Node& node, const Bytes& reconnect_datagram,
                std::function<void()> wake_client);
  void push_event(Event event);

  SharedSessions& owner_;
  // Null once it is detached.
  SharedSessions::Node* node_;
  uint32_t number_;
  const std::multimap<Bytes, SharedChannel*>::iterator reconnect_entry_;
  const std::function<void()> wake_client_;
  std::vector<Event> events_;
};

}  // namespace listcast::membership
