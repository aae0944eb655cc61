// exit() runs the calling thread's thread_local destructors first, and then the exit handlers.
#include <gtest/gtest.h>

#include <algorithm>

#include "member.h"

namespace listcast::sdk {
namespace {

struct ExitState {
  Context context{make_options(Threading::kApplicationLoop)};
  Member ann{context, "ann"};
  Member bob{context, "bob"};
};

ExitState* exit_state = nullptr;

void use_context_at_exit() {
  // Takes over the memory that the thread_local destructors have freed.
  std::vector<std::string> blocks;
  for (size_t size = size_t{1} << 22; size > 16; size = size * 7 / 8)
    blocks.emplace_back(size, 'x');
  const bool is_rejoined = (exit_state->ann.client->leave(), join_call(*exit_state->ann.client));
  delete exit_state;
  const bool is_memory_intact = std::ranges::all_of(
      blocks, [](const std::string& block) { return block.find_first_not_of('x') == block.npos; });
  _exit(is_rejoined && is_memory_intact ? 0 : 1);
}

[[noreturn]] void join_and_exit() {
  exit_state = new ExitState;
  if (!join_call(*exit_state->ann.client) || !join_call(*exit_state->bob.client)) _exit(2);
  std::exit(3);
}

TEST(ProcessExit, ExitHandlerCanUseAndDestroyAContext) {
  get_shared_cluster();
  EXPECT_EXIT(
      {
        if (std::atexit(use_context_at_exit) == 0) join_and_exit();
      },
      testing::ExitedWithCode(0), "");
}

[[noreturn]] void exit_in_callback(Threading threading) {
  static Context sender_context(make_options());
  static const Member sender(sender_context, "sender");
  // Runs after the destructor of `context`.
  const auto check_leave = [] {
    const bool has_left = wait_until([] {
      return std::ranges::count(sender.client->get_roster().members, "exiting",
                                &MemberInfo::identity) == 0;
    });
    _exit(has_left ? 0 : 1);
  };
  if (!join_call(*sender.client) || std::atexit(check_leave) != 0) _exit(2);
  static Context context(make_options(threading));
  Member member(context, "exiting");
  member.handle_packet = [](const PacketView&) { std::exit(3); };
  member.client->join();
  wait_until([&] {
    sender.send_text("exit");
    if (threading == Threading::kApplicationLoop) context.process_events();
    return false;
  });
  _exit(2);
}

TEST(ProcessExit, ExitInACallbackLeavesTheCallOfAStaticContext) {
  get_shared_cluster();
  for (const Threading threading : {Threading::kOwnThread, Threading::kApplicationLoop}) {
    EXPECT_EXIT(exit_in_callback(threading), testing::ExitedWithCode(0), "");
  }
}

// A thread that resumed would run beside exit(), and return from main into a second one.
[[noreturn]] void exit_in_callback_during_wait() {
  struct ExitListener final : Listener {
    void on_request_completed(const RequestResult&) override { std::exit(3); }
  } listener;
  // Runs after the destructor of `context`.
  const auto finish_exit = [] {
    std::this_thread::sleep_for(200ms);
    _exit(0);
  };
  if (std::atexit(finish_exit) != 0) _exit(2);
  static Context context(make_options());
  Client client(context, {.token = get_shared_cluster().create_token("waiting")}, listener);
  client.wait_for_request(client.join(), kTestTimeout);
  _exit(1);
}

TEST(ProcessExit, ExitInACallbackResumesNoWaitingThread) {
  get_shared_cluster();
  EXPECT_EXIT(exit_in_callback_during_wait(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace listcast::sdk
