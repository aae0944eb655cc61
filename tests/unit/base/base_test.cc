#include <gtest/gtest.h>

#include "base/bytes.h"
#include "base/socket_address.h"
#include "base/token_bucket.h"

namespace listcast {
namespace {

TEST(SocketAddressTest, RoundTripsBothFamilies) {
  for (const std::string text : {"192.0.2.1:7000", "[2001:db8::1]:65535", "[::]:0"}) {
    EXPECT_EQ(SocketAddress::parse(text).value().to_string(), text);
  }
  EXPECT_EQ(SocketAddress::parse("127.0.0.1:1"), SocketAddress::from_ipv4(0x7f000001, 1));
}

TEST(SocketAddressTest, RejectsMalformedText) {
  for (const char* text : {"", "192.0.2.1", "192.0.2.1:", "192.0.2.1:65536", "192.0.2.1:1x",
                           "::1:80", "[192.0.2.1]:80", "example.com:80", "[:80"}) {
    EXPECT_FALSE(SocketAddress::parse(text)) << text;
  }
}

TEST(ByteReaderTest, StaysInvalidAfterReadingPastTheEnd) {
  const Bytes bytes{1, 2, 3};
  ByteReader reader(bytes);
  EXPECT_EQ(reader.read<uint16_t>(), 0x0201);
  EXPECT_EQ(reader.read<uint16_t>(), 0);
  EXPECT_TRUE(reader.read_remainder().empty());
  EXPECT_FALSE(reader.is_valid());
}

TEST(TokenBucketTest, RefillsAtItsRateUpToItsCapacity) {
  const TimePoint start{100s};
  TokenBucket bucket(10, 5);
  EXPECT_TRUE(bucket.try_consume(start, 5));
  EXPECT_FALSE(bucket.try_consume(start + 50ms));
  EXPECT_TRUE(bucket.try_consume(bucket.get_available_time(1)));
  EXPECT_DOUBLE_EQ(bucket.get_tokens(start + 1h), 5);
}

TEST(ByteWriterTest, RefusesToWritePastTheEnd) {
  Bytes buffer(8);
  ByteWriter writer(MutableBytes(buffer).first(3));
  writer.write_varint(300);
  EXPECT_THROW(writer.write(uint16_t{0xffff}), std::length_error);
  EXPECT_THROW(writer.write_bytes(as_bytes("ab")), std::length_error);
  EXPECT_EQ(buffer, (Bytes{0xac, 2, 0, 0, 0, 0, 0, 0}));
}

TEST(ByteReaderTest, RejectsTruncatedAndOverlongVarints) {
  for (size_t size = 1; size <= kMaxVarintSize + 1; ++size) {
    Bytes bytes(size, 0xff);
    ByteReader truncated(bytes);
    truncated.read_varint();
    EXPECT_FALSE(truncated.is_valid());
    bytes.back() = 0x7f;
    ByteReader reader(bytes);
    EXPECT_EQ(reader.read_varint(), size <= kMaxVarintSize ? (uint64_t{1} << 7 * size) - 1 : 0);
    EXPECT_EQ(reader.is_valid(), size <= kMaxVarintSize);
  }
}

}  // namespace
}  // namespace listcast
