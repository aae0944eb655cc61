// Pollers and responders on a simulated network without delay.
#include <gmock/gmock.h>

#include <deque>
#include <map>
#include <queue>

#include "auth/attachment_query.h"
#include "discovery/list_datagrams.h"
#include "discovery/list_poller.h"
#include "discovery/list_responder.h"
#include "tests/unit/discovery/test_cluster.h"

namespace listcast::discovery {
namespace {

class RecordingSink final : public DatagramSink {
 public:
  void send_datagram_batch(const SocketAddress& destination, ByteView batch, size_t) override {
    datagrams.emplace_back(destination, Bytes(batch.begin(), batch.end()));
  }

  std::deque<std::pair<SocketAddress, Bytes>> datagrams;
};

class PollingTest : public testing::Test {
 protected:
  PollingTest() {
    for (const cluster::DirectoryNode& node : cluster.config.directories)
      responders.try_emplace(node.client_address.advertised, responses);
    publish_revision(1);
  }

  void publish_revision(uint32_t revision) {
    cluster.config.revision = revision;
    list = sign_node_list(cluster.config, {}, cluster.keys.directory);
    for (auto& [address, responder] : responders) responder.set_list(list);
  }

  // All of them poll first at the same instant, plus up to `spread`.
  void add_pollers(size_t count, Duration spread = {}) {
    for (size_t index = 0; index < count; ++index) {
      pollers.emplace_back(requests, random).set_list(cluster.config, list.version);
      deadlines.emplace(now + random.draw_duration(0s, spread), &pollers.back());
    }
  }

  void run_for(Duration duration) {
    const TimePoint end_time = now + duration;
    while (deadlines.top().first < end_time) {
      ListPoller& poller = *deadlines.top().second;
      now = deadlines.top().first;
      deadlines.pop();
      poller.handle_timeout(now);
      exchange_datagrams(poller);
      if (const std::optional<std::string> bytes = poller.take_download()) {
        ASSERT_EQ(*bytes, list.bytes);
        poller.set_list(cluster.config, list.version);
        ++download_count;
      }
      silence_report_count += poller.take_silence_report();
      deadlines.emplace(poller.get_next_deadline(), &poller);
    }
    now = end_time;
  }

  void exchange_datagrams(ListPoller& poller) {
    for (; !requests.datagrams.empty(); requests.datagrams.pop_front()) {
      const auto& [address, request] = requests.datagrams.front();
      ++request_counts[{address, now.time_since_epoch() / 1s}];
      if (random.draw_below(100) < loss_percent || !responders.contains(address)) continue;
      ASSERT_TRUE(responders.at(address).handle_datagram(now, {}, request));
      for (const auto& [source, response] : std::exchange(responses.datagrams, {})) {
        ASSERT_LE(response.size(), request.size());
        ASSERT_TRUE(poller.handle_datagram(now, response));
      }
    }
  }

  // Returns the most requests that one node got in one second, since the previous call.
  size_t take_peak_rate() {
    size_t peak_rate = 0;
    for (const auto& entry : std::exchange(request_counts, {}))
      peak_rate = std::max(peak_rate, entry.second);
    return peak_rate;
  }

  using Deadline = std::pair<TimePoint, ListPoller*>;

  cluster::GeneratedCluster cluster = make_cluster(20, 30);
  SignedList list;
  SeededRandom random{1};
  TimePoint now{1h};
  RecordingSink requests;
  RecordingSink responses;
  std::map<SocketAddress, ListResponder> responders;
  std::deque<ListPoller> pollers;
  std::priority_queue<Deadline, std::vector<Deadline>, std::greater<>> deadlines;
  std::map<std::pair<SocketAddress, int64_t>, size_t> request_counts;
  uint64_t loss_percent = 0;
  size_t download_count = 0;
  size_t silence_report_count = 0;
};

TEST_F(PollingTest, FewClientsLearnOfAChangeWithinOneInterval) {
  add_pollers(100);
  run_for(10s);
  EXPECT_EQ(download_count, 0);
  publish_revision(2);
  run_for(3400ms);
  EXPECT_EQ(download_count, 100);
}

TEST_F(PollingTest, DownloadsSurviveLossAndDeadNodes) {
  add_pollers(100);
  loss_percent = 10;
  for (int count = 0; count < 5; ++count) responders.erase(responders.begin());
  publish_revision(2);
  run_for(60s);
  EXPECT_EQ(download_count, 100);
}

TEST_F(PollingTest, EachDeadNodeDelaysAChangeByOneSecond) {
  add_pollers(2000, /*spread=*/3s);
  for (int count = 0; count < 3; ++count) responders.erase(responders.begin());
  run_for(10s);
  publish_revision(2);
  run_for(3400ms + 3s);
  EXPECT_EQ(download_count, 2000);
}

TEST_F(PollingTest, AnOlderListIsNotDownloaded) {
  publish_revision(3);
  add_pollers(10);
  publish_revision(2);
  run_for(20s);
  EXPECT_EQ(download_count, 0);
  EXPECT_EQ(silence_report_count, 0);
}

TEST_F(PollingTest, ASilentDirectoryIsReported) {
  add_pollers(1);
  run_for(2600ms);
  responders.clear();
  run_for(8s);
  EXPECT_EQ(silence_report_count, 1);
}

TEST_F(PollingTest, UnansweredFirstPollIsReportedAtOnce) {
  add_pollers(1);
  responders.clear();
  run_for(1100ms);
  EXPECT_EQ(silence_report_count, 1);
  run_for(5900ms);
  EXPECT_EQ(silence_report_count, 2);
}

TEST_F(PollingTest, TwoHundredThousandClientsCauseNoBurst) {
  constexpr size_t kClientCount = 200'000;
  add_pollers(kClientCount, /*spread=*/2s);
  run_for(2s);
  take_peak_rate();
  run_for(25s);
  const size_t idle_rate = take_peak_rate();
  EXPECT_LT(idle_rate, 1.3 * ListResponder::kPollsPerSecond);

  publish_revision(2);
  run_for(25s);
  const size_t change_rate = take_peak_rate();
  EXPECT_EQ(download_count, kClientCount);
  EXPECT_LT(change_rate, 0.8 * ListResponder::kMaxResponsesPerSecond);

  responders.erase(responders.begin());
  run_for(10s);
  const size_t failure_rate = take_peak_rate();
  EXPECT_LT(failure_rate, 1.3 * ListResponder::kPollsPerSecond);
  EXPECT_EQ(silence_report_count, 0);
  std::cout << "peak requests per node and second: " << idle_rate << " idle, " << change_rate
            << " after a change, " << failure_rate << " after a node's failure\n";
}

// A directory node offers each datagram of its client port to the responder first.
TEST(ListDatagramsTest, AttachmentAnswerOfARelayIsNoListDatagram) {
  const Bytes answer = auth::encode_attachment_query({}, {.is_answer = true, .members = {{}}});
  EXPECT_FALSE(parse_request(answer));
  EXPECT_FALSE(parse_response(answer));
}

}  // namespace
}  // namespace listcast::discovery
