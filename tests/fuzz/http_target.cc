// The HTTP server's request parser, which may refuse its input only with an HttpError.
#include "http/codec.h"
#include "tests/fuzz/fuzz_target.h"

namespace listcast::fuzz {
namespace {

std::vector<Bytes> make_seeds() {
  return {copy_bytes("POST /v1/calls/a%2Fb?call=a+b&identity=%C3%A9&flag HTTP/1.1\r\n"
                     "Authorization: Bearer token\r\nContent-Length: 12"),
          copy_bytes("GET /signal HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket")};
}

void parse_header(ByteView input) {
  try {
    const http::RequestHeader header =
        http::parse_request_header(std::string(as_text(input)).append(http::kHeaderTerminator));
    check_property(
        header.path.size() <= http::kMaxPathBytes && header.body_size <= http::kMaxRequestBodyBytes,
        "an accepted request is within the size limits");
  } catch (const http::HttpError& error) {
    check_property(error.get_status() / 100 == 4, "a refusal has a 4xx status");
  }
}

[[maybe_unused]] const bool kIsRegistered =
    register_target("http_request", {make_seeds, parse_header});

}  // namespace
}  // namespace listcast::fuzz
