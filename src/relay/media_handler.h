#pragma once

#include "link/session.h"
#include "telemetry/types.h"
#include "wire/records.h"

namespace listcast::relay {

// Receives the events of a core's client and peer sessions.
class MediaHandler {
 public:
  virtual ~MediaHandler() = default;

  // In `record`, call, sender and weight are set and trustworthy.
  virtual void handle_media(TimePoint now, TimePoint arrival_time, const telemetry::Hop& from,
                            const wire::MediaRecord& record) = 0;

  // The hop `to` was responsive, and is now suspect or down. It may not have forwarded what
  // `session` sent last. The routes already reflect this.
  virtual void handle_path_suspect(TimePoint /*now*/, const telemetry::Hop& /*to*/,
                                   link::Session& /*session*/) {}

  // A neighbor's record that is neither media nor routing. Returns false if it is malformed.
  virtual bool handle_peer_record(TimePoint /*now*/, RelayId /*neighbor*/, uint8_t /*type*/,
                                  ByteView /*record*/) {
    return true;
  }

  // A record that this call sends on `session` needs no datagram of its own.
  virtual void prepare_peer_feedback(TimePoint /*now*/, RelayId /*neighbor*/,
                                     link::Session& /*session*/) {}

  // Returns the relay to which a member of `call` that has just attached should move, or kNoRelay.
  virtual RelayId find_move_target(TimePoint /*now*/, CallId /*call*/) { return kNoRelay; }
};

}  // namespace listcast::relay
