// The SDK must not deadlock, terminate or mislead the process that hosts it.
#include <gmock/gmock.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <deque>
#include <latch>
#include <thread>

#include "base/time.h"
#include "member.h"

namespace {

thread_local bool should_next_allocation_fail = false;

}  // namespace

// Sanitizers replace the allocation functions themselves.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
constexpr bool kCanInjectAllocationFailure = true;

[[gnu::visibility("default"), gnu::noinline]] void* operator new(size_t size) {
  void* pointer = std::exchange(should_next_allocation_fail, false) ? nullptr : std::malloc(size);
  if (pointer == nullptr) throw std::bad_alloc();
  return pointer;
}
[[gnu::visibility("default"), gnu::noinline]] void operator delete(void* pointer) noexcept {
  std::free(pointer);
}
[[gnu::visibility("default"), gnu::noinline]] void operator delete(void* pointer,
                                                                   size_t /*size*/) noexcept {
  std::free(pointer);
}
#else
constexpr bool kCanInjectAllocationFailure = false;
#endif

namespace listcast::sdk {
namespace {

using ::testing::HasSubstr;

bool connect_members(const Member& sender, const Member& receiver) {
  return join_call(*sender.client) && join_call(*receiver.client) &&
         send_until_received(sender, receiver);
}

TEST(HostSafety, CallbacksSendThroughEachOthersContext) {
  Context sender_context(make_options());
  std::array<Context, 2> contexts{Context(make_options()), Context(make_options())};
  std::latch both_in_callback(2);
  std::atomic<int> forwarded_count = 0;
  const Member sender(sender_context, "sender");
  std::array<Member, 2> gateways{Member(contexts[0], "first"), Member(contexts[1], "second")};
  for (size_t index = 0; index < gateways.size(); ++index) {
    gateways[index].handle_packet = [&, index](const PacketView& packet) {
      if (as_text(packet.payload) == "forwarded") ++forwarded_count;
      if (as_text(packet.payload) != "forward") return;
      both_in_callback.arrive_and_wait();
      gateways[1 - index].send_text("forwarded");
    };
    ASSERT_TRUE(connect_members(sender, gateways[index]));
  }
  ASSERT_TRUE(wait_until([&] { return gateways[0].client->get_roster().members.size() == 3; }));
  sender.send_text("forward");
  EXPECT_TRUE(wait_until([&] { return forwarded_count == 2; }));
}

TEST(HostSafety, LeaveReturnsOnlyAfterTheRunningCallback) {
  Context context(make_options());
  std::atomic<bool> is_in_callback = false;
  const Member ann(context, "ann");
  Member bob(context, "bob");
  std::atomic<bool> has_started = false;
  bob.handle_packet = [&](const PacketView& packet) {
    if (as_text(packet.payload) != "block") return;
    is_in_callback = true;
    has_started = true;
    wait_until([&] { return bob.client->get_state() != MembershipState::kJoined; });
    std::this_thread::sleep_for(20ms);
    is_in_callback = false;
  };
  ASSERT_TRUE(connect_members(ann, bob));
  ann.send_text("block");
  ASSERT_TRUE(wait_until([&] { return has_started.load(); }));
  bob.client->leave();
  EXPECT_FALSE(is_in_callback);
}

TEST(HostSafety, ForkedProcessCannotUseOrEndItsParentsMembership) {
  auto context = std::make_unique<Context>(make_options());
  Member ann(*context, "ann");
  Member bob(*context, "bob");
  ASSERT_TRUE(connect_members(ann, bob));
  const pid_t child_id = fork();
  if (child_id == 0) {
    int exit_code = 1;
    try {
      ann.send_text("child");
    } catch (const std::logic_error&) {
      exit_code = 0;
    }
    ann.client.reset();
    context.reset();
    bob.client.reset();
    _exit(exit_code);
  }
  int status = -1;
  ASSERT_EQ(waitpid(child_id, &status, 0), child_id);
  EXPECT_EQ(status, 0);
  EXPECT_EQ(ann.client->wait_for_request(ann.client->read_membership(), kTestTimeout).outcome,
            RequestOutcome::kSaved);
  EXPECT_EQ(ann.client->get_roster().members.size(), 2U);
  EXPECT_TRUE(send_until_received(ann, bob));
}

TEST(HostSafety, ChildThatReturnsFromACallbackProcessesNoFurtherEvent) {
  Context context(make_options(Threading::kApplicationLoop));
  struct ForkingListener final : Listener {
    void on_request_completed(const RequestResult&) override {
      if (++completed_count == 1) child_id = fork();
    }
    pid_t child_id = -1;
    int completed_count = 0;
  } listener;
  Client client(context, {.token = get_shared_cluster().create_token("ann")}, listener);
  // An idle client's leaves complete in one dispatch.
  client.leave();
  client.leave();
  bool is_inert = false;
  try {
    context.process_events(kTestTimeout);
  } catch (const std::logic_error&) {
    is_inert = true;
  }
  if (listener.child_id == 0) _exit(is_inert && listener.completed_count == 1 ? 0 : 1);
  int status = -1;
  ASSERT_EQ(waitpid(listener.child_id, &status, 0), listener.child_id);
  EXPECT_EQ(status, 0);
  EXPECT_EQ(listener.completed_count, 2);
}

TEST(HostSafety, ReportsExceptionOfCallbackAndContinues) {
  Context context(make_options());
  std::atomic<bool> is_reported = false;
  const Member ann(context, "ann");
  Member bob(context, "bob");
  bob.handle_packet = [](const PacketView& packet) {
    if (as_text(packet.payload) == "throw") throw std::runtime_error("decoder error");
  };
  bob.handle_diagnostic = [&](const Diagnostic& diagnostic) {
    EXPECT_EQ(diagnostic.kind, DiagnosticKind::kCallbackException);
    EXPECT_THAT(diagnostic.message, HasSubstr("decoder error"));
    is_reported = true;
  };
  ASSERT_TRUE(connect_members(ann, bob));
  ann.send_text("throw");
  EXPECT_TRUE(wait_until([&] { return is_reported.load(); }));
  EXPECT_TRUE(send_until_received(ann, bob));
}

TEST(HostSafety, FailedAllocationStopsOneClientAndReportsIt) {
  if (!kCanInjectAllocationFailure) GTEST_SKIP() << "the sanitizer owns operator new";
  Context sender_context(make_options());
  Context context(make_options());
  const Member ann(sender_context, "ann");
  Member bob(context, "bob");
  std::atomic<bool> is_armed = false;
  bob.handle_packet = [&](const PacketView& packet) {
    if (as_text(packet.payload) == "fail") is_armed = should_next_allocation_fail = true;
  };
  bob.handle_diagnostic = [](const Diagnostic& diagnostic) {
    EXPECT_EQ(diagnostic.kind, DiagnosticKind::kClientFailure);
  };
  ASSERT_TRUE(connect_members(ann, bob));
  ann.send_text("fail");
  ASSERT_TRUE(wait_until([&] { return is_armed.load(); }));
  // Parsing the new track allocates.
  ann.client->publish_track({.label = std::string(100, 'x')});
  ASSERT_TRUE(wait_until([&] { return bob.has_failed.load(); }));
  EXPECT_THAT([&] { bob.client->join(); },
              ::testing::ThrowsMessage<std::runtime_error>(HasSubstr("bad_alloc")));
  const Member replacement(context, "bob");
  EXPECT_TRUE(connect_members(ann, replacement));
}

TEST(HostSafety, NamesTheLimitWhenTheReceiveBufferOverflows) {
  Context context(make_options(Threading::kApplicationLoop));
  const Member ann(context, "ann");
  Member bob(context, "bob");
  std::string message;
  bob.handle_diagnostic = [&](const Diagnostic& diagnostic) { message = diagnostic.message; };
  ASSERT_TRUE(join_call(*ann.client) && join_call(*bob.client));
  // Has the effect of a small net.core.rmem_max on the sockets of this process.
  constexpr int kBufferSize = 8192;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    if (descriptor > STDERR_FILENO)
      setsockopt(descriptor, SOL_SOCKET, SO_RCVBUF, &kBufferSize, sizeof(kBufferSize));
  }
  EXPECT_TRUE(wait_until([&] {
    for (int index = 0; index < 30; ++index) ann.send_text(std::string(1000, 'x'));
    std::this_thread::sleep_for(200ms);
    for (int index = 0; index < 10; ++index) context.process_events(1ms);
    return !message.empty();
  }));
  EXPECT_THAT(message, ::testing::AllOf(HasSubstr("8192 bytes"), HasSubstr("net.core.rmem_max")));
}

TEST(HostSafety, CallbacksDestroyEachOthersClient) {
  Context sender_context(make_options());
  std::array<Context, 2> contexts{Context(make_options()), Context(make_options())};
  std::latch both_in_callback(2);
  std::atomic<int> destroyed_count = 0;
  const Member sender(sender_context, "sender");
  std::array<Member, 2> members{Member(contexts[0], "first"), Member(contexts[1], "second")};
  for (size_t index = 0; index < members.size(); ++index) {
    members[index].handle_packet = [&, index](const PacketView& packet) {
      if (as_text(packet.payload) != "destroy") return;
      both_in_callback.arrive_and_wait();
      members[1 - index].client.reset();
      ++destroyed_count;
    };
    ASSERT_TRUE(connect_members(sender, members[index]));
  }
  const size_t packet_count = members[0].packet_count + members[1].packet_count;
  sender.send_text("destroy");
  // A deadlock would also block the destructors of this test.
  if (!wait_until([&] { return destroyed_count == 2; })) std::abort();
  EXPECT_TRUE(wait_until(
      [&] { return members[0].packet_count + members[1].packet_count >= packet_count + 2; }));
}

TEST(HostSafety, JoinDuringTheContextsDestructionLeavesNoMember) {
  Context observer_context(make_options());
  const Member observer(observer_context, "observer");
  ASSERT_TRUE(join_call(*observer.client));
  struct Rejoiner final : Listener {
    void on_request_completed(const RequestResult& result) override {
      if (result.kind == RequestKind::kLeave && !std::exchange(has_rejoined, true)) client->join();
    }
    std::unique_ptr<Client> client;
    bool has_rejoined = false;
  } ann;
  auto context = std::make_unique<Context>(make_options());
  ann.client = std::make_unique<Client>(
      *context, ClientOptions{.token = get_shared_cluster().create_token("ann")}, ann);
  ASSERT_TRUE(join_call(*ann.client));
  context.reset();
  ASSERT_TRUE(ann.has_rejoined);
  EXPECT_EQ(ann.client->get_state(), MembershipState::kIdle);
  observer.client->wait_for_request(observer.client->read_membership(), kTestTimeout);
  EXPECT_EQ(observer.client->get_roster().members.size(), 1U);
}

TEST(HostSafety, JoinCompletesDuringABacklogOfOtherClientsTimers) {
  // Their callbacks take 2.5 s in all. The directory forgets a handshake after twice that time.
  constexpr size_t kBacklogSize = 100;
  Context context(make_options(Threading::kApplicationLoop));
  const Member ann(context, "ann");
  struct SlowListener final : Listener {
    void on_request_completed(const RequestResult&) override {
      ++completed_count;
      if (joiner->get_state() == MembershipState::kJoined) return;
      ++count_before_join;
      std::this_thread::sleep_for(25ms);
    }
    const Client* joiner = nullptr;
    size_t completed_count = 0;
    size_t count_before_join = 0;
  } listener;
  listener.joiner = ann.client.get();
  const ClientOptions options{.token = get_shared_cluster().create_token("idle")};
  std::deque<Client> idle_clients;
  for (size_t index = 0; index < kBacklogSize; ++index)
    idle_clients.emplace_back(context, options, listener);

  const RequestId request_id = ann.client->join();
  // An idle client's leave completes in its next timer, without a datagram.
  for (Client& client : idle_clients) client.leave();
  EXPECT_EQ(ann.client->wait_for_request(request_id, kTestTimeout).outcome, RequestOutcome::kSaved);
  EXPECT_LT(listener.count_before_join, kBacklogSize / 2);
  EXPECT_TRUE(wait_until([&] {
    context.process_events(1ms);
    return listener.completed_count == kBacklogSize;
  }));
}

}  // namespace
}  // namespace listcast::sdk
