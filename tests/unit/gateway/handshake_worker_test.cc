#include "gateway/handshake_worker.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include "gateway/dtls_server.h"
#include "io/clock.h"
#include "io/event_loop.h"

namespace listcast::gateway {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class HandshakeWorkerTest : public ::testing::Test {
 protected:
  // Later jobs wait until `release_` has a value.
  void block_worker() {
    std::promise<void> start;
    const auto wait_for_release = [&, release = release_.get_future().share()](bool) {
      start.set_value();
      release.wait();
    };
    worker_.post_tls_step(wait_for_release, /*is_first=*/true);
    start.get_future().wait();
  }

  void post_job(HandshakeWorker::Strand& strand, const std::string& name) {
    strand.post_job([this, name] { return [this, name](TimePoint) { results_.push_back(name); }; });
  }

  void run_until(const std::function<bool()>& is_done) {
    const TimePoint deadline = io::read_clock() + 20s;
    while (!is_done() && io::read_clock() < deadline) loop_.run_once(io::read_clock() + 10ms);
  }

  void wait_for_results(size_t count) {
    run_until([&] { return results_.size() >= count; });
  }

  const std::shared_ptr<const webrtc::DtlsContext> context_ =
      std::make_shared<webrtc::DtlsContext>();
  io::EventLoop loop_;
  HandshakeWorker worker_{std::bind_front(&io::EventLoop::post, &loop_)};
  std::promise<void> release_;
  HandshakeWorker::Strand first_{worker_};
  HandshakeWorker::Strand second_{worker_};
  HandshakeWorker::Strand third_{worker_};
  std::vector<std::string> results_;
};

TEST_F(HandshakeWorkerTest, RunsResumptionsThenJoinsThenStandbys) {
  block_worker();
  first_.set_request_class(RequestClass::kStandby);
  third_.set_request_class(RequestClass::kStandby);
  post_job(third_, "resumption 1");
  post_job(first_, "standby");
  post_job(second_, "join");
  post_job(third_, "resumption 2");
  third_.set_request_class(RequestClass::kResumption);
  EXPECT_EQ(worker_.count_waiting_jobs(RequestClass::kResumption), 2);
  EXPECT_EQ(worker_.count_waiting_jobs(RequestClass::kJoin), 3);
  EXPECT_EQ(worker_.count_waiting_jobs(RequestClass::kStandby), 4);
  release_.set_value();
  wait_for_results(4);
  EXPECT_THAT(results_, ElementsAre("resumption 1", "resumption 2", "join", "standby"));
}

TEST_F(HandshakeWorkerTest, StandbyGetsEveryFourthTurn) {
  block_worker();
  first_.set_request_class(RequestClass::kStandby);
  for (int index = 0; index < 2; ++index) post_job(first_, "s");
  for (int index = 0; index < 7; ++index) post_job(second_, "j");
  release_.set_value();
  wait_for_results(9);
  EXPECT_THAT(results_, ElementsAre("j", "j", "j", "s", "j", "j", "j", "s", "j"));
}

TEST_F(HandshakeWorkerTest, StandbyYieldsToMediaThatIsBehindAndDoesNotStarve) {
  worker_.set_media_behind(true);
  first_.set_request_class(RequestClass::kStandby);
  const TimePoint start_time = io::read_clock();
  post_job(first_, "standby");
  wait_for_results(1);
  EXPECT_THAT(results_, ElementsAre("standby"));
  EXPECT_GE(io::read_clock() - start_time, HandshakeWorker::kMaxStandbyHold);
}

TEST_F(HandshakeWorkerTest, DestroyedStrandGetsNoResult) {
  std::optional<HandshakeWorker::Strand> strand(worker_);
  post_job(*strand, "finished");
  block_worker();
  post_job(*strand, "waiting");
  strand.reset();
  EXPECT_EQ(worker_.count_waiting_jobs(RequestClass::kStandby), 0);
  post_job(first_, "other");
  release_.set_value();
  wait_for_results(1);
  EXPECT_THAT(results_, ElementsAre("other"));
}

TEST_F(HandshakeWorkerTest, RunsStartedTlsHandshakesFirstAndRefusesNone) {
  block_worker();
  const auto post_step = [&](const std::string& name, bool is_first) {
    const auto step = [this, name](bool is_refused) {
      loop_.post([=, this] { results_.push_back((is_refused ? "refused " : "") + name); });
    };
    worker_.post_tls_step(step, is_first);
  };
  constexpr size_t kFirstStepCount = 500;
  post_step("started", false);
  for (size_t index = 0; index < kFirstStepCount; ++index) post_step(std::to_string(index), true);
  post_step("also started", false);
  release_.set_value();
  wait_for_results(kFirstStepCount + 2);
  EXPECT_THAT(results_, testing::Each(testing::Not(testing::StartsWith("refused"))));
  results_.resize(4);
  EXPECT_THAT(results_, ElementsAre("started", "also started", "0", "1"));
}

TEST_F(HandshakeWorkerTest, HasALowerPriorityThanItsCreator) {
  std::promise<int> nice_value;
  worker_.post_tls_step([&](bool) { nice_value.set_value(getpriority(PRIO_PROCESS, 0)); },
                        /*is_first=*/true);
  EXPECT_EQ(nice_value.get_future().get(), std::min(getpriority(PRIO_PROCESS, 0) + 5, 19));
}

class DtlsServerTest : public HandshakeWorkerTest {
 protected:
  // Runs until the server has keys or an error. The server's first `lost_count` flights are lost.
  void run_handshake(const std::string& expected_fingerprint, int lost_count) {
    std::vector<Bytes> replies;
    DtlsServer server(context_, first_, [&](TimePoint, const DtlsServer::Result& result) {
      if (!result.datagrams.empty() && lost_count-- <= 0) replies = result.datagrams;
      if (result.keys || result.error) server_result_ = result;
    });
    webrtc::DtlsEndpoint client(
        *context_,
        [&](ByteView datagram) { server.handle_datagram({}, datagram, expected_fingerprint); },
        webrtc::DtlsRole::kClient);
    client.handle_timeout();
    run_until([&] {
      for (const Bytes& reply : std::exchange(replies, {})) {
        if (auto keys = client.handle_datagram(reply, context_->get_fingerprint()))
          client_keys_ = keys;
      }
      server.handle_timeout(io::read_clock());
      return server_result_.keys || server_result_.error;
    });
  }

  DtlsServer::Result server_result_;
  std::optional<webrtc::SrtpKeys> client_keys_;
};

TEST_F(DtlsServerTest, RepeatsALostFlightAndAgreesOnTheKeys) {
  run_handshake(context_->get_fingerprint(), 1);
  ASSERT_TRUE(server_result_.keys && client_keys_);
  EXPECT_EQ(server_result_.keys.value().inbound, client_keys_.value().outbound);
  EXPECT_EQ(server_result_.keys.value().outbound, client_keys_.value().inbound);
}

TEST_F(DtlsServerTest, RefusesACertificateWithAnotherFingerprint) {
  run_handshake(webrtc::DtlsContext().get_fingerprint(), 0);
  EXPECT_FALSE(server_result_.keys);
  EXPECT_THAT(server_result_.error.value_or(""), HasSubstr("fingerprint"));
}

TEST_F(DtlsServerTest, BoundsTheDatagramsThatWait) {
  block_worker();
  DtlsServer server(context_, first_, [](TimePoint, const DtlsServer::Result&) {});
  for (int index = 0; index < 1000; ++index) server.handle_datagram({}, Bytes(100, 22), "");
  EXPECT_EQ(worker_.count_waiting_jobs(RequestClass::kJoin), 16);
  release_.set_value();
}

}  // namespace
}  // namespace listcast::gateway
