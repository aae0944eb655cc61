#include "http/handshake_queue.h"

#include <gmock/gmock.h>

#include <thread>

#include "tests/unit/http/raw_connection.h"

namespace listcast::http {
namespace {

using testing::ElementsAre;

class HandshakeQueueTest : public testing::Test {
 protected:
  HandshakeQueueTest() {
    Connection& connection = accept_connection(1);
    for (size_t index = 0; index < HandshakeQueue::kMaxRunningStepCount; ++index)
      queue.add_step(
          connection, [](bool /*is_refused*/) {}, /*is_first=*/true);
  }

  Connection& accept_connection(uint8_t source_index) {
    peers.emplace_back(acceptor.local_endpoint().port(), source_index);
    return connections.emplace_back(Stream(acceptor.accept(context.get_executor()), nullptr));
  }

  Connection& add_step(const std::string& name, uint8_t source_index, bool is_first = true) {
    Connection& connection = accept_connection(source_index);
    const auto step = [this, name](bool is_refused) {
      results.push_back((is_refused ? "refused " : "") + name);
    };
    queue.add_step(connection, step, is_first);
    return connection;
  }

  void run_steps() {
    while (!running_steps.empty()) {
      EXPECT_LE(running_steps.size(), HandshakeQueue::kMaxRunningStepCount);
      const HandshakeStep step = std::move(running_steps.front());
      running_steps.pop_front();
      step(/*is_refused=*/false);
      context.restart();
      context.poll();
    }
  }

  asio::io_context context;
  asio::ip::tcp::acceptor acceptor{context, {asio::ip::address_v4::loopback(), 0}};
  std::list<RawConnection> peers;
  Connection::List list;
  std::list<Connection> connections;
  std::list<HandshakeStep> running_steps;
  std::vector<std::string> results;
  HandshakeQueue queue{context.get_executor(), [this](HandshakeStep step, bool /*is_first*/) {
                         running_steps.push_back(std::move(step));
                       }};
};

TEST_F(HandshakeQueueTest, OriginsTakeTurnsAndStartedHandshakesComeFirst) {
  for (const char* name : {"a1", "a2", "a3"}) add_step(name, 1);
  add_step("b1", 2);
  add_step("a started", 1, /*is_first=*/false);
  run_steps();
  EXPECT_THAT(results, ElementsAre("a started", "b1", "a1", "a2", "a3"));
}

TEST_F(HandshakeQueueTest, ConnectionIsNoLongerTheOldestOnceItsHandshakeStarts) {
  Connection& waiting = add_step("waiting", 1);
  Connection& newer = accept_connection(1);
  waiting.join_list(list);
  newer.join_list(list);
  run_steps();
  EXPECT_THAT(list, ElementsAre(&newer, &waiting));
}

TEST_F(HandshakeQueueTest, RefusesOnlyTheStepsOfClosedConnections) {
  add_step("evicted", 2).close();
  add_step("open", 1);
  Connection& abandoned = add_step("abandoned", 1);
  peers.pop_back();
  while (!abandoned.stream.has_peer_closed()) std::this_thread::yield();
  queue.remove_closed_connections();
  EXPECT_THAT(results, ElementsAre("refused evicted"));
  run_steps();
  EXPECT_THAT(results,
              testing::UnorderedElementsAre("refused evicted", "refused abandoned", "open"));
}

}  // namespace
}  // namespace listcast::http
