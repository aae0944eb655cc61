#include "io/event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <array>

#include "io/clock.h"

namespace listcast::io {

EventLoop::EventLoop()
    : epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      wakeup_(check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")) {
  add_reader(wakeup_.get(), [this] { run_posted_tasks(); });
}

void EventLoop::add_reader(int descriptor, Callback callback) {
  epoll_event event{.events = EPOLLIN, .data = {.fd = descriptor}};
  check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event), "EPOLL_CTL_ADD");
  readers_[descriptor] = std::make_shared<Callback>(std::move(callback));
}

void EventLoop::set_write_interest(int descriptor, bool has_interest) {
  epoll_event event{.events = has_interest ? EPOLLIN | EPOLLOUT : EPOLLIN,
                    .data = {.fd = descriptor}};
  check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, descriptor, &event), "EPOLL_CTL_MOD");
}

void EventLoop::remove_reader(int descriptor) {
  if (readers_.erase(descriptor) > 0) epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

void EventLoop::run_once(TimePoint deadline) {
  const TimePoint now = read_clock();
  const Duration remaining = deadline > now ? deadline - now : 0ns;
  const timespec timeout{remaining / 1s, (remaining % 1s).count()};
  std::array<epoll_event, 256> events;
  const int count = epoll_pwait2(epoll_.get(), events.data(), events.size(),
                                 deadline == kNever ? nullptr : &timeout, nullptr);
  if (count < 0 && errno != EINTR) check_system_call(count, "epoll_pwait2");
  if (remaining > 0ns) wait_duration_ += read_clock() - now;
  for (int index = 0; index < count; ++index) {
    const auto reader = readers_.find(events[index].data.fd);
    if (reader == readers_.end()) continue;
    // The copy keeps the callback alive if it removes itself.
    const std::shared_ptr<Callback> callback = reader->second;
    (*callback)();
  }
}

void EventLoop::post(Callback task) {
  std::unique_lock lock(mutex_);
  posted_tasks_.push_back(std::move(task));
  if (posted_tasks_.size() > 1) return;
  // The loop's thread can preempt this one at once, and would then have to wait for the mutex.
  lock.unlock();
  eventfd_write(wakeup_.get(), 1);
}

void EventLoop::run_posted_tasks() {
  eventfd_t value = 0;
  eventfd_read(wakeup_.get(), &value);
  std::vector<Callback> tasks;
  {
    const std::lock_guard lock(mutex_);
    tasks.swap(posted_tasks_);
  }
  for (const Callback& task : tasks) task();
}

}  // namespace listcast::io
