#include "io/signal_reader.h"

#include <sys/signalfd.h>

#include <csignal>

namespace listcast::io {

SignalReader::SignalReader(std::initializer_list<int> signals) {
  sigset_t mask;
  sigemptyset(&mask);
  for (const int signal : signals) sigaddset(&mask, signal);
  pthread_sigmask(SIG_BLOCK, &mask, nullptr);
  descriptor_ = FileDescriptor(
      check_system_call(signalfd(-1, &mask, SFD_NONBLOCK | SFD_CLOEXEC), "signalfd"));
}

std::optional<int> SignalReader::read_signal() {
  signalfd_siginfo information{};
  if (::read(descriptor_.get(), &information, sizeof(information)) < 0) return std::nullopt;
  return information.ssi_signo;
}

}  // namespace listcast::io
