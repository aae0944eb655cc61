// TLS and WebSocket routes, with Beast's own client and with AsyncClient.
#include <gmock/gmock.h>
#include <openssl/pem.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/beast/websocket/ssl.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <future>
#include <list>

#include "http/async_client.h"
#include "http/handshake_queue.h"
#include "http/server.h"
#include "io/temporary_directory.h"
#include "tests/unit/http/raw_connection.h"

namespace listcast::http {
namespace {

namespace asio = boost::asio;
namespace websocket = boost::beast::websocket;
using namespace std::chrono_literals;
using testing::HasSubstr;
using Client = websocket::stream<asio::ssl::stream<asio::ip::tcp::socket>, false>;

constexpr auto kUpgradeRequest =
    "GET /rooms/a?token=1 HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
    "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n";

// Writes a self-signed certificate and its key to one file.
std::filesystem::path write_certificate(const std::filesystem::path& path) {
  const std::shared_ptr<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const std::shared_ptr<X509> certificate(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -3600);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_NAME* name = X509_get_subject_name(certificate.get());
  X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC,
                             reinterpret_cast<const uint8_t*>("localhost"), -1, -1, 0);
  X509_set_issuer_name(certificate.get(), name);
  X509_set_pubkey(certificate.get(), key.get());
  X509_sign(certificate.get(), key.get(), EVP_sha256());
  const std::shared_ptr<BIO> file(BIO_new_file(path.c_str(), "w"), BIO_free);
  PEM_write_bio_X509(file.get(), certificate.get());
  PEM_write_bio_PrivateKey(file.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  return path;
}

// Returns "closed" and the status if the connection ends instead.
std::string read_message(Client& client) {
  std::string message;
  auto buffer = asio::dynamic_buffer(message);
  boost::system::error_code error;
  client.read(buffer, error);
  return error ? "closed " + std::to_string(client.reason().code) : message;
}

std::string exchange_messages(Client& client, const std::string& message) {
  client.write(asio::buffer(message));
  return read_message(client);
}

class WebSocketTest : public testing::Test {
 protected:
  void start_server(const ServerOptions& options) {
    server = std::make_unique<Server>(options);
    server->add_route({.pattern = "/"}, [](const auto&) { return HttpResponse{.body = "page"}; });
    server->add_websocket_route(
        {.pattern = "/rooms/(.+)",
         .check_access = [](const HttpRequest& request) { request.get_parameter("token"); }},
        std::bind_front(&WebSocketTest::open_room, this));
    server->start();
  }

  // Echoes each message after the room's name. The promises are about room "a".
  WebSocketCallbacks open_room(const HttpRequest& request,
                               const std::shared_ptr<WebSocket>& socket) {
    const std::string room = request.path_parameters[0];
    if (room == "a") {
      socket->mark_authorized();
      opened_socket.set_value(socket);
    }
    return {[=, this](std::string_view message) {
              if (message == "throw") throw std::runtime_error("requested by the test");
              if (message == "count") return void(++counted_message_count);
              socket->send_text(room + ":" + std::string(message));
            },
            [=, this] {
              if (room == "a") close_event.set_value();
            },
            [=] {
              if (room == "explain") socket->send_text("too large");
            }};
  }

  std::atomic<int> counted_message_count = 0;

  Client connect_tls() {
    tls_context.load_verify_file(certificate_file);
    tls_context.set_verify_mode(asio::ssl::verify_peer);
    Client client(context, tls_context);
    client.next_layer().next_layer().connect(
        {asio::ip::address_v4::loopback(), server->get_port()});
    client.next_layer().handshake(asio::ssl::stream_base::client);
    return client;
  }

  Client open_websocket(const std::string& target = "/rooms/a?token=1") {
    Client client = connect_tls();
    client.handshake("localhost", target);
    return client;
  }

  bool wait_for_close_callback() {
    return close_event.get_future().wait_for(20s) == std::future_status::ready;
  }

  io::TemporaryDirectory directory;
  std::filesystem::path certificate_file = write_certificate(directory.get_path() / "a.pem");
  TlsOptions tls{certificate_file, certificate_file};
  asio::io_context context;
  asio::ssl::context tls_context{asio::ssl::context::tls_client};
  std::promise<std::shared_ptr<WebSocket>> opened_socket;
  std::promise<void> close_event;
  std::unique_ptr<Server> server;
};
using TlsTest = WebSocketTest;

TEST_F(TlsTest, ServesRequestsBesideStalledAndInvalidHandshakes) {
  start_server({.tls = tls, .request_timeout = 1h});
  const RawConnection stalled(server->get_port());
  stalled.send_text("\x16\x03");
  const RawConnection plain(server->get_port());
  plain.send_text("GET / HTTP/1.1\r\n\r\n");
  EXPECT_EQ(plain.receive_status(), 0);

  Client client = connect_tls();
  asio::write(client.next_layer(), asio::buffer(std::string("GET / HTTP/1.0\r\n\r\n")));
  std::string response;
  boost::system::error_code error;
  asio::read(client.next_layer(), asio::dynamic_buffer(response), error);
  EXPECT_EQ(error, asio::error::eof);
  EXPECT_THAT(response, testing::EndsWith("\r\n\r\npage"));
}

TEST_F(TlsTest, BurstOfMessagesArrivesInOrderAcrossKeyUpdates) {
  start_server({.tls = tls});
  Client client = open_websocket();
  const std::shared_ptr<WebSocket> socket = opened_socket.get_future().get();
  for (const size_t size : {1, 100, 2047, 16'384, 40'000}) {
    for (char letter = 'a'; letter <= 'h'; ++letter) socket->send_text(std::string(size, letter));
    ASSERT_EQ(SSL_key_update(client.next_layer().native_handle(), SSL_KEY_UPDATE_REQUESTED), 1);
    client.write(asio::buffer(std::string(size, 'z')));
    for (char letter = 'a'; letter <= 'h'; ++letter)
      ASSERT_TRUE(read_message(client) == std::string(size, letter)) << size;
    ASSERT_TRUE(read_message(client) == "a:" + std::string(size, 'z')) << size;
  }
}

TEST_F(TlsTest, ClosesAStalledHandshake) {
  start_server({.tls = tls, .request_timeout = 100ms});
  EXPECT_TRUE(RawConnection(server->get_port()).wait_for_close());
}

TEST_F(TlsTest, NamesAnUnusableKeyFile) {
  for (const auto& key_file :
       {directory.get_path() / "absent.pem", write_certificate(directory.get_path() / "b.pem")}) {
    tls.private_key_file = key_file;
    EXPECT_THAT([&] { Server({.tls = tls}); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr(key_file)));
  }
}

TEST_F(WebSocketTest, ExchangesMessagesInOrderAndClosesAfterTheLast) {
  start_server({.tls = tls});
  Client client = open_websocket();
  EXPECT_EQ(exchange_messages(client, "offer"), "a:offer");
  const std::shared_ptr<WebSocket> socket = opened_socket.get_future().get();
  for (int index = 0; index < 100; ++index) socket->send_text(std::to_string(index));
  socket->close();
  for (int index = 0; index < 100; ++index) EXPECT_EQ(read_message(client), std::to_string(index));
  EXPECT_EQ(read_message(client), "closed 1000");
  EXPECT_TRUE(wait_for_close_callback());
}

TEST_F(WebSocketTest, ChecksAccessAndTheConnectionLimitBeforeTheUpgrade) {
  start_server({.tls = tls, .max_connection_count = 1, .max_websocket_count = 1});
  EXPECT_THROW(open_websocket("/rooms/b"), boost::system::system_error);
  Client client = open_websocket();
  EXPECT_THROW(open_websocket("/rooms/b?token=1"), boost::system::system_error);
  EXPECT_EQ(exchange_messages(client, "open"), "a:open");
}

TEST_F(WebSocketTest, BlockedHandshakeRunnerDelaysNoOpenConnection) {
  asio::thread_pool runner(1);
  std::atomic<int> step_count = 0;
  start_server({.tls = tls, .run_handshake_step = [&](HandshakeStep step, bool) {
                  asio::post(runner, std::bind_front(std::move(step), false));
                  ++step_count;
                  step_count.notify_one();
                }});
  Client client = open_websocket();
  std::promise<void> release;
  asio::post(runner, [&] { release.get_future().wait(); });
  const int previous_count = step_count;
  auto second_client = std::async([&] { return open_websocket("/rooms/b?token=1"); });
  step_count.wait(previous_count);
  EXPECT_EQ(exchange_messages(client, "open"), "a:open");
  EXPECT_EQ(second_client.wait_for(0s), std::future_status::timeout);
  release.set_value();
  Client opened_client = second_client.get();
  EXPECT_EQ(exchange_messages(opened_client, "open"), "b:open");
  server->stop();
}

TEST_F(WebSocketTest, BlockedHandshakeRunnerHasABoundedBacklog) {
  constexpr size_t kMaxConnectionCount = 2 * HandshakeQueue::kMaxRunningStepCount;
  asio::thread_pool runner(1);
  std::promise<void> release;
  asio::post(runner, [&] { release.get_future().wait(); });
  std::atomic<size_t> step_count = 0;
  start_server({.tls = tls,
                .run_handshake_step =
                    [&](HandshakeStep step, bool) {
                      asio::post(runner, std::bind_front(std::move(step), false));
                      ++step_count;
                    },
                .request_timeout = 1h,
                .max_connection_count = kMaxConnectionCount});
  std::list<RawConnection> peers;
  for (size_t index = 0; index < 4 * kMaxConnectionCount; ++index) {
    // The first bytes of a ClientHello.
    peers.emplace_back(server->get_port()).send_text("\x16\x03");
    while (step_count < std::min(peers.size(), HandshakeQueue::kMaxRunningStepCount))
      std::this_thread::yield();
  }
  // The oldest ones are closed, whether their steps run or wait.
  EXPECT_TRUE(peers.front().wait_for_close());
  EXPECT_TRUE(std::next(peers.begin(), 2 * kMaxConnectionCount)->wait_for_close());
  EXPECT_EQ(step_count, HandshakeQueue::kMaxRunningStepCount);

  // Its first step follows all that wait, and it has at most two more. Closed ones never run.
  auto client = std::async([&] { return open_websocket(); });
  release.set_value();
  Client opened_client = client.get();
  EXPECT_EQ(exchange_messages(opened_client, "open"), "a:open");
  EXPECT_LE(step_count, HandshakeQueue::kMaxRunningStepCount + 2 * kMaxConnectionCount + 3);
  server->stop();
}

TEST_F(WebSocketTest, RefusedHandshakeStepClosesOnlyItsConnection) {
  std::atomic<int> first_step_count = 0;
  start_server({.tls = tls, .run_handshake_step = [&](const HandshakeStep& step, bool is_first) {
                  step(is_first && ++first_step_count == 1);
                }});
  EXPECT_THROW(connect_tls(), boost::system::system_error);
  Client client = open_websocket();
  EXPECT_EQ(exchange_messages(client, "open"), "a:open");
  EXPECT_EQ(first_step_count, 2);
}

TEST_F(WebSocketTest, ClosesOnAnOversizedMessageOrAnException) {
  start_server({.tls = tls});
  Client client = open_websocket();
  const std::string largest_message(kMaxWebSocketMessageBytes, 'x');
  EXPECT_EQ(exchange_messages(client, largest_message), "a:" + largest_message);
  EXPECT_EQ(exchange_messages(client, largest_message + 'x'), "closed 1009");
  Client second_client = open_websocket("/rooms/b?token=1");
  EXPECT_EQ(exchange_messages(second_client, "throw"), "closed 1011");
}

TEST_F(WebSocketTest, ExplainsAnOversizedMessageBeforeClosing) {
  start_server({.tls = tls});
  Client client = open_websocket("/rooms/explain?token=1");
  EXPECT_EQ(exchange_messages(client, std::string(3 * kMaxWebSocketMessageBytes, 'x')),
            "too large");
  EXPECT_EQ(read_message(client), "closed 1009");
}

TEST_F(WebSocketTest, UnauthorizedConnectionsKeepNobodyOut) {
  start_server({.tls = tls, .max_websocket_count = 5});
  Client authorized = open_websocket();
  Client pending = open_websocket("/rooms/b?token=1");
  EXPECT_EQ(exchange_messages(pending, "join"), "b:join");
  std::list<Client> silent_clients;
  for (int index = 0; index < 10; ++index)
    silent_clients.push_back(open_websocket("/rooms/c?token=1"));
  EXPECT_THAT(read_message(silent_clients.front()), testing::StartsWith("closed"));
  EXPECT_EQ(exchange_messages(authorized, "open"), "a:open");
  EXPECT_EQ(exchange_messages(pending, "open"), "b:open");
}

TEST_F(WebSocketTest, DisconnectsAPeerThatAnswersNoPing) {
  start_server({.websocket_idle_timeout = 500ms});
  const RawConnection connection(server->get_port());
  connection.send_text(kUpgradeRequest);
  EXPECT_EQ(connection.receive_status(), 101);
  EXPECT_TRUE(connection.wait_for_close());
  EXPECT_TRUE(wait_for_close_callback());
}

TEST_F(WebSocketTest, DisconnectsAPeerThatDoesNotRead) {
  start_server({.websocket_idle_timeout = 1h});
  const RawConnection connection(server->get_port());
  connection.send_text(kUpgradeRequest);
  const std::shared_ptr<WebSocket> socket = opened_socket.get_future().get();
  for (int index = 0; index < 1000; ++index) socket->send_text(std::string(60'000, 'x'));
  EXPECT_TRUE(wait_for_close_callback());
}

TEST_F(WebSocketTest, SocketOutlivesItsServer) {
  start_server({.tls = tls, .websocket_idle_timeout = 1h});
  Client client = open_websocket();
  const std::shared_ptr<WebSocket> socket = opened_socket.get_future().get();
  server.reset();
  EXPECT_TRUE(wait_for_close_callback());
  socket->send_text("late");
  socket->close();
  EXPECT_THAT(read_message(client), testing::StartsWith("closed"));
}

class AsyncClientTest : public WebSocketTest {
 protected:
  void SetUp() override { start_server({.tls = tls}); }

  Url make_url(const std::string& host, const std::string& path) const {
    return Url::parse("https://" + host + ":" + std::to_string(server->get_port()))
        .append_path(path);
  }

  // Returns the body, or "error: " and the error.
  static std::string fetch_body(const std::filesystem::path& ca_file, const Url& url,
                                size_t max_size = 1000) {
    std::promise<std::string> result;
    AsyncClient client(ca_file);
    client.fetch_body(
        url, max_size, 20s, [&](const std::string& body) { result.set_value(body); },
        [&](const std::string& error) { result.set_value("error: " + error); });
    return result.get_future().get();
  }
};

TEST_F(AsyncClientTest, FetchesOnlyFromATrustedCertificateOfTheHost) {
  EXPECT_EQ(fetch_body(certificate_file, make_url("localhost", "/")), "page");
  EXPECT_THAT(fetch_body(certificate_file, make_url("127.0.0.1", "/")),
              HasSubstr("certificate is not accepted: IP address mismatch"));
  EXPECT_THAT(fetch_body({}, make_url("localhost", "/")), HasSubstr("self-signed certificate"));
  EXPECT_THROW(AsyncClient(directory.get_path() / "absent.pem"), std::invalid_argument);
}

TEST_F(AsyncClientTest, ReportsAnErrorStatusAndAnOversizedBody) {
  EXPECT_THAT(fetch_body(certificate_file, make_url("localhost", "/absent")),
              HasSubstr("status 404"));
  EXPECT_EQ(fetch_body(certificate_file, make_url("localhost", "/"), 3),
            "error: body limit exceeded");
}

TEST_F(AsyncClientTest, ExchangesMessagesOnAWebSocketThatOutlivesTheClient) {
  std::promise<std::string> result;
  std::shared_ptr<WebSocket> client_socket;
  AsyncClient client(certificate_file);
  client.open_websocket(
      make_url("localhost", "/rooms/a?token=1"), 20s,
      [&](const HttpRequest&, const std::shared_ptr<WebSocket>& socket) {
        (client_socket = socket)->send_binary("hello");
        return WebSocketCallbacks{[&](auto message) { result.set_value(std::string(message)); }};
      },
      [&](const std::string& error) { result.set_value(error); });
  ASSERT_EQ(result.get_future().get(), "a:hello");
  client.stop();
  client_socket->send_binary("ignored");
  EXPECT_TRUE(wait_for_close_callback());
}

TEST_F(AsyncClientTest, StopWritesTheQueuedMessages) {
  std::promise<void> open_event;
  AsyncClient client(certificate_file);
  client.open_websocket(
      make_url("localhost", "/rooms/a?token=1"), 20s,
      [&](const HttpRequest&, const std::shared_ptr<WebSocket>& socket) {
        for (int index = 0; index < 10; ++index) socket->send_binary("count");
        open_event.set_value();
        std::this_thread::sleep_for(100ms);
        return WebSocketCallbacks{};
      },
      [&](const std::string&) { open_event.set_value(); });
  open_event.get_future().wait();
  client.stop();
  ASSERT_TRUE(wait_for_close_callback());
  EXPECT_EQ(counted_message_count, 10);
}

TEST(UrlTest, ParsesHostsPortsAndPaths) {
  const Url url = Url::parse("HTTPS://[2001:db8::1]/a%20b/#key");
  EXPECT_EQ(std::tie(url.host, url.port, url.fragment), std::tuple("2001:db8::1", 443, "key"));
  EXPECT_EQ(url.append_path("/c").to_string(), "https://[2001:db8::1]/a%20b/c");
  for (const char* text : {"", "example.com", "ftp://example.com", "https://", "https://a:99999",
                           "https://user@example.com", "https://example.com/?query"}) {
    EXPECT_THROW(Url::parse(text), std::invalid_argument) << text;
  }
}

}  // namespace
}  // namespace listcast::http
