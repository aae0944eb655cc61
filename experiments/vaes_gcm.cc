// AES-128-GCM (NIST SP 800-38D) on 256-bit vectors, for x86-64 processors with VAES and VPCLMULQDQ.
// It shows what a library with such code would gain. The product does not use it, because nobody
// has audited it (journal/aead-backend.md). The program compares it with OpenSSL, and times it.
//   g++ -std=c++20 -O2 -Isrc experiments/vaes_gcm.cc src/crypto/backends/aead_{ipsec_mb,openssl}.cc
//     -lIPSec_MB -lcrypto -lsodium && ./a.out
//
// GHASH is computed as POLYVAL of byte-reversed blocks (RFC 8452, appendix A).
#include <immintrin.h>
#include <sodium.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <random>

#include "crypto/aead.h"
#include "crypto/backends/aead_backend.h"

// A compiler option for the file would also apply to the inline functions that it shares.
#define LISTCAST_VAES [[gnu::target("avx2,aes,pclmul,vaes,vpclmulqdq")]]
#define LISTCAST_VAES_INLINE LISTCAST_VAES [[gnu::always_inline]] inline

// NOLINTBEGIN(portability-simd-intrinsics, modernize-avoid-c-arrays)
namespace listcast::crypto {
namespace {

using Block = __m128i;
// Two consecutive blocks.
using Vector = __m256i;

constexpr size_t kBlockSize = sizeof(Block);
constexpr size_t kVectorSize = sizeof(Vector);
constexpr size_t kRoundCount = 10;
// A chunk has enough independent vectors to hide the latency of a round.
constexpr size_t kChunkVectorCount = 8;
constexpr size_t kChunkSize = kChunkVectorCount * kVectorSize;
// The rest after the last chunk is hashed together with the block of the sizes.
constexpr size_t kPowerCount = 2 * kChunkVectorCount + 1;
// The upper half of the field's polynomial.
constexpr int64_t kPolynomial = static_cast<int64_t>(0xc2ULL << 56);

struct ExpandedKey {
  // Of the hash key, from the highest down to the first.
  Block powers[kPowerCount];
  // For the last 16 of them: the sum of the two halves, for Karatsuba's multiplication.
  Block folded_powers[kPowerCount - 1];
  Block round_keys[kRoundCount + 1];

  const Block* find_power(size_t exponent) const { return &powers[kPowerCount - exponent]; }
};

// A sum of products, per lane and not reduced.
struct Product {
  Vector low{};
  Vector middle{};
  Vector high{};
};

LISTCAST_VAES_INLINE Block load_block(const void* bytes) {
  return _mm_loadu_si128(static_cast<const Block*>(bytes));
}
LISTCAST_VAES_INLINE Vector load_vector(const void* bytes) {
  return _mm256_loadu_si256(static_cast<const Vector*>(bytes));
}
LISTCAST_VAES_INLINE void store_block(void* bytes, Block block) {
  _mm_storeu_si128(static_cast<Block*>(bytes), block);
}
LISTCAST_VAES_INLINE void store_vector(void* bytes, Vector vector) {
  _mm256_storeu_si256(static_cast<Vector*>(bytes), vector);
}
// The upper lane is zero.
LISTCAST_VAES_INLINE Vector extend_block(Block block) {
  return _mm256_zextsi128_si256(block);
}
LISTCAST_VAES_INLINE Vector reverse_bytes(Vector vector) {
  const Block order = _mm_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
  return _mm256_shuffle_epi8(vector, _mm256_broadcastsi128_si256(order));
}
LISTCAST_VAES_INLINE Vector swap_halves(Vector vector) {
  return _mm256_shuffle_epi32(vector, 0x4e);
}

// Returns up to one block of `bytes`, padded with zeros. It reads nothing beyond them.
LISTCAST_VAES_INLINE Block load_padded_block(ByteView bytes) {
  if (bytes.size() >= kBlockSize) return load_block(bytes.data());
  uint64_t head = 0;
  const size_t head_size = bytes.size() & sizeof(head);
  if (head_size > 0) std::memcpy(&head, bytes.data(), sizeof(head));
  uint64_t rest = 0;
  for (size_t index = bytes.size(); index-- > head_size;) rest = rest << 8 | bytes[index];
  return head_size > 0 ? _mm_set_epi64x(static_cast<int64_t>(rest), static_cast<int64_t>(head))
                       : _mm_set_epi64x(0, static_cast<int64_t>(rest));
}

LISTCAST_VAES_INLINE void add_product(Product& sum, Vector first, Vector second) {
  sum.low ^= _mm256_clmulepi64_epi128(first, second, 0x00);
  sum.middle ^=
      _mm256_clmulepi64_epi128(first, second, 0x01) ^ _mm256_clmulepi64_epi128(first, second, 0x10);
  sum.high ^= _mm256_clmulepi64_epi128(first, second, 0x11);
}

// Montgomery's reduction of both lanes. The result's lower lane is their sum, and its upper is
// zero.
LISTCAST_VAES_INLINE Vector reduce_product(Product sum) {
  const Vector polynomial = _mm256_set1_epi64x(kPolynomial);
  sum.middle ^= swap_halves(sum.low) ^ _mm256_clmulepi64_epi128(sum.low, polynomial, 0x00);
  sum.high ^= swap_halves(sum.middle) ^ _mm256_clmulepi64_epi128(sum.middle, polynomial, 0x00);
  return extend_block(_mm256_castsi256_si128(sum.high) ^ _mm256_extracti128_si256(sum.high, 1));
}

LISTCAST_VAES_INLINE Vector multiply_blocks(Vector first, Block second) {
  Product product;
  add_product(product, first, extend_block(second));
  return reduce_product(product);
}

// Hashes one chunk in steps, which the caller puts between the rounds of AES.
class ChunkHasher {
 public:
  LISTCAST_VAES_INLINE ChunkHasher(const ExpandedKey& key, const uint8_t* chunk)
      : key_(key), chunk_(chunk) {}

  // The first vector comes last, because it waits for `hash`, that of the previous chunks.
  LISTCAST_VAES_INLINE void run_step(size_t step, Vector hash) {
    const size_t index = kChunkVectorCount - 1 - step;
    Vector text = reverse_bytes(load_vector(chunk_ + index * kVectorSize));
    if (index == 0) text ^= hash;
    const Vector powers = load_vector(&key_.powers[1 + 2 * index]);
    sum_.low ^= _mm256_clmulepi64_epi128(text, powers, 0x00);
    sum_.high ^= _mm256_clmulepi64_epi128(text, powers, 0x11);
    sum_.middle ^= _mm256_clmulepi64_epi128(text ^ swap_halves(text),
                                            load_vector(&key_.folded_powers[2 * index]), 0x00);
    // Otherwise the compiler postpones the sums, and runs out of registers.
    asm("" : "+x"(sum_.low), "+x"(sum_.middle), "+x"(sum_.high));
  }

  LISTCAST_VAES_INLINE Vector finish_hash() const {
    return reduce_product({sum_.low, sum_.middle ^ sum_.low ^ sum_.high, sum_.high});
  }

 private:
  const ExpandedKey& key_;
  const uint8_t* chunk_;
  Product sum_;
};

// Encrypts the next counter blocks, and meanwhile hashes the chunk `ciphertext` if `kHashes`.
// `counters` has its bytes reversed.
template <size_t kVectorCount, bool kHashes>
LISTCAST_VAES_INLINE void generate_keystream(const ExpandedKey& key, Vector& counters,
                                             Vector* keystream, const uint8_t* ciphertext,
                                             Vector& hash) {
  ChunkHasher hasher(key, ciphertext);
#pragma GCC unroll 16
  for (size_t round = 0; round <= kRoundCount; ++round) {
    const Vector round_key = _mm256_broadcastsi128_si256(key.round_keys[round]);
#pragma GCC unroll 8
    for (size_t index = 0; index < kVectorCount; ++index) {
      Vector& state = keystream[index];
      if (round == 0) {
        state = reverse_bytes(counters) ^ round_key;
        counters = _mm256_add_epi32(counters, _mm256_set_epi64x(0, 2, 0, 2));
      } else {
        state = round < kRoundCount ? _mm256_aesenc_epi128(state, round_key)
                                    : _mm256_aesenclast_epi128(state, round_key);
      }
    }
    if (kHashes && round < kChunkVectorCount) hasher.run_step(round, hash);
    if (kHashes && round == kChunkVectorCount) hash = hasher.finish_hash();
  }
}

template <bool kHashes>
LISTCAST_VAES_INLINE void transform_chunk(const ExpandedKey& key, Vector& counters,
                                          const uint8_t* input, uint8_t* output,
                                          const uint8_t* ciphertext, Vector& hash) {
  Vector keystream[kChunkVectorCount];
  generate_keystream<kChunkVectorCount, kHashes>(key, counters, keystream, ciphertext, hash);
#pragma GCC unroll 8
  for (size_t index = 0; index < kChunkVectorCount; ++index) {
    const size_t offset = index * kVectorSize;
    store_vector(output + offset, load_vector(input + offset) ^ keystream[index]);
  }
  // Otherwise the compiler copies the whole key out of the loop, to the stack.
  asm("" ::: "memory");
}

LISTCAST_VAES_INLINE Block encrypt_block(const ExpandedKey& key, Block block) {
  block ^= key.round_keys[0];
#pragma GCC unroll 16
  for (size_t round = 1; round < kRoundCount; ++round)
    block = _mm_aesenc_si128(block, key.round_keys[round]);
  return _mm_aesenclast_si128(block, key.round_keys[kRoundCount]);
}

// Encrypts or decrypts `size` bytes, and returns the tag. Both buffers have kTagSize more bytes,
// which it may copy.
template <bool kEncrypts>
LISTCAST_VAES Block transform_text(const ExpandedKey& key, const AeadBackend::Nonce& nonce,
                                   ByteView associated_data, const uint8_t* input, uint8_t* output,
                                   size_t size) {
  // Loads that match the stores of a nonce need not wait for all earlier stores.
  ByteReader reader(nonce);
  const auto head = reader.read<uint32_t>();
  const auto tail = reader.read<uint64_t>();
  const Block first_block = _mm_set_epi64x(static_cast<int64_t>(tail >> 32 | 1ULL << 56),
                                           static_cast<int64_t>(tail << 32 | head));
  Vector counters = _mm256_add_epi32(reverse_bytes(_mm256_broadcastsi128_si256(first_block)),
                                     _mm256_set_epi64x(0, 2, 0, 1));
  Vector hash{};
  for (size_t offset = 0; offset < associated_data.size(); offset += kBlockSize) {
    const Vector block = extend_block(load_padded_block(associated_data.subspan(offset)));
    hash = multiply_blocks(hash ^ reverse_bytes(block), *key.find_power(1));
  }

  // Encryption hashes each chunk beside the next one's rounds.
  const size_t chunk_end = size / kChunkSize * kChunkSize;
  const bool has_unhashed_chunk = kEncrypts && chunk_end > 0;
  if (has_unhashed_chunk) transform_chunk<false>(key, counters, input, output, nullptr, hash);
  for (size_t offset = kEncrypts ? kChunkSize : 0; offset < chunk_end; offset += kChunkSize) {
    transform_chunk<true>(key, counters, input + offset, output + offset,
                          kEncrypts ? output + offset - kChunkSize : input + offset, hash);
  }
  input += chunk_end;
  output += chunk_end;
  const size_t rest_size = size - chunk_end;
  Vector keystream[kChunkVectorCount];
  if (has_unhashed_chunk) {
    generate_keystream<kChunkVectorCount, true>(key, counters, keystream, output - kChunkSize,
                                                hash);
  } else if (rest_size > kChunkSize / 2) {
    generate_keystream<kChunkVectorCount, false>(key, counters, keystream, nullptr, hash);
  } else {
    generate_keystream<kChunkVectorCount / 2, false>(key, counters, keystream, nullptr, hash);
  }

  const auto* keystream_bytes = reinterpret_cast<const uint8_t*>(keystream);
  const Block* power = key.find_power((rest_size + kBlockSize - 1) / kBlockSize + 1);
  Product sum;
  add_product(sum, hash, extend_block(*power));
  size_t offset = 0;
  for (; offset + kVectorSize <= rest_size; offset += kVectorSize, power += 2) {
    const Vector text = load_vector(input + offset);
    const Vector result = text ^ load_vector(keystream_bytes + offset);
    store_vector(output + offset, result);
    add_product(sum, reverse_bytes(kEncrypts ? result : text), load_vector(power));
  }
  for (; offset < rest_size; offset += kBlockSize, ++power) {
    const Block mask =
        _mm_cmpgt_epi8(_mm_set1_epi8(static_cast<char>(rest_size - offset)),
                       _mm_setr_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15));
    const Block text = load_block(input + offset);
    const Block result = text ^ (load_block(keystream_bytes + offset) & mask);
    store_block(output + offset, result);
    add_product(sum, reverse_bytes(extend_block((kEncrypts ? result : text) & mask)),
                extend_block(*power));
  }
  const Block bit_counts = _mm_set_epi64x(static_cast<int64_t>(8 * associated_data.size()),
                                          static_cast<int64_t>(8 * size));
  add_product(sum, extend_block(bit_counts), extend_block(*power));
  return _mm256_castsi256_si128(reverse_bytes(reduce_product(sum))) ^
         encrypt_block(key, first_block);
}

LISTCAST_VAES void expand_key(ByteView secret, ExpandedKey& key) {
  constexpr std::array<int, kRoundCount> kRoundConstants{1, 2, 4, 8, 16, 32, 64, 128, 0x1b, 0x36};
  key.round_keys[0] = load_block(secret.data());
  for (size_t round = 1; round <= kRoundCount; ++round) {
    Block words = key.round_keys[round - 1];
    const Block substituted = _mm_shuffle_epi32(_mm_aeskeygenassist_si128(words, 0), 0xff);
    words ^= _mm_slli_si128(words, 4);
    words ^= _mm_slli_si128(words, 8);
    key.round_keys[round] = words ^ substituted ^ _mm_set1_epi32(kRoundConstants[round - 1]);
  }

  // POLYVAL's key is the reversed hash key times x.
  const Block reversed =
      _mm256_castsi256_si128(reverse_bytes(extend_block(encrypt_block(key, Block{}))));
  const Block carry = _mm_srai_epi32(_mm_shuffle_epi32(reversed, 0xff), 31);
  const Block hash_key = _mm_slli_epi64(reversed, 1) ^
                         _mm_slli_si128(_mm_srli_epi64(reversed, 63), 8) ^
                         (carry & _mm_set_epi64x(kPolynomial, 1));
  Vector power = extend_block(hash_key);
  for (size_t index = kPowerCount; index-- > 0; power = multiply_blocks(power, hash_key)) {
    key.powers[index] = _mm256_castsi256_si128(power);
    if (index > 0)
      key.folded_powers[index - 1] = _mm256_castsi256_si128(power ^ swap_halves(power));
  }
}

class VaesBackend final : public AeadBackend {
 public:
  explicit VaesBackend(ByteView key) { expand_key(key, key_); }
  ~VaesBackend() override { sodium_memzero(&key_, sizeof(key_)); }

  // It reads as many bytes of `input` as `message` has.
  LISTCAST_VAES void seal_copy(const Nonce& nonce, ByteView associated_data, const uint8_t* input,
                               MutableBytes message) const override {
    uint8_t* tag = message.last(kTagSize).data();
    store_block(tag, transform_text<true>(key_, nonce, associated_data, input, message.data(),
                                          message.size() - kTagSize));
  }

  LISTCAST_VAES bool open(const Nonce& nonce, ByteView associated_data,
                          MutableBytes message) const override {
    const Block tag = load_block(message.last(kTagSize).data());
    const Block difference =
        tag ^ transform_text<false>(key_, nonce, associated_data, message.data(), message.data(),
                                    message.size() - kTagSize);
    return _mm_testz_si128(difference, difference) != 0;
  }

 private:
  ExpandedKey key_{};
};

bool agrees_with_openssl(size_t text_size) {
  std::mt19937 random(text_size);
  const auto draw_bytes = [&](size_t size) {
    Bytes bytes(size);
    std::ranges::generate(bytes, std::ref(random));
    return bytes;
  };
  const Bytes key = draw_bytes(kBlockSize);
  const Bytes associated_data = draw_bytes(random() % 50);
  const Bytes input = draw_bytes(text_size + kTagSize);
  AeadBackend::Nonce nonce;
  std::ranges::generate(nonce, std::ref(random));
  const VaesBackend backend(key);
  Bytes expected = input;
  create_openssl_backend(key)->seal(nonce, associated_data, expected);
  Bytes message = input;
  backend.seal(nonce, associated_data, message);
  return message == expected && backend.open(nonce, associated_data, message) &&
         std::equal(input.begin(), input.end() - kTagSize, message.begin());
}

double measure_nanoseconds(const AeadBackend& backend, size_t text_size) {
  constexpr int kRepetitionCount = 1'000'000;
  const Bytes input(text_size + kTagSize);
  Bytes message = input;
  const auto start = std::chrono::steady_clock::now();
  for (int index = 0; index < kRepetitionCount; ++index)
    backend.seal_copy({}, ByteView(input).first(8), input.data(), message);
  const std::chrono::duration<double, std::nano> elapsed = std::chrono::steady_clock::now() - start;
  return elapsed.count() / kRepetitionCount;
}

}  // namespace
}  // namespace listcast::crypto
// NOLINTEND(portability-simd-intrinsics, modernize-avoid-c-arrays)

int main() {
  using namespace listcast::crypto;
  for (size_t text_size = 0; text_size < 1600; ++text_size) {
    if (agrees_with_openssl(text_size)) continue;
    std::printf("the result for %zu bytes differs from OpenSSL's\n", text_size);
    return 1;
  }
  const listcast::Bytes key(16);
  for (const size_t text_size : {60, 150, 700, 1448}) {
    std::printf("%zu bytes: %.0f ns, IPsec-MB %.0f ns\n", text_size,
                measure_nanoseconds(VaesBackend(key), text_size),
                measure_nanoseconds(*create_ipsec_mb_backend(key), text_size));
  }
}
