// The receiver-side leave filter (P3). It applies when an event is polled, so it also covers
// packets that were waiting for their predecessors, or in the queue, when the application left
// their sender. A TrackCursor bypasses it, so every change of its inputs closes the cursors.
#pragma once

#include <optional>

#include "client/common/event_queue.h"
#include "client/common/peer.h"

namespace listcast::client {

// Returns the next event of `events`, without the packets and gaps of senders that are not accepted
// members of `peers`. What it has dropped is reported as skipped once the sender is accepted again.
std::optional<Event> poll_deliverable_event(EventQueue& events, const PeerTable& peers,
                                            ClientStatistics& statistics);

}  // namespace listcast::client
