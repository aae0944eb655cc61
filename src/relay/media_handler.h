#pragma once

#include "telemetry/types.h"
#include "wire/records.h"

namespace listcast::relay {

// Where authenticated media goes. In `record`, call and sender are already set and trustworthy.
class MediaHandler {
 public:
  virtual ~MediaHandler() = default;
  virtual void handle_media(TimePoint now, const telemetry::Hop& from,
                            const wire::MediaRecord& record) = 0;
};

}  // namespace listcast::relay
