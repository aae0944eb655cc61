#include <gtest/gtest.h>

#include "link/datagram_cipher.h"

namespace listcast::link {
namespace {

class RekeyingTest : public ::testing::Test {
 protected:
  Bytes seal_datagram(uint64_t counter) {
    Bytes datagram(100);
    sender.seal_datagram({}, counter, datagram);
    return datagram;
  }
  bool open_datagram(uint64_t counter, Bytes datagram) {
    return receiver.open_datagram(counter, datagram);
  }

  DatagramCipher sender{Key{1}};
  DatagramCipher receiver{Key{1}};
};

TEST_F(RekeyingTest, SameNonceGivesAnotherCiphertextInTheNextGeneration) {
  const Bytes before = seal_datagram(kMtuProbeNonceBase);
  seal_datagram(kDatagramsPerKey - 1);
  EXPECT_EQ(seal_datagram(kMtuProbeNonceBase), before);
  seal_datagram(kDatagramsPerKey);
  EXPECT_NE(seal_datagram(kMtuProbeNonceBase), before);
}

TEST_F(RekeyingTest, AcceptsReorderingAcrossOneKeyChangeOnly) {
  const Bytes oldest = seal_datagram(0);
  for (uint64_t counter = kDatagramsPerKey; counter < 6 * kDatagramsPerKey;
       counter += kDatagramsPerKey) {
    const Bytes overtaken = seal_datagram(counter - 1);
    EXPECT_TRUE(open_datagram(counter, seal_datagram(counter)));
    EXPECT_TRUE(open_datagram(counter - 1, overtaken));
    EXPECT_EQ(open_datagram(0, oldest), counter == kDatagramsPerKey);
  }
}

TEST_F(RekeyingTest, CorruptDatagramsDoNotAdvanceTheKey) {
  EXPECT_FALSE(open_datagram(kDatagramsPerKey, Bytes(100)));
  EXPECT_FALSE(open_datagram(2 * kDatagramsPerKey, Bytes(100)));
  EXPECT_TRUE(open_datagram(0, seal_datagram(0)));
}

}  // namespace
}  // namespace listcast::link
