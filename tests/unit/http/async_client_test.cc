// AsyncClient against unusual responses and addresses.
#include "http/async_client.h"

#include <gmock/gmock.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_future.hpp>
#include <boost/asio/write.hpp>
#include <future>

#include "http/connection_race.h"

namespace listcast::http {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;

const tcp::endpoint kFreePort(asio::ip::address_v4::loopback(), 0);

// Returns the error of a POST that gets `response`, or "accepted".
std::string post_to_receiver(const std::string& response) {
  asio::io_context context;
  tcp::acceptor acceptor(context, kFreePort);
  std::promise<std::string> result;
  AsyncClient client({});
  client.post_body(
      Url::parse("http://127.0.0.1:" + std::to_string(acceptor.local_endpoint().port()))
          .append_path("/hook"),
      {}, "end", 20s,
      [&](int status) {
        result.set_value(status / 100 == 2 ? "accepted" : "status " + std::to_string(status));
      },
      [&](const std::string& error) { result.set_value(error); });
  tcp::socket socket = acceptor.accept();
  std::string request;
  asio::read_until(socket, asio::dynamic_buffer(request), "\r\n\r\nend");
  asio::write(socket, asio::buffer(response));
  return result.get_future().get();
}

TEST(PostTest, FinalStatusDecidesWhateverPrecedesOrFollowsIt) {
  const std::string interim = "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Hints\r\nLink: a\r\n\r\n";
  EXPECT_EQ(post_to_receiver(interim + "HTTP/1.1 204 No Content\r\n\r\n"), "accepted");
  EXPECT_EQ(post_to_receiver(interim + "HTTP/1.1 500 Error\r\n\r\n"), "status 500");
  EXPECT_EQ(post_to_receiver("HTTP/1.1 200 OK\r\nCookie: " + std::string(20'000, 'x') + "\r\n\r\n"),
            "accepted");
  EXPECT_EQ(post_to_receiver("HTTP/1.1 200 OK\r\nContent-Length: 99999999\r\n\r\n"), "accepted");
}

// A listener whose queue is full, so that the kernel ignores SYNs until it accepts.
struct FullListener {
  explicit FullListener(asio::io_context& context) : acceptor(context, kFreePort), queued(context) {
    acceptor.listen(0);
    queued.connect(acceptor.local_endpoint());
  }

  tcp::acceptor acceptor;
  tcp::socket queued;
};

bool connects_to_any(asio::io_context& context, std::deque<tcp::endpoint> endpoints) {
  ConnectionRace race(context.get_executor(), std::move(endpoints), nullptr, 20s);
  ErrorCode error;
  auto stream = asio::co_spawn(context, race.take_stream(error), asio::use_future);
  const auto deadline = std::chrono::steady_clock::now() + 10s;
  while (stream.wait_for(0s) != std::future_status::ready) {
    if (context.run_one_until(deadline) == 0) return false;
  }
  return stream.get() != nullptr;
}

TEST(ConnectionRaceTest, SlowAddressWinsIfTheNextOneFails) {
  asio::io_context context;
  FullListener slow(context);
  tcp::socket closed_port(context, kFreePort);
  asio::steady_timer timer(context, 800ms);
  timer.async_wait([&](ErrorCode) { slow.acceptor.accept(); });
  EXPECT_TRUE(
      connects_to_any(context, {slow.acceptor.local_endpoint(), closed_port.local_endpoint()}));
}

TEST(ConnectionRaceTest, SilentAddressDoesNotHoldUpTheNextOne) {
  asio::io_context context;
  const FullListener silent(context);
  const tcp::acceptor working(context, kFreePort);
  EXPECT_TRUE(
      connects_to_any(context, {silent.acceptor.local_endpoint(), working.local_endpoint()}));
}

}  // namespace
}  // namespace listcast::http
