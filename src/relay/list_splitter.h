// The Xcast forwarding decision: a receiver list becomes disjoint sublists, one per next hop.
#pragma once

#include <absl/container/inlined_vector.h>

#include "relay/route_table.h"
#include "wire/records.h"

namespace listcast::relay {

struct Branch {
  // Leaves the entries of the list uninitialized.
  explicit Branch(RelayId relay) : next_hop(relay) {}
  Branch(RelayId relay, const wire::ReceiverList& list) : next_hop(relay), receivers(list) {}

  RelayId next_hop;
  wire::ReceiverList receivers;
  // The link is suspect, and a receiver also gets the packet over another one.
  bool is_duplicate = false;
};

// How well this relay can deliver to one of its own clients.
enum class LocalDelivery : uint8_t { kImpossible, kDoubtful, kConfirmed };

// What happens to an entry whose route is suspect while the route to its backup is not.
enum class SuspectPolicy : uint8_t {
  kSwitch,     // It takes the backup's route.
  kDuplicate,  // It takes both, if their next hops differ.
  kReplay,     // It takes the backup's route or the local attachment. Without both it is omitted.
};

// The sublists of one packet. Unless its route is suspect, each entry is in exactly one of them.
class ListSplit {
 public:
  // `network` provides:
  //   Route find_route(RelayId)              for another relay
  //   LocalDelivery check_attachment(MemberId)
  //   void handle_failover(RelayId primary, RelayId backup)
  template <typename Network>
  ListSplit(const wire::ReceiverList& receivers, RelayId self, Network& network,
            SuspectPolicy policy = SuspectPolicy::kSwitch, RelayId previous_hop = kNoRelay) {
    const auto resolve = [&](MemberId member, RelayId relay) -> Route {
      if (relay != self) return network.find_route(relay);
      const LocalDelivery delivery = network.check_attachment(member);
      return {delivery == LocalDelivery::kImpossible ? kNoRelay : self,
              delivery == LocalDelivery::kConfirmed};
    };
    for (wire::Receiver receiver : receivers) {
      Route route = resolve(receiver.member, receiver.primary);
      if (!route.is_confirmed && receiver.backup != kNoRelay) {
        const Route backup_route = resolve(receiver.member, receiver.backup);
        if (backup_route.is_better_than(route)) {
          network.handle_failover(receiver.primary, receiver.backup);
          // A primary behind a detour, or a silent client, may be alive, and the backup may have
          // restarted and lost its idle attachment. The two then swap, so the backup can hand the
          // entry back.
          const bool may_be_alive = route.next_hop != kNoRelay && backup_route.next_hop != self &&
                                    (route.next_hop != self || previous_hop != receiver.backup);
          receiver = {receiver.member, receiver.backup, may_be_alive ? receiver.primary : kNoRelay};
          route = backup_route;
        }
      }
      // An entry names only two of the member's relays, and they may be outdated.
      if (!route.is_confirmed) {
        if (const Route local_route = resolve(receiver.member, self);
            local_route.is_better_than(route)) {
          network.handle_failover(receiver.primary, self);
          route = local_route;
        }
      }
      if (route.is_suspect && receiver.backup != kNoRelay) {
        // The previous hop may have switched the entry because it suspects its own attachment.
        const Route backup_route = resolve(receiver.member, receiver.backup);
        if (backup_route.is_confirmed && !backup_route.is_suspect &&
            backup_route.next_hop != previous_hop) {
          // A list that names a member twice is invalid.
          if (policy == SuspectPolicy::kDuplicate && route.next_hop != backup_route.next_hop) {
            add_entry({receiver.member, receiver.primary, kNoRelay}, route.next_hop, self);
            if (route.next_hop != self) get_branch(route.next_hop).is_duplicate = true;
          }
          std::swap(receiver.primary, receiver.backup);
          route = backup_route;
        }
      }
      if (policy == SuspectPolicy::kReplay && route.is_suspect) {
        // The backup has failed too, as when their site has. This may be the member's third relay.
        route = resolve(receiver.member, self);
        if (route.next_hop == kNoRelay) continue;
      }
      add_entry(receiver, route.next_hop, self);
    }
  }

  const wire::ReceiverList& get_local() const { return local_; }
  std::span<const Branch> get_branches() const { return branches_; }
  const wire::ReceiverList& get_undeliverable() const { return undeliverable_; }

 private:
  void add_entry(const wire::Receiver& receiver, RelayId next_hop, RelayId self) {
    if (next_hop == kNoRelay) {
      undeliverable_.push_back(receiver);
    } else if (next_hop == self) {
      local_.push_back(receiver);
    } else {
      get_branch(next_hop).receivers.push_back(receiver);
    }
  }

  Branch& get_branch(RelayId next_hop) {
    for (Branch& branch : branches_) {
      if (branch.next_hop == next_hop) return branch;
    }
    return branches_.emplace_back(next_hop);
  }

  wire::ReceiverList local_;
  wire::ReceiverList undeliverable_;
  // An entry takes at most two next hops.
  absl::InlinedVector<Branch, 2 * wire::kMaxReceiverCount> branches_;
};

}  // namespace listcast::relay
