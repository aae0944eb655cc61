#pragma once

#include <atomic>
#include <bitset>
#include <functional>
#include <mutex>
#include <variant>

#include "base/payload.h"
#include "link/types.h"
#include "relay/load_table.h"
#include "relay/route_table.h"
#include "telemetry/relay_telemetry.h"

namespace listcast::relay {

inline constexpr size_t kSlotCount = 256;
using SlotSet = std::bitset<kSlotCount>;
// The slot of the control sessions between relays. It always belongs to core 0.
inline constexpr uint8_t kControlSlot = 0;

// The messages between cores. Each is the only owner of its payload.

// A datagram that reached a core other than the owner of its slot.
struct MisdirectedDatagram {
  bool is_from_peer = false;
  SocketAddress source;
  Payload datagram;
  TimePoint arrival_time;
};

// A neighbor's transit media record, for the core that owns the slot of its call.
struct InboundMedia {
  RelayId neighbor{};
  Payload record;
  TimePoint arrival_time;
};

// A record for core 0 to send on a control session.
struct OutboundRecord {
  RelayId neighbor{};
  uint8_t type = 0;
  Payload record;
  link::SendOptions options;
};

// For core 0: what a data session has carried since its previous report.
struct DataSessionReport {
  RelayId neighbor{};
  bool has_sent_media = false;
  // The bytes of a link::SessionStatistics, which would triple the size of every message.
  Payload increase;
};

// From core 0: a control session has ended or restarted, and the link's data sessions are invalid.
struct LinkReset {
  RelayId neighbor{};
};

// From core 0: CoreGroup::get_routing has changed.
struct RoutingChange {};

using CoreMessage = std::variant<MisdirectedDatagram, InboundMedia, OutboundRecord,
                                 DataSessionReport, LinkReset, RoutingChange>;

// What core 0 has learned from the control sessions.
struct Routing {
  RouteTable routes;
  // From when on the relay counts as isolated.
  TimePoint isolation_time;
};

// What the cores of one relay share (docs/relay.md, "Threads"). Thread-safe.
class CoreGroup {
 public:
  // `wake_core` is called, on any thread, with the index of a core whose mailbox is no longer
  // empty.
  explicit CoreGroup(
      RelayId relay, std::function<void(size_t)> wake_core = [](size_t) {});

  // Returns the index of a new core. Core 0 starts with all slots.
  size_t add_core() { return core_count_++; }
  size_t get_core_count() const { return core_count_; }

  size_t get_owner(uint8_t slot) const { return owners_[slot].load(std::memory_order_relaxed); }
  // The previous and the new owner must not run during the call.
  void set_owner(const SlotSet& slots, size_t core_index);

  // Returns false if the mailbox is too full for a message that carries media.
  bool post_message(size_t core_index, CoreMessage message);
  bool has_messages(size_t core_index) const { return mailboxes_[core_index].has_messages; }
  // Exchanges the core's mailbox with `messages`, which is empty.
  void take_messages(size_t core_index, std::vector<CoreMessage>& messages);

  void publish_routing(Routing routing);
  // Null until core 0 has published one.
  std::shared_ptr<const Routing> get_routing() const;

  const std::shared_ptr<LoadTable>& get_load_table() const { return load_table_; }
  const std::shared_ptr<telemetry::SharedAttribution>& get_attribution() const {
    return attribution_;
  }

 private:
  struct alignas(64) Mailbox {
    std::mutex mutex;
    std::vector<CoreMessage> messages;
    std::atomic<bool> has_messages = false;
  };

  const std::function<void(size_t)> wake_core_;
  const std::shared_ptr<LoadTable> load_table_ = std::make_shared<LoadTable>();
  const std::shared_ptr<telemetry::SharedAttribution> attribution_;
  std::atomic<size_t> core_count_ = 0;
  std::array<std::atomic<uint8_t>, kSlotCount> owners_{};
  std::array<Mailbox, cluster::kMaxThreadCount> mailboxes_;
  mutable std::mutex routing_mutex_;
  std::shared_ptr<const Routing> routing_;
};

}  // namespace listcast::relay
