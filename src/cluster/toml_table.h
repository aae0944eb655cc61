#pragma once

#include <toml++/toml.h>

#include <functional>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/socket_address.h"
#include "cluster/config_error.h"

namespace listcast::cluster {

// The `version` of the cluster and keys files.
inline constexpr int64_t kFileVersion = 1;

// Typed access to one TOML table. Every function throws KeyError.
class TableReader {
 public:
  using Visitor = std::function<void(TableReader&)>;
  using KeyNames = std::vector<std::string_view>;

  // Parses `text` and visits its root table. Rethrows a KeyError as a ConfigError that starts with
  // `source_name` and the key's line. With `is_secret`, messages omit values.
  static void read_document(std::string_view text, std::string_view source_name, bool is_secret,
                            const Visitor& visit);

  // Refuses any other key. Call it first: a misspelled key also looks like a missing one.
  void allow_keys(const KeyNames& names) const;
  void check_version() const;
  bool has_key(std::string_view key) const { return table_.contains(key); }

  // A key without a fallback is required.
  std::string read_string(std::string_view key) const;
  std::string read_string(std::string_view key, std::string_view fallback) const;
  bool read_boolean(std::string_view key, bool fallback) const;
  // Accepts an integer too.
  double read_number(std::string_view key, double fallback, double maximum) const;
  std::string read_text_secret(std::string_view key) const;
  Key read_key(std::string_view key) const;
  SocketAddress read_address(std::string_view key) const;
  // Returns no strings for an absent key.
  std::vector<std::string> read_strings(std::string_view key) const;

  template <typename Integer>
  Integer read_integer(std::string_view key, std::optional<Integer> fallback = {}) const {
    if (fallback && !has_key(key)) return *fallback;
    return static_cast<Integer>(read_bounded_integer(key, std::numeric_limits<Integer>::max()));
  }

  // Visits [key] if it is present.
  void visit_table(std::string_view key, const Visitor& visit) const;
  // Visits each [[key]].
  void visit_tables(std::string_view key, const Visitor& visit) const;

  std::string get_key_path(std::string_view key) const;
  [[noreturn]] void reject_value(std::string_view key, std::string_view expected) const;

 private:
  TableReader(const toml::table& table, std::string path, bool is_secret)
      : table_(table), path_(std::move(path)), is_secret_(is_secret) {}

  const toml::node& get_node(std::string_view key) const;
  int64_t read_bounded_integer(std::string_view key, int64_t maximum) const;

  const toml::table& table_;
  std::string path_;
  bool is_secret_;
};

// Returns `text` as a TOML string.
std::string quote_string(std::string_view text);
// Returns `key` as a TOML string of hexadecimal digits.
std::string quote_key(const Key& key);

}  // namespace listcast::cluster
