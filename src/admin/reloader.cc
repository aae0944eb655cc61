#include "admin/reloader.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>

#include "admin/http.h"

namespace listcast::admin {
namespace {

constexpr std::chrono::seconds kReloadTimeout(10);

}  // namespace

void Reloader::run_reload(const std::function<void()>& reload) {
  std::unique_lock lock(mutex_);
  ++started_count_;
  lock.unlock();
  std::optional<std::string> refusal;
  try {
    reload();
    spdlog::info("reloaded the configuration");
  } catch (const std::runtime_error& error) {
    spdlog::error("reload refused, the previous configuration stays in effect: {}", error.what());
    refusal = error.what();
  }
  lock.lock();
  ++finished_count_;
  last_error_ = std::move(refusal);
  finished_.notify_all();
}

void Reloader::request_reload() {
  sigset_t blocked_signals;
  ::pthread_sigmask(SIG_BLOCK, nullptr, &blocked_signals);
  if (sigismember(&blocked_signals, SIGHUP) != 1) throw HttpError(501, "this server cannot reload");
  std::unique_lock lock(mutex_);
  const uint64_t earlier_count = started_count_;
  ::kill(::getpid(), SIGHUP);
  if (!finished_.wait_for(lock, kReloadTimeout, [&] { return finished_count_ > earlier_count; })) {
    throw HttpError(504,
                    fmt::format("the reload has not ended after {} s", kReloadTimeout.count()));
  }
  if (last_error_) throw HttpError(409, *last_error_);
}

}  // namespace listcast::admin
