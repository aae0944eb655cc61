#pragma once

#include "lab/layout/cluster_layout.h"
#include "lab/network/counter.h"
#include "lab/network/link_faults.h"
#include "lab/network/platform.h"

namespace listcast::lab {

// How often the proxy polls. The delay inside a site is typically 0.25 ms.
inline constexpr Duration kProxyPollInterval = 250us;

struct LinkCounters {
  Counter packet_count;
  // Datagrams that are too large to hold only link-layer feedback.
  Counter media_count;
  Counter dropped_count;
  // On the machine of the destination: how often datagrams from another machine were missing.
  Counter gap_count;
  // With IP and UDP headers.
  Counter byte_count;
};

// The emulated links between nodes. Each link belongs to one thread.
class NodeLinks {
 public:
  explicit NodeLinks(const ClusterLayout& layout)
      : layout_(layout), counters_(layout.nodes.size() * layout.nodes.size()) {}

  size_t get_link_index(EndpointIndex source, EndpointIndex destination) const {
    return destination * layout_.nodes.size() + source;
  }
  LinkCounters& get_counters(size_t link_index) { return counters_[link_index]; }
  const LinkCounters& get_counters(size_t link_index) const { return counters_[link_index]; }

  // Counts `datagram`, and returns when it leaves the link, or nothing if the link drops it.
  std::optional<TimePoint> pass_datagram(LinkFaults& faults, EndpointIndex source,
                                         EndpointIndex destination,
                                         const ReceivedDatagram& datagram);

 private:
  const ClusterLayout& layout_;
  std::vector<LinkCounters> counters_;
};

}  // namespace listcast::lab
