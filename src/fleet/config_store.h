// The cluster file in the directory's registers, which replicate, recover and back it up.
#pragma once

#include <optional>
#include <string>

#include "base/random.h"
#include "cluster/cluster_config.h"

namespace listcast::fleet {

// The registers are those of a call with this name, which no token can have.
inline constexpr std::string_view kConfigCallName;

// One directory node's access to registers that hold opaque bytes. An unused one is empty. Its
// functions block, and throw admin::HttpError without a majority.
class BlobRegisters {
 public:
  virtual ~BlobRegisters() = default;
  // Returns what this node has accepted, which may be old or never committed. Needs no majority.
  virtual std::string peek_blob(const std::string& key) = 0;
  virtual std::string read_blob(const std::string& key) = 0;
  // Returns false if the register holds neither `expected` nor `blob`.
  virtual bool replace_blob(const std::string& key, const std::string& expected,
                            const std::string& blob) = 0;
};

// A message between replicas has at most 32 KiB, so a large file takes several registers. The
// replacement of the head register commits a write.
class ConfigStore {
 public:
  static constexpr size_t kMaxPartSize = 8192;

  // Both outlive the store.
  ConfigStore(BlobRegisters& registers, Random& random) : registers_(registers), random_(random) {}

  // Whether this node has accepted another file than that of the latest read or write.
  bool may_have_changed();
  // A linearizable read. Returns null if no file is stored, or if a restore has lost a part of it.
  const cluster::ClusterConfig* read_config();
  // That of the latest read or write, or 0.
  uint32_t get_revision() const;
  // Returns false if the stored file has changed since the latest read or write.
  bool write_config(const cluster::ClusterConfig& config);

 private:
  // Returns nothing if a part is missing.
  std::optional<cluster::ClusterConfig> read_parts(const std::string& head);
  void erase_parts(const std::string& head);

  BlobRegisters& registers_;
  Random& random_;
  std::string head_;
  std::optional<cluster::ClusterConfig> config_;
};

}  // namespace listcast::fleet
