#include "lab/load/payload.h"

#include "emulation/fast_random.h"
#include "listcast/types.h"

namespace listcast::lab {
namespace {

constexpr size_t kMaxWordCount = kMaxPayloadBytes / sizeof(uint64_t);
constexpr size_t kOffsetCount = 256;
using Words = std::array<uint64_t, kMaxWordCount>;

// Small enough for the L1 cache.
constexpr auto kRandomWords = [] {
  std::array<uint64_t, kMaxWordCount + kOffsetCount> words{};
  for (size_t i = 0; i < words.size(); ++i) words[i] = mix_bits(i + 1);
  return words;
}();

// A window of the random table XOR a per-packet key. It costs far less than a generator call per
// word, and no word repeats within a packet or between packets.
void generate_words(const PayloadIdentity& identity, size_t size, Words& words) {
  uint64_t key = mix_bits(uint64_t{identity.call} << 32 | identity.sender_participant);
  key = mix_bits(key + (uint64_t{identity.sender_member} << 32 | size << 8 | identity.track));
  key = mix_bits(key + identity.sequence);
  const uint64_t* window = &kRandomWords[key % kOffsetCount];
  const size_t word_count = (size + sizeof(uint64_t) - 1) / sizeof(uint64_t);
  for (size_t i = 0; i < word_count; ++i) words[i] = window[i] ^ key;
}

}  // namespace

void fill_payload(const PayloadIdentity& identity, MutableBytes payload) {
  Words words;
  generate_words(identity, payload.size(), words);
  std::memcpy(payload.data(), words.data(), payload.size());
}

bool verify_payload(const PayloadIdentity& identity, ByteView payload) {
  if (payload.empty() || payload.size() > kMaxPayloadBytes) return false;
  Words words;
  generate_words(identity, payload.size(), words);
  return std::memcmp(payload.data(), words.data(), payload.size()) == 0;
}

}  // namespace listcast::lab
