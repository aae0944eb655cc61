#include "fleet/config_store.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "admin/http.h"
#include "fleet/config.pb.h"
#include "fleet/config_codec.h"

namespace listcast::fleet {
namespace {

constexpr const char* kHeadKey = "cluster";

proto::StoredConfig parse_head(const std::string& head) {
  proto::StoredConfig message;
  message.ParseFromString(head);
  return message;
}

std::string make_part_key(const proto::StoredConfig& head, uint32_t index) {
  return fmt::format("{} {:x} {}", kHeadKey, head.write_id(), index);
}

}  // namespace

bool ConfigStore::may_have_changed() {
  return registers_.peek_blob(kHeadKey) != head_;
}

const cluster::ClusterConfig* ConfigStore::read_config() {
  // A later write erases the parts, so the head is read again after a missing one.
  for (std::string head = registers_.read_blob(kHeadKey); head != head_;) {
    config_ = read_parts(head);
    head_ = head;
    if (!config_) head = registers_.read_blob(kHeadKey);
  }
  return config_ ? &*config_ : nullptr;
}

uint32_t ConfigStore::get_revision() const {
  return parse_head(head_).revision();
}

bool ConfigStore::write_config(const cluster::ClusterConfig& config) {
  const std::string bytes = compress_config(config);
  proto::StoredConfig message;
  message.set_revision(config.revision);
  message.set_write_id(random_());
  message.set_first_part(bytes.substr(0, kMaxPartSize));
  message.set_further_part_count((bytes.size() - 1) / kMaxPartSize);
  for (uint32_t index = 1; index <= message.further_part_count(); ++index) {
    registers_.replace_blob(make_part_key(message, index), "",
                            bytes.substr(index * kMaxPartSize, kMaxPartSize));
  }
  std::string head = message.SerializeAsString();
  const bool is_saved = registers_.replace_blob(kHeadKey, head_, head);
  if (is_saved) {
    head_.swap(head);
    config_ = config;
  }
  erase_parts(head);
  return is_saved;
}

std::optional<cluster::ClusterConfig> ConfigStore::read_parts(const std::string& head) {
  if (head.empty()) return std::nullopt;
  const proto::StoredConfig message = parse_head(head);
  std::string bytes = message.first_part();
  for (uint32_t index = 1; index <= message.further_part_count(); ++index) {
    const std::string part = registers_.read_blob(make_part_key(message, index));
    if (part.empty()) return std::nullopt;
    bytes += part;
  }
  return decompress_config(bytes);
}

void ConfigStore::erase_parts(const std::string& head) {
  const proto::StoredConfig message = parse_head(head);
  try {
    for (uint32_t index = 1; index <= message.further_part_count(); ++index) {
      const std::string key = make_part_key(message, index);
      registers_.replace_blob(key, registers_.read_blob(key), "");
    }
  } catch (const admin::HttpError& error) {
    spdlog::warn("parts of revision {} stay in the directory: {}", message.revision(),
                 error.what());
  }
}

}  // namespace listcast::fleet
