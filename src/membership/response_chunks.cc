#include "membership/response_chunks.h"

#include <algorithm>

#include "crypto/keys.h"
#include "link/types.h"

namespace listcast::membership {
namespace {

// With its headers, a chunk fits a datagram at the least MTU.
constexpr size_t kChunkSize = 1100;
constexpr size_t kMaxChunkCount = link::kMaxRecordSize / kChunkSize + 1;

}  // namespace

std::vector<proto::ResponseChunk> split_response(const std::string& bytes) {
  const auto hash =
      ByteReader(crypto::derive_key({}, "listcast response 1", as_bytes(bytes))).read<uint64_t>();
  std::vector<proto::ResponseChunk> chunks((bytes.size() + kChunkSize - 1) / kChunkSize);
  for (size_t index = 0; index < chunks.size(); ++index) {
    chunks[index].set_response_hash(hash);
    chunks[index].set_index(index);
    chunks[index].set_count(chunks.size());
    chunks[index].set_data(bytes.substr(index * kChunkSize, kChunkSize));
  }
  return chunks;
}

std::optional<proto::Response> ResponseAssembler::add_chunk(ByteView record) {
  proto::ResponseChunk chunk;
  if (!chunk.ParseFromArray(record.data(), record.size()) || chunk.count() > kMaxChunkCount ||
      chunk.index() >= chunk.count()) {
    return std::nullopt;
  }
  if (std::exchange(response_hash_, chunk.response_hash()) != chunk.response_hash() ||
      chunks_.size() != chunk.count()) {
    chunks_.assign(chunk.count(), {});
  }
  chunks_[chunk.index()] = chunk.data();
  if (std::ranges::any_of(chunks_, &std::string::empty)) return std::nullopt;
  std::string bytes;
  for (const std::string& data : std::exchange(chunks_, {})) bytes += data;
  proto::Response response;
  if (!response.ParseFromString(bytes)) return std::nullopt;
  return response;
}

}  // namespace listcast::membership
