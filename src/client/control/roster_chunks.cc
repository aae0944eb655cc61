#include "client/control/roster_chunks.h"

#include <algorithm>
#include <numeric>

#include "membership/directory_client.h"

namespace listcast::client {
namespace {

// Fits one datagram at an MTU of 1,280 bytes.
constexpr size_t kChunkSize = 1000;

size_t count_chunks(size_t size) {
  return (size + kChunkSize - 1) / kChunkSize;
}

}  // namespace

std::vector<proto::RosterChunk> split_roster(ByteView signed_roster) {
  std::vector<proto::RosterChunk> chunks(count_chunks(signed_roster.size()));
  for (size_t index = 0; index < chunks.size(); ++index) {
    chunks[index].set_index(index);
    chunks[index].set_count(chunks.size());
    chunks[index].set_data(
        std::string(as_text(signed_roster).substr(index * kChunkSize, kChunkSize)));
  }
  return chunks;
}

std::optional<std::string> RosterAssembler::add_chunk(MemberId sender, uint64_t roster_version,
                                                      const proto::RosterChunk& chunk) {
  if (chunk.count() > count_chunks(membership::kMaxSignedRosterSize) ||
      chunk.index() >= chunk.count() || chunk.data().size() > kChunkSize) {
    return std::nullopt;
  }
  auto assembly = std::ranges::find(assemblies_, sender, &Assembly::sender);
  if (assembly == assemblies_.end()) {
    if (assemblies_.size() == kMaxCallSize) assemblies_.erase(assemblies_.begin());
    assembly = assemblies_.insert(assemblies_.end(), {sender});
  }
  if (assembly->roster_version != roster_version || assembly->chunks.size() != chunk.count()) {
    *assembly = {sender, roster_version, std::vector<std::string>(chunk.count())};
  }
  assembly->chunks[chunk.index()] = chunk.data();
  if (std::ranges::any_of(assembly->chunks, &std::string::empty)) return std::nullopt;

  auto roster = std::accumulate(assembly->chunks.begin(), assembly->chunks.end(), std::string());
  assemblies_.erase(assembly);
  return roster;
}

proto::RosterRequest RosterAssembler::make_request(MemberId sender) const {
  proto::RosterRequest request;
  const auto assembly = std::ranges::find(assemblies_, sender, &Assembly::sender);
  if (assembly == assemblies_.end()) return request;
  request.set_version(assembly->roster_version);
  for (size_t index = 0; index < assembly->chunks.size(); ++index) {
    if (!assembly->chunks[index].empty()) request.add_received_indexes(index);
  }
  return request;
}

}  // namespace listcast::client
