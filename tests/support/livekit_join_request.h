#pragma once

#include <absl/strings/escaping.h>
#include <google/protobuf/io/gzip_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include "livekit/signal.pb.h"

namespace listcast::testing {

// Returns a serialized WrappedJoinRequest with `request` in gzip.
inline std::string wrap_join_request(const livekit::proto::JoinRequest& request) {
  livekit::proto::WrappedJoinRequest wrapper;
  wrapper.set_compression(livekit::proto::WrappedJoinRequest::GZIP);
  google::protobuf::io::StringOutputStream output(wrapper.mutable_join_request());
  google::protobuf::io::GzipOutputStream stream(&output);
  request.SerializeToZeroCopyStream(&stream);
  stream.Close();
  return wrapper.SerializeAsString();
}

}  // namespace listcast::testing
