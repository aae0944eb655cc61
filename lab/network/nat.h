#pragma once

#include <algorithm>
#include <vector>

#include "base/socket_address.h"
#include "base/time.h"
#include "base/working_set.h"
#include "lab/scenario/scenario.h"

namespace listcast::lab {

// The mapping and filter state of a NAT with endpoint-independent mapping (RFC 4787). Only
// outbound datagrams refresh it.
class Nat {
 public:
  Nat(NatFiltering filtering, Duration mapping_timeout)
      : filtering_(filtering), mapping_timeout_(mapping_timeout) {}

  // True if the mapping timed out, so that the next outbound datagram needs a new port.
  bool has_expired(TimePoint now) const { return !permissions_.empty() && now > expiry_time_; }

  void remove_mapping() { permissions_.clear(); }

  void add_to_working_set(WorkingSet& set) const { set.add_elements(permissions_); }

  void record_outbound(TimePoint now, const SocketAddress& remote) {
    expiry_time_ = now + mapping_timeout_;
    const auto permission = std::ranges::find(permissions_, remote, &Permission::remote);
    if (permission == permissions_.end()) {
      permissions_.push_back({remote, expiry_time_});
    } else {
      permission->expiry_time = expiry_time_;
    }
  }

  bool admits_inbound(TimePoint now, const SocketAddress& remote) const {
    if (permissions_.empty() || now > expiry_time_) return false;
    if (filtering_ == NatFiltering::kEndpointIndependent) return true;
    const auto permission = std::ranges::find(permissions_, remote, &Permission::remote);
    return permission != permissions_.end() && now <= permission->expiry_time;
  }

 private:
  struct Permission {
    SocketAddress remote;
    TimePoint expiry_time;
  };

  NatFiltering filtering_;
  Duration mapping_timeout_;
  TimePoint expiry_time_;
  std::vector<Permission> permissions_;
};

}  // namespace listcast::lab
