#include "directory/call_value.h"

#include <google/protobuf/arena.h>

#include <array>

namespace listcast::directory {
namespace {

// Keeps a value's members and departures beside it. Allocating and freeing them one by one took a
// quarter of a busy node's time. The block fits a call of five with four departures.
struct ValueBlock {
  alignas(8) std::array<char, 1280> memory;
  google::protobuf::Arena arena{memory.data(), memory.size()};
};

}  // namespace

ValuePointer parse_value(std::string_view bytes) {
  if (bytes.empty()) return nullptr;
  const auto block = std::make_shared<ValueBlock>();
  auto* value = google::protobuf::Arena::CreateMessage<proto::CallValue>(&block->arena);
  if (!value->ParseFromArray(bytes.data(), bytes.size())) return nullptr;
  return {block, value};
}

}  // namespace listcast::directory
