#include <gmock/gmock.h>

#include <atomic>
#include <deque>
#include <future>
#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "admin/admin_server.h"
#include "cluster/generate.h"
#include "cluster/key_roles.h"
#include "tests/unit/http/raw_connection.h"

namespace listcast::admin {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class AdminTest : public testing::Test {
 protected:
  AdminTest() {
    const auto echo_request = [](const HttpRequest& request) {
      return make_json_response({{"path", request.path_parameters},
                                 {"query", request.query},
                                 {"limit", request.get_integer_parameter("limit", 100, 7)},
                                 {"body", request.body},
                                 {"fields", request.header_fields}});
    };
    server.add_route(Method::kGet, "/v1/echo/(.+)", echo_request);
    server.add_route(Method::kPost, "/v1/echo", echo_request);
    server.add_route(Method::kGet, "/v1/fail",
                     [](const HttpRequest&) -> HttpResponse { throw std::logic_error("broken"); });
    server.start();
  }

  // Sends `request` unchanged and returns the start of the response.
  std::string send_raw_request(const std::string& request) const {
    const http::RawConnection connection(server.get_port());
    connection.send_text(request);
    return connection.receive_text(12);
  }

  std::atomic<bool> is_ready = false;
  AdminServer server{{.tokens = {"first", "second"},
                      .check_readiness = [this]() -> std::optional<std::string> {
                        if (is_ready) return std::nullopt;
                        return "recovering";
                      },
                      .collect_metrics =
                          [](MetricsWriter& writer) {
                            writer.add_counter("listcast_a_total", "A.", 1, {{"name", "x\"\ny"}});
                            writer.add_gauge("listcast_b", "B.", 2);
                            writer.add_counter("listcast_a_total", "A.", 3, {{"name", "z"}});
                          }}};
  AdminClient client{"127.0.0.1", server.get_port(), "second", std::chrono::seconds(20)};
};

TEST_F(AdminTest, SeparatesLivenessFromReadiness) {
  client.token = "";
  EXPECT_EQ(client.send_request(Method::kGet, "/healthz").status, 200);
  EXPECT_FALSE(client.is_ready());
  EXPECT_THAT(client.send_request(Method::kGet, "/readyz").body, HasSubstr("recovering"));
  is_ready = true;
  EXPECT_TRUE(client.is_ready());
}

TEST_F(AdminTest, GroupsMetricFamiliesAndEscapesLabels) {
  EXPECT_THAT(client.send_request(Method::kGet, "/metrics").body,
              HasSubstr("# TYPE listcast_a_total counter\nlistcast_a_total{name=\"x\\\"\\ny\"} 1\n"
                        "listcast_a_total{name=\"z\"} 3\n"));
}

TEST_F(AdminTest, AcceptsOnlyCurrentTokens) {
  const auto get_status = [&](const std::string& token) {
    client.token = token;
    return client.send_request(Method::kGet, "/v1/echo/x").status;
  };
  for (const char* token : {"", "firs", "firstt", "FIRST"}) EXPECT_EQ(get_status(token), 401);
  EXPECT_EQ(get_status("first"), 200);
  server.set_tokens({"third", ""});
  EXPECT_EQ(get_status("first"), 401);
  EXPECT_EQ(get_status(""), 401);
  EXPECT_EQ(get_status("third"), 200);
}

TEST_F(AdminTest, ClientNeverSendsItsTokenAndItsRequestsCannotBeReplayed) {
  const auto authorization =
      client.get_json("/v1/echo/x")["fields"]["authorization"].get<std::string>();
  EXPECT_THAT(authorization, testing::Not(HasSubstr(client.token)));
  EXPECT_EQ(
      send_raw_request("GET /v1/echo/x HTTP/1.1\r\nAuthorization: " + authorization + "\r\n\r\n"),
      "HTTP/1.1 401");
}

TEST(AdminClientTest, SendsNoTokenToAServerWithoutSignatures) {
  http::Server server({});
  server.add_route({.pattern = "/"}, [](const HttpRequest& request) {
    const std::string token(get_bearer_token(request));
    return HttpResponse{.status = token.empty() ? 401 : 200, .body = token};
  });
  server.start();
  const auto fetch_token = [&](const std::string& token) {
    return AdminClient{"127.0.0.1", server.get_port(), token, 20s}
        .send_request(Method::kGet, "/")
        .body;
  };
  SeededRandom random(1);
  const std::string token = cluster::generate_keys(random).admin.front();
  EXPECT_EQ(fetch_token(token), "");
  EXPECT_EQ(fetch_token(cluster::derive_gateway_key(token)), "");
  EXPECT_EQ(fetch_token("0123abcd"), "");
}

TEST(SignatureVerifierTest, AcceptsASignatureOnlyForItsRequestAndUntilItsNonceExpires) {
  constexpr Duration kInterval = SignatureVerifier::kNonceInterval;
  const std::vector<std::string> tokens = {"first", "second"};
  SignatureVerifier verifier;
  const TimePoint start(1s);
  const std::string nonce = parse_challenge(verifier.make_challenge(start)).value_or("");
  const auto verify_at = [&](Duration age, const std::string& token, const char* request_line) {
    return verifier.verify_request(start + age, tokens, sign_request(token, nonce, "GET /a"),
                                   request_line);
  };
  EXPECT_TRUE(verify_at(0s, "second", "GET /a"));
  EXPECT_FALSE(verify_at(0s, "third", "GET /a"));
  EXPECT_FALSE(verify_at(0s, "second", "DELETE /a"));
  EXPECT_NE(parse_challenge(verifier.make_challenge(start + kInterval)), nonce);
  EXPECT_TRUE(verify_at(kInterval, "first", "GET /a"));
  EXPECT_FALSE(verify_at(2 * kInterval, "first", "GET /a"));
}

TEST_F(AdminTest, PreservesSpecialCharacters) {
  const std::string text = "a/b c+d&e=f?g#h%41\xc3\xa9";
  const nlohmann::json response =
      client.get_json("/v1/echo/" + encode_url_component(text), {{"name", text}});
  EXPECT_EQ(response["path"][0], text);
  EXPECT_EQ(response["query"]["name"], text);
  EXPECT_EQ(client.request_json(Method::kPost, "/v1/echo", {}, text)["body"], text);
}

TEST_F(AdminTest, ReportsErrorsWithTheirCause) {
  EXPECT_THAT(
      [&] {
        client.get_json("/v1/echo/x", {{"limit", "101"}});
      },
      testing::ThrowsMessage<HttpError>(HasSubstr("from 0 to 100, got '101'")));
  EXPECT_EQ(client.send_request(Method::kGet, "/v1/fail").status, 500);
  EXPECT_EQ(client.send_request(Method::kGet, "/v1/%ff").status, 404);
  EXPECT_EQ(client.send_request(Method::kDelete, "/v1/echo").status, 405);
  server.stop();
  EXPECT_THAT([&] { client.get_json("/healthz"); },
              testing::Throws<HttpError>(testing::Property(&HttpError::get_status, 0)));
}

TEST_F(AdminTest, RefusesOversizedRequestsBeforeReadingTheBody) {
  const std::string start = "POST /v1/echo HTTP/1.1\r\nauthorization: bearer first\r\n";
  EXPECT_THAT(send_raw_request(start + "\r\n"), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(send_raw_request(start + "Content-Length: 65537\r\n\r\n"),
              StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(send_raw_request(start + "Transfer-Encoding: chunked\r\n\r\n"),
              StartsWith("HTTP/1.1 411"));
  EXPECT_EQ(client.send_request(Method::kGet, "/v1/echo/" + std::string(2000, 'x')).status, 414);
}

TEST_F(AdminTest, RefusesAnEndlessRequestLineOrHeader) {
  EXPECT_EQ(send_raw_request("GET /" + std::string(100'000, 'x')), "HTTP/1.1 414");
  std::string header = "GET /healthz HTTP/1.1\r\n";
  while (header.size() < 100'000) header += "X-Header: 1\r\n";
  EXPECT_EQ(send_raw_request(header), "HTTP/1.1 431");

  const http::RawConnection connection(server.get_port());
  const std::string mebibyte(1024 * 1024, 'x');
  int sent_count = 0;
  while (sent_count < 100 && connection.send_text(mebibyte)) ++sent_count;
  EXPECT_LT(sent_count, 100);
}

TEST_F(AdminTest, AnswersBesideSlowConnections) {
  std::deque<http::RawConnection> connections;
  for (int index = 0; index < 100; ++index) {
    connections.emplace_back(server.get_port()).send_text("GET /metrics HTTP/1.1\r\nX: ");
  }
  client.timeout = std::chrono::seconds(8);
  EXPECT_EQ(client.send_request(Method::kGet, "/v1/echo/x").status, 200);
}

TEST_F(AdminTest, AnswersHealthChecksWhileEveryThreadIsBlocked) {
  std::promise<void> start_event;
  std::promise<void> release_event;
  AdminServer blocked_server({.thread_count = 1, .collect_metrics = [&](MetricsWriter&) {
                                start_event.set_value();
                                release_event.get_future().wait();
                              }});
  blocked_server.start();
  client.port = blocked_server.get_port();
  const http::RawConnection connection(client.port);
  connection.send_text("GET /metrics HTTP/1.1\r\n\r\n");
  start_event.get_future().wait();
  EXPECT_NO_THROW(client.get_json("/healthz"));
  release_event.set_value();
  EXPECT_EQ(connection.receive_status(), 200);
}

TEST_F(AdminTest, RefusesAPortInUse) {
  EXPECT_THAT(
      [&] { AdminServer({.port = server.get_port()}); },
      testing::ThrowsMessage<std::runtime_error>(HasSubstr(std::to_string(server.get_port()))));
}

}  // namespace
}  // namespace listcast::admin
