#pragma once

#include "experiments/send_path/key_table.h"
#include "experiments/send_path/trial.h"

namespace listcast::send_path {

// A participant on link::Endpoint, with the lab's media source. Its credential is its participant
// index, which is also its member id. It verifies every byte that it receives. With `hop_keys`, it
// encrypts payloads with a key of the call, and its hop protects only headers.
std::unique_ptr<Client> create_media_client(const ClientEnvironment& environment,
                                            const KeyTable* hop_keys = nullptr);

}  // namespace listcast::send_path
