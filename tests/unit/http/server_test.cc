#include "http/server.h"

#include <gmock/gmock.h>

#include <deque>
#include <semaphore>
#include <thread>

#include "http/client.h"
#include "http/codec.h"
#include "tests/unit/http/raw_connection.h"

namespace listcast::http {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr size_t kLargeBodyBytes = 32 * 1024 * 1024;

class ServerTest : public testing::Test {
 protected:
  ~ServerTest() override { handler_permits.release(100); }

  void start_server(const ServerOptions& options = {}) {
    server = std::make_unique<Server>(options);
    const auto echo_body = [](const HttpRequest& request) {
      return HttpResponse{.body = "<" + request.body + ">"};
    };
    server->add_route({Method::kPost, "/echo"}, echo_body);
    server->add_route({.pattern = "/inline"}, echo_body, Execution::kEventLoop);
    server->add_route({.pattern = "/query"}, [](const HttpRequest& request) {
      return HttpResponse{.body = request.get_parameter("a b")};
    });
    server->add_route({.pattern = "/large"}, [](const HttpRequest&) {
      return HttpResponse{.body = std::string(kLargeBodyBytes, 'x')};
    });
    server->add_route({.pattern = "/block"}, [this](const HttpRequest&) {
      started_handlers.release();
      handler_permits.acquire();
      return HttpResponse{};
    });
    server->add_route({.pattern = "/private", .check_access = [](const HttpRequest&) {}},
                      echo_body);
    server->start();
  }

  RawConnection& open_connection(std::string_view text) {
    connections.emplace_back(server->get_port()).send_text(text);
    return connections.back();
  }

  HttpResponse fetch_path(const std::string& path, std::chrono::milliseconds timeout = 20s) const {
    return send_request(
        {.host = "127.0.0.1", .port = server->get_port(), .path = path, .timeout = timeout});
  }

  std::counting_semaphore<> started_handlers{0};
  std::counting_semaphore<> handler_permits{0};
  std::deque<RawConnection> connections;
  std::unique_ptr<Server> server;
};

TEST_F(ServerTest, AnswersPipelinedRequestsOnOneConnection) {
  start_server();
  const std::string responses = open_connection(
                                    "POST /echo HTTP/1.1\r\nContent-Length: 3\r\n\r\none"
                                    "HEAD /inline HTTP/1.1\r\n\r\n"
                                    "GET /query?a+b=c+d%2B HTTP/1.1\r\nConnection: close\r\n\r\n")
                                    .receive_text(4096);
  EXPECT_THAT(responses, HasSubstr("\r\n\r\n<one>HTTP/1.1 200"));
  EXPECT_THAT(responses, HasSubstr("\r\n\r\nHTTP/1.1 200"));
  EXPECT_THAT(responses, testing::EndsWith("\r\n\r\nc d+"));
}

TEST_F(ServerTest, AcceptsRequestsUpToTheSizeLimits) {
  start_server();
  const std::string body(kMaxRequestBodyBytes, 'x');
  ClientRequest request{"127.0.0.1", server->get_port(), Method::kPost, "/echo", {}, {}, body, 20s};
  EXPECT_EQ(send_request(request).body, "<" + body + ">");
  request.body += 'x';
  EXPECT_EQ(send_request(request).status, 413);

  std::string header = "GET /inline HTTP/1.1\r\nX: ";
  header.resize(kMaxHeaderBytes - kHeaderTerminator.size(), 'x');
  EXPECT_EQ(open_connection(header + "\r\n\r\n").receive_status(), 200);
  EXPECT_EQ(open_connection(header + "x\r\n\r\n").receive_status(), 431);
}

TEST_F(ServerTest, RefusesMalformedRequests) {
  start_server();
  for (const std::string header :
       {"", "GET", "GET /%zz HTTP/1.1", "GET /inline HTTP/9.9", "GET /inline HTTP/1.1\r\nno colon",
        "POST /echo HTTP/1.1\r\nContent-Length: -1",
        "POST /echo HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2"}) {
    EXPECT_EQ(open_connection(header + "\r\n\r\n").receive_status(), 400) << header;
  }
}

TEST_F(ServerTest, ClosesAConnectionAtTheRequestDeadlineDespiteProgress) {
  start_server({.request_timeout = 200ms});
  EXPECT_TRUE(open_connection("").wait_for_close());
  for (const char* start :
       {"GET /inline HTTP/1.1\r\nX: ", "POST /echo HTTP/1.1\r\nContent-Length: 9999\r\n\r\n"}) {
    const RawConnection& connection = open_connection(start);
    int sent_count = 0;
    while (++sent_count < 1000 && connection.send_text("x")) std::this_thread::sleep_for(10ms);
    EXPECT_LT(sent_count, 1000) << start;
  }
}

TEST_F(ServerTest, ClosesTheOldestWaitingConnectionAtTheLimit) {
  start_server({.request_timeout = 1h, .max_connection_count = 4});
  const RawConnection& running = open_connection("GET /block HTTP/1.1\r\n\r\n");
  started_handlers.acquire();
  for (int index = 0; index < 20; ++index) open_connection("GET /inline HTTP/1.1\r\n");
  EXPECT_EQ(fetch_path("/inline").status, 200);
  for (int index = 1; index <= 16; ++index) EXPECT_TRUE(connections[index].wait_for_close());
  connections.back().send_text("\r\n");
  EXPECT_EQ(connections.back().receive_status(), 200);
  handler_permits.release();
  EXPECT_EQ(running.receive_status(), 200);
}

TEST_F(ServerTest, FloodClosesNoConnectionOfAnotherAddressOrWithACredential) {
  start_server({.request_timeout = 1h, .max_connection_count = 4});
  const RawConnection other_address(server->get_port(), 2);
  const RawConnection& authorized = open_connection("HEAD /private HTTP/1.1\r\n\r\n");
  ASSERT_EQ(authorized.receive_status(), 200);
  for (int index = 0; index < 20; ++index) open_connection("G");
  EXPECT_EQ(fetch_path("/inline").status, 200);
  for (const RawConnection* connection : {&other_address, &authorized}) {
    connection->send_text("GET /private HTTP/1.1\r\nConnection: close\r\n\r\n");
    EXPECT_THAT(connection->receive_text(4096), testing::EndsWith("<>"));
  }
}

TEST_F(ServerTest, SilentFloodClosesNoRequestInProgressOfItsOwnAddress) {
  start_server({.request_timeout = 1h, .max_connection_count = 4});
  const RawConnection& started = open_connection("GET /inline HTTP/1.1\r\n");
  EXPECT_EQ(fetch_path("/inline").status, 200);
  for (int index = 0; index < 20; ++index) open_connection("");
  EXPECT_TRUE(connections[1].wait_for_close());
  started.send_text("\r\n");
  EXPECT_EQ(started.receive_status(), 200);
}

TEST_F(ServerTest, LargeRequestsHaveALimitOfTheirOwn) {
  start_server({.request_timeout = 1h, .max_upload_count = 4});
  const RawConnection& small = open_connection("GET /inline HTTP/1.1\r\n");
  const std::string header = "POST /echo HTTP/1.1\r\nContent-Length: 60000\r\n\r\nx";
  for (int index = 0; index < 5; ++index) {
    open_connection(header);
    EXPECT_EQ(fetch_path("/inline").status, 200);
  }
  EXPECT_TRUE(connections[1].wait_for_close());
  small.send_text("\r\n");
  EXPECT_EQ(small.receive_status(), 200);
}

TEST_F(ServerTest, PeersThatDoNotReadOccupyNoThread) {
  start_server({.thread_count = 1, .request_timeout = 1h});
  EXPECT_EQ(open_connection("GET /large HTTP/1.1\r\n\r\n").receive_status(), 200);
  EXPECT_EQ(fetch_path("/large").body.size(), kLargeBodyBytes);
}

// A blocked event loop stands for a paused process.
TEST(PausedServerTest, RunsNoChangeThatItsClientHasAbandonedOrThatIsOlderThanTheTimeout) {
  std::binary_semaphore pause_start(0);
  std::binary_semaphore pause_end(0);
  std::atomic<int> change_count = 0;
  Server server({.request_timeout = 1s});
  server.add_route({Method::kPost, "/change"}, [&](const HttpRequest&) {
    ++change_count;
    return HttpResponse{};
  });
  const auto pause_server = [&](const HttpRequest&) {
    pause_start.release();
    pause_end.acquire();
    return HttpResponse{};
  };
  server.add_route({.pattern = "/pause"}, pause_server, Execution::kEventLoop);
  server.start();
  const RawConnection pausing(server.get_port());
  pausing.send_text("GET /pause HTTP/1.1\r\n\r\n");
  pause_start.acquire();
  constexpr std::string_view kChange = "POST /change HTTP/1.1\r\n\r\n";
  const RawConnection old(server.get_port());
  old.send_text(kChange);
  std::this_thread::sleep_for(700ms);
  RawConnection(server.get_port()).send_text(kChange);
  std::this_thread::sleep_for(500ms);
  pause_end.release();
  EXPECT_EQ(old.receive_status(), 503);
  const RawConnection current(server.get_port());
  current.send_text(kChange);
  EXPECT_EQ(current.receive_status(), 200);
  server.stop();
  EXPECT_EQ(change_count, 1);
}

TEST_F(ServerTest, LimitsPendingRequestsPerRoute) {
  start_server({.max_pending_request_count = 1});
  open_connection("GET /block HTTP/1.1\r\n\r\n");
  started_handlers.acquire();
  EXPECT_EQ(fetch_path("/block").status, 503);
  EXPECT_EQ(fetch_path("/query?a+b=1").status, 200);
  handler_permits.release(2);
  EXPECT_EQ(connections.back().receive_status(), 200);
  EXPECT_EQ(fetch_path("/block").status, 200);
}

TEST_F(ServerTest, StopAnswersRunningHandlersAndClosesIdleConnections) {
  start_server({.request_timeout = 1h});
  const RawConnection& idle = open_connection("");
  const RawConnection& running = open_connection("GET /block HTTP/1.1\r\n\r\n");
  started_handlers.acquire();
  const std::jthread stop_thread([&] { server->stop(); });
  EXPECT_TRUE(idle.wait_for_close());
  handler_permits.release();
  EXPECT_EQ(running.receive_status(), 200);
}

TEST_F(ServerTest, ClientTimesOut) {
  start_server();
  EXPECT_THAT([&] { fetch_path("/block", 100ms); },
              testing::ThrowsMessage<HttpError>(HasSubstr("timeout")));
}

}  // namespace
}  // namespace listcast::http
