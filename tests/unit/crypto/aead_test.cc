#include "crypto/aead.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "crypto/backends/aead_backend.h"

namespace listcast::crypto {
namespace {

TEST(AeadTest, AgreesWithThePortableBackendAndRejectsChanges) {
  SeededRandom random(1);
  for (const size_t key_size : {16, 32}) {
    const Bytes key(key_size, 7);
    for (const size_t text_size : {0, 1, 100, 1448}) {
      Bytes message(text_size + kTagSize);
      random.fill(message);
      Bytes expected = message;
      Aead(key).seal(5, as_bytes("header"), message);
      AeadBackend::Nonce nonce{};
      nonce.back() = 5;
      create_openssl_backend(key)->seal(nonce, as_bytes("header"), expected);
      ASSERT_EQ(message, expected);
      EXPECT_TRUE(Aead(key).open(5, as_bytes("header"), message));
      expected[0] ^= 1;
      EXPECT_FALSE(Aead(key).open(5, as_bytes("header"), expected));
    }
  }
  EXPECT_THROW(Aead(Bytes(24)), std::invalid_argument);
}

}  // namespace
}  // namespace listcast::crypto
