#include "link/datagram_cipher.h"

#include "base/datagram_sink.h"
#include "crypto/keys.h"

namespace listcast::link {

DatagramCipher::Generation::Generation(const Key& secret, uint64_t generation_index)
    : aead(ByteView(crypto::derive_key(secret, "listcast link 2 key", {})).first(128 / 8)),
      index(generation_index),
      next_secret(crypto::derive_key(secret, "listcast link 2 next", {})) {}

void DatagramCipher::seal_batch(DataHeader header, uint64_t first_counter, MutableBytes batch,
                                size_t datagram_size, MutableBytes output) {
  while (current_.index < get_generation_index(first_counter)) {
    current_ = Generation(current_.next_secret, current_.index + 1);
  }
  const uint64_t max_count = kDatagramsPerKey - first_counter % kDatagramsPerKey;
  const size_t size = std::min(batch.size(), max_count * datagram_size);
  uint64_t counter = first_counter;
  split_datagram_batch(batch.first(size), datagram_size, [&](MutableBytes datagram) {
    header.counter = counter++ % (1 << kCounterBits);
    ByteWriter(datagram).write(header);
  });
  current_.aead.seal_batch(first_counter, batch.first(size), datagram_size, kDataHeaderSize,
                           output);
  if (size < batch.size())
    seal_batch(header, counter, batch.subspan(size), datagram_size, output.subspan(size));
}

bool DatagramCipher::open_datagram(uint64_t counter, MutableBytes datagram) {
  const auto open_with = [&](const Generation& generation) {
    return generation.aead.open(counter, datagram.first(kDataHeaderSize),
                                datagram.subspan(kDataHeaderSize));
  };
  const uint64_t index = get_generation_index(counter);
  if (index == current_.index) return open_with(current_);
  if (previous_ && index == previous_->index) return open_with(*previous_);
  if (index != current_.index + 1) return false;
  if (!next_) next_ = std::make_unique<Generation>(current_.next_secret, index);
  if (!open_with(*next_)) return false;
  std::swap(current_, *next_);
  previous_ = std::move(next_);
  return true;
}

}  // namespace listcast::link
