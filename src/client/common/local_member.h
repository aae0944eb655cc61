#pragma once

#include "base/payload.h"
#include "base/time.h"
#include "wire/records.h"

namespace listcast::client {

// A member that shares the sender's transport, and so gets its records without a relay.
class LocalMember {
 public:
  virtual ~LocalMember() = default;

  // `storage` holds the payload of `record`. It sends nothing before it returns, and leaves its
  // events and replies for its driver's next call.
  virtual void receive_local_record(TimePoint now, const wire::MediaRecord& record,
                                    const Payload& storage) = 0;
};

}  // namespace listcast::client
