#include "webrtc/stun.h"

#include <netinet/in.h>

#include <cstdarg>

// The options that the library was built with.
#define HAVE_INET6
#define HAVE_INTTYPES_H
#define HAVE_STDBOOL_H
#include <re.h>

namespace listcast::webrtc {
namespace {

constexpr size_t kMaxRequestSize = 1280;

std::shared_ptr<mbuf> allocate_buffer() {
  mbuf* buffer = mbuf_alloc(kMaxRequestSize);
  if (buffer == nullptr) throw std::bad_alloc();
  return {buffer, mem_deref};
}

}  // namespace

std::optional<BindingRequest> BindingRequest::parse(ByteView datagram) {
  if (datagram.size() < STUN_HEADER_SIZE || datagram.size() > kMaxRequestSize) return std::nullopt;
  const std::shared_ptr<mbuf> buffer = allocate_buffer();
  mbuf_write_mem(buffer.get(), datagram.data(), datagram.size());
  buffer->pos = 0;
  stun_msg* message = nullptr;
  stun_unknown_attr unknown_attributes{};
  if (stun_msg_decode(&message, buffer.get(), &unknown_attributes) != 0) return std::nullopt;
  BindingRequest request;
  request.message_ = {message, mem_deref};
  if (stun_msg_class(message) != STUN_CLASS_REQUEST ||
      stun_msg_method(message) != STUN_METHOD_BINDING ||
      stun_msg_attr(message, STUN_ATTR_USERNAME) == nullptr) {
    return std::nullopt;
  }
  return request;
}

std::string_view BindingRequest::get_username_fragment() const {
  const std::string_view username = stun_msg_attr(message_.get(), STUN_ATTR_USERNAME)->v.username;
  return username.substr(0, username.find(':'));
}

bool BindingRequest::has_valid_integrity(std::string_view password) const {
  return stun_msg_chk_mi(message_.get(), as_bytes(password).data(), password.size()) == 0;
}

Bytes BindingRequest::encode_response(const SocketAddress& source,
                                      std::string_view password) const {
  sa address{};
  if (source.is_ipv4()) {
    sa_set_in(&address, source.get_ipv4(), source.port);
  } else {
    sa_set_in6(&address, source.ip.data(), source.port);
  }
  const std::shared_ptr<mbuf> buffer = allocate_buffer();
  stun_msg_encode(buffer.get(), STUN_METHOD_BINDING, STUN_CLASS_SUCCESS_RESP,
                  stun_msg_tid(message_.get()), nullptr, as_bytes(password).data(), password.size(),
                  /*fp=*/true, 0, 1, STUN_ATTR_XOR_MAPPED_ADDR, &address);
  return {buffer->buf, buffer->buf + buffer->end};
}

Bytes encode_binding_request(const std::string& username, std::string_view password,
                             Random& random) {
  constexpr uint32_t kPeerReflexivePriority = 0x6e0001ff;
  constexpr uint64_t kTieBreaker = UINT64_MAX;
  std::array<uint8_t, STUN_TID_SIZE> transaction_id{};
  random.fill(transaction_id);
  const std::shared_ptr<mbuf> buffer = allocate_buffer();
  // The value of USE-CANDIDATE only has to be non-null.
  stun_msg_encode(buffer.get(), STUN_METHOD_BINDING, STUN_CLASS_REQUEST, transaction_id.data(),
                  nullptr, as_bytes(password).data(), password.size(), /*fp=*/true, 0, 4,
                  STUN_ATTR_USERNAME, username.c_str(), STUN_ATTR_PRIORITY, &kPeerReflexivePriority,
                  STUN_ATTR_CONTROLLING, &kTieBreaker, STUN_ATTR_USE_CAND, "");
  return {buffer->buf, buffer->buf + buffer->end};
}

}  // namespace listcast::webrtc
