#include "fleet/config_store.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "admin/http.h"
#include "cluster/config_error.h"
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

std::string encode_records(const NodeRecords& records) {
  proto::NodeRecords message;
  message.mutable_owners()->insert(records.owners.begin(), records.owners.end());
  for (const auto& [name, id] : records.former_relays) {
    message.add_former_relay_names(name);
    message.add_former_relay_ids(to_integer(id));
  }
  return message.SerializeAsString();
}

NodeRecords decode_records(const std::string& bytes) {
  proto::NodeRecords message;
  if (!message.ParseFromString(bytes) ||
      message.former_relay_names_size() != message.former_relay_ids_size())
    throw cluster::ConfigError("the records of the stored cluster file are malformed");
  NodeRecords records{{message.owners().begin(), message.owners().end()}};
  for (int index = 0; index < message.former_relay_ids_size(); ++index) {
    records.former_relays.emplace_back(message.former_relay_names(index),
                                       static_cast<RelayId>(message.former_relay_ids(index)));
  }
  return records;
}

}  // namespace

bool ConfigStore::may_have_changed() {
  return registers_.peek_blob(kHeadKey) != head_;
}

const StoredState* ConfigStore::read_state() {
  // A later write erases the parts, so the head is read again after a missing one.
  for (std::string head = registers_.read_blob(kHeadKey); head != head_;) {
    parse_error_.clear();
    state_ = read_parts(head);
    head_ = head;
    if (!state_) head = registers_.read_blob(kHeadKey);
  }
  return state_ ? &*state_ : nullptr;
}

uint32_t ConfigStore::get_revision() const {
  return parse_head(head_).revision();
}

bool ConfigStore::write_state(const StoredState& state) {
  const std::string records = encode_records(state.records);
  const std::string bytes = compress_config(state.file) + records;
  proto::StoredConfig message;
  message.set_revision(state.file.config.revision);
  message.set_records_size(records.size());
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
    state_ = state;
    parse_error_.clear();
  }
  erase_parts(head);
  return is_saved;
}

std::optional<StoredState> ConfigStore::read_parts(const std::string& head) {
  if (head.empty()) return std::nullopt;
  const proto::StoredConfig message = parse_head(head);
  std::string bytes = message.first_part();
  for (uint32_t index = 1; index <= message.further_part_count(); ++index) {
    const std::string part = registers_.read_blob(make_part_key(message, index));
    if (part.empty()) return std::nullopt;
    bytes += part;
  }
  try {
    const size_t file_size = bytes.size() - std::min<size_t>(bytes.size(), message.records_size());
    return StoredState{decompress_config(bytes), decode_records(bytes.substr(file_size))};
  } catch (const cluster::ConfigError& error) {
    parse_error_ = fmt::format("revision {} of the stored cluster file is unreadable: {}",
                               message.revision(), error.what());
    spdlog::error("{}; `listcast cluster apply` replaces it", parse_error_);
    return std::nullopt;
  }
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
