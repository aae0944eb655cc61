#include "crypto/keys.h"

#include <gtest/gtest.h>
#include <sodium.h>

#include <algorithm>

namespace listcast::crypto {
namespace {

// Release 0.1.0 derived every key with libsodium.
TEST(HmacTest, MatchesLibsodiumForEverySplitOfTheInput) {
  SeededRandom random(1);
  for (size_t size = 0; size <= 130; ++size) {
    Key key;
    Bytes input(size);
    std::ranges::generate(key, std::ref(random));
    std::ranges::generate(input, std::ref(random));
    Key expected;
    crypto_auth_hmacsha256(expected.data(), input.data(), input.size(), key.data());
    for (size_t first_size = 0; first_size <= size; ++first_size) {
      const ByteView bytes(input);
      ASSERT_EQ(compute_hmac(key, bytes.first(first_size), bytes.subspan(first_size)), expected);
    }
  }
}

}  // namespace
}  // namespace listcast::crypto
