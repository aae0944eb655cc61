#include "fleet/revision_poll.h"

#include <gtest/gtest.h>

#include <latch>
#include <nlohmann/json.hpp>

#include "admin/admin_server.h"

namespace listcast::fleet {
namespace {

// Answers with `revision` once `release` has reached zero.
struct RevisionServer {
  RevisionServer(uint32_t revision, std::latch& release) {
    server.add_public_route(kRevisionPath, [revision, &release](const admin::HttpRequest&) {
      release.wait();
      return admin::make_json_response({{"revision", revision}});
    });
    server.start();
  }

  SocketAddress get_address() const {
    return SocketAddress::parse("127.0.0.1:1").value().with_port(server.get_port());
  }

  admin::AdminServer server{{}};
};

TEST(RevisionPollTest, EnoughAnswersEndTheWaitWhileANodeIsSilent) {
  std::latch released(0);
  std::latch delayed(1);
  const RevisionServer prompt_server(3, released);
  const RevisionServer slow_server(4, delayed);
  RevisionPoll poll({prompt_server.get_address(), slow_server.get_address()});
  const std::vector<NodeRevision> first_answers = poll.wait_for_answers(1);
  delayed.count_down();
  ASSERT_EQ(first_answers.size(), 1);
  EXPECT_EQ(first_answers.front().report.version.revision, 3);
  // The other request has not timed out yet.
  EXPECT_EQ(poll.wait_for_answers(2).front().report.version.revision, 4);
}

}  // namespace
}  // namespace listcast::fleet
