#pragma once

#include "base/socket_address.h"
#include "link/payload.h"
#include "link/types.h"

namespace listcast::link {

// An encrypted, unreliable record stream to one peer. Its Endpoint owns it.
class Session {
 public:
  // Queues the record `header` + `payload`. `header` has at most kMaxRecordHeaderSize bytes.
  // Returns false, and drops the record, if the session is not established, the record exceeds
  // max_record_size or the queue is full.
  bool send_record(TimePoint now, uint8_t type, ByteView header, const Payload& payload,
                   const SendOptions& options);
  // Queues a copy of `record` with the default SendOptions.
  bool send_record(TimePoint now, uint8_t type, ByteView record);

  // Sends about `size` bytes of padding at the next handle_timeout, unpaced.
  void send_padding(TimePoint now, size_t size);

  // Holds back records without priority to keep the session, IP and UDP headers included, below
  // `bits_per_second`. Records that wait longer than 400 ms are dropped. 0 turns pacing off.
  void set_pacing_rate(TimePoint now, double bits_per_second);
  size_t get_queued_size() const;

  // Makes the session active for the next second and sends feedback, or retries the handshake,
  // at the next handle_timeout. Use it to learn quickly whether an idle peer is alive.
  void probe(TimePoint now);

  // Replaces the credential and key for later reconnections of a session from connect().
  void set_credential(ByteView credential, const Key& key);

  bool is_established() const;
  // Whether the session is established and works in both directions. An active session detects a
  // failure within 150 ms, plus one round trip if it was idle. An idle one needs up to
  // idle_interval + 1 s.
  bool is_responsive() const;
  // Whether either end sent media or called probe() in the last second.
  bool is_active(TimePoint now) const;
  TimePoint get_last_receive_time() const;

  ByteView get_credential() const;
  const SocketAddress& get_peer_address() const;
  const SessionStatistics& get_statistics() const;

  // A value for the handler's own use, initially 0.
  uint64_t get_tag() const;
  void set_tag(uint64_t tag);
};

}  // namespace listcast::link
