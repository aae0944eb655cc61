#pragma once

#include "membership/directory_client.h"

namespace listcast::client {

// `bytes` is a result of ClientCore::export_state. Throws std::invalid_argument.
membership::MemberCredentials read_resumption_credentials(const std::string& bytes);
membership::Predecessor read_predecessor(const std::string& bytes);

}  // namespace listcast::client
