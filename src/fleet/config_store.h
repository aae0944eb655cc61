// The cluster file in the directory's registers, which replicate, recover and back it up.
#pragma once

#include <optional>
#include <string>

#include "base/random.h"
#include "fleet/node_records.h"

namespace listcast::fleet {

// The registers are those of a call with this name, which no token can have.
inline constexpr std::string_view kConfigCallName;

// One directory node's access to registers that hold opaque bytes. An unused one is empty. Its
// functions block, and throw admin::HttpError without a majority.
class BlobRegisters {
 public:
  virtual ~BlobRegisters() = default;
  // Whether this node votes, and has lately heard from a majority.
  virtual bool has_majority() = 0;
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
  // A linearizable read. Returns null if no file is stored, if a restore has lost a part of it, or
  // if this release cannot parse it.
  const StoredState* read_state();
  // Why the latest read could not parse the file. Empty if it could.
  const std::string& get_parse_error() const { return parse_error_; }
  // That of the latest read or write, or 0.
  uint32_t get_revision() const;
  // Returns false if the stored file has changed since the latest read or write.
  bool write_state(const StoredState& state);

 private:
  // Returns nothing if a part is missing.
  std::optional<StoredState> read_parts(const std::string& head);
  void erase_parts(const std::string& head);

  BlobRegisters& registers_;
  Random& random_;
  std::string head_;
  std::optional<StoredState> state_;
  std::string parse_error_;
};

}  // namespace listcast::fleet
