// The directory's signatures of the node list and of the cluster file.
#pragma once

#include <google/protobuf/repeated_field.h>

#include "cluster/cluster_keys.h"

namespace listcast::discovery {

// A rotation has two keys. The limit bounds the work that a forged message causes.
inline constexpr int kMaxSignatureCount = 4;

using Signatures = google::protobuf::RepeatedPtrField<std::string>;

// Signs with every key, so that readers in any stage of a key rotation can verify `message`.
void add_signatures(std::string_view message, const std::vector<cluster::DirectoryKey>& keys,
                    Signatures& signatures);

bool has_signature(std::string_view message, const Signatures& signatures,
                   const std::vector<Key>& public_keys);

}  // namespace listcast::discovery
