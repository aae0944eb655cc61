#pragma once

#include "fleet/config_store.h"
#include "node/directory_api.h"

namespace listcast::node {

// The registers of the running replica, for another thread than the replica's.
class ReplicaBlobs final : public fleet::BlobRegisters {
 public:
  explicit ReplicaBlobs(DirectoryAccess access) : access_(std::move(access)) {}

  bool has_majority() override;
  std::string peek_blob(const std::string& key) override;
  std::string read_blob(const std::string& key) override;
  bool replace_blob(const std::string& key, const std::string& expected,
                    const std::string& blob) override;

 private:
  DirectoryAccess access_;
};

}  // namespace listcast::node
