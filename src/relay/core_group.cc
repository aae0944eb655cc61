#include "relay/core_group.h"

namespace listcast::relay {
namespace {

// About 200 ms of a saturated core's input, and 40 MB.
constexpr size_t kMaxMessageCount = 32'768;

bool carries_media(const CoreMessage& message) {
  return std::holds_alternative<MisdirectedDatagram>(message) ||
         std::holds_alternative<InboundMedia>(message) ||
         std::holds_alternative<OutboundRecord>(message);
}

}  // namespace

CoreGroup::CoreGroup(RelayId relay, std::function<void(size_t)> wake_core)
    : wake_core_(std::move(wake_core)),
      attribution_(std::make_shared<telemetry::SharedAttribution>(relay)) {}

void CoreGroup::set_owner(const SlotSet& slots, size_t core_index) {
  for (size_t slot = 0; slot < kSlotCount; ++slot) {
    if (slots[slot]) owners_[slot] = core_index;
  }
}

bool CoreGroup::post_message(size_t core_index, CoreMessage message) {
  Mailbox& mailbox = mailboxes_[core_index];
  {
    const std::lock_guard lock(mailbox.mutex);
    if (mailbox.messages.size() >= kMaxMessageCount && carries_media(message)) return false;
    mailbox.messages.push_back(std::move(message));
    if (mailbox.messages.size() > 1) return true;
    mailbox.has_messages = true;
  }
  wake_core_(core_index);
  return true;
}

void CoreGroup::take_messages(size_t core_index, std::vector<CoreMessage>& messages) {
  Mailbox& mailbox = mailboxes_[core_index];
  const std::lock_guard lock(mailbox.mutex);
  messages.swap(mailbox.messages);
  mailbox.has_messages = false;
}

void CoreGroup::publish_routing(Routing routing) {
  auto shared_routing = std::make_shared<const Routing>(std::move(routing));
  {
    const std::lock_guard lock(routing_mutex_);
    routing_.swap(shared_routing);
  }
  for (size_t index = 1; index < core_count_; ++index) post_message(index, RoutingChange{});
}

std::shared_ptr<const Routing> CoreGroup::get_routing() const {
  const std::lock_guard lock(routing_mutex_);
  return routing_;
}

}  // namespace listcast::relay
