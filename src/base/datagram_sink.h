#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "base/socket_address.h"
#include "base/time.h"

namespace listcast {

// The kernel's limits for one UDP GSO send.
inline constexpr size_t kMaxBatchDatagramCount = 64;
inline constexpr size_t kMaxBatchSize = 65000;

// Where a sans-I/O core sends datagrams: a socket, an emulator or the simulated network.
class DatagramSink {
 public:
  virtual ~DatagramSink() = default;

  // Sends a batch: consecutive datagrams of `datagram_size` bytes, of which the last may be
  // shorter. `batch` is valid only during the call. The sink must not call back into the core.
  virtual void send_datagram_batch(const SocketAddress& destination, ByteView batch,
                                   size_t datagram_size) = 0;

  // Returns memory from which the next send_datagram_batch, of `size` bytes, is cheaper, or an
  // empty span.
  virtual MutableBytes reserve_batch(size_t /*size*/) { return {}; }

  // Returns a time until which the socket has dropped inbound datagrams itself. A session does not
  // report the gaps that began before then as loss of its path. A node that accounts for its own
  // drops keeps the default.
  virtual TimePoint find_receive_drop_time() { return TimePoint::min(); }

  void send_datagram(const SocketAddress& destination, ByteView datagram) {
    send_datagram_batch(destination, datagram, datagram.size());
  }
};

// Consecutive datagrams of one sender.
struct ReceivedBatch {
  SocketAddress source;
  // Pass both to split_datagram_batch.
  MutableBytes bytes;
  size_t datagram_size = 0;
  // When the kernel received it, on the wall clock, if the socket records that.
  WallTime arrival_time;
  // How long it waited before it was read, or 0 if that is unknown.
  Duration read_delay{};
};

inline size_t count_datagrams(ByteView batch, size_t datagram_size) {
  return (batch.size() + datagram_size - 1) / datagram_size;
}

// Calls `handle_datagram` with each datagram of `batch`.
template <typename Span, typename Handler>
void split_datagram_batch(Span batch, size_t datagram_size, Handler&& handle_datagram) {
  for (size_t offset = 0; offset < batch.size(); offset += datagram_size) {
    handle_datagram(batch.subspan(offset, std::min(datagram_size, batch.size() - offset)));
  }
}

}  // namespace listcast
