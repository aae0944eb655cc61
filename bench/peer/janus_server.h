#pragma once

#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "bench/peer/trial.h"
#include "io/child_process.h"

namespace listcast::bench {

// A Janus process with the VideoRoom plugin, and one session on its HTTP interface. All methods
// block, and throw if Janus refuses the request.
class JanusServer {
 public:
  explicit JanusServer(const TrialOptions& options);

  pid_t get_pid() const { return process_.get_pid(); }
  // Returns the path of a new VideoRoom handle.
  std::string attach_handle() const;
  // Returns the plugin's response, with the session description, if there is one, in "sdp".
  nlohmann::json send_message(const std::string& handle, const nlohmann::json& body,
                              const nlohmann::json& description = nullptr) const;

 private:
  nlohmann::json send_request(const std::string& path, nlohmann::json request) const;

  admin::AdminClient http_;
  io::ChildProcess process_;
  std::string session_ = "/janus";
};

}  // namespace listcast::bench
