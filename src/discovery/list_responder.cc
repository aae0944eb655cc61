#include "discovery/list_responder.h"

#include "discovery/list_datagrams.h"

namespace listcast::discovery {

bool ListResponder::handle_datagram(TimePoint now, const SocketAddress& source, ByteView datagram) {
  const std::optional<ListRequest> request = parse_request(datagram);
  if (!request) return false;
  if (!limiter_.try_consume(now)) return true;
  if (request->part_size == 0) {
    last_poll_time_ = std::clamp(last_poll_time_ + Duration(1s) / kPollsPerSecond,
                                 now + kMinPollDelay, now + kMaxPollDelay);
  }
  const std::string_view rest =
      std::string_view(list_.bytes).substr(std::min<size_t>(request->offset, list_.bytes.size()));
  sink_.send_datagram(source, encode_response({request->nonce, list_.version,
                                               static_cast<uint32_t>(list_.bytes.size()),
                                               std::max(last_poll_time_, now) - now,
                                               as_bytes(rest.substr(0, request->part_size))}));
  return true;
}

}  // namespace listcast::discovery
