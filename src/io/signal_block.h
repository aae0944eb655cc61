#pragma once

#include <pthread.h>

#include <csignal>

namespace listcast::io {

// Blocks every signal in its scope. A thread started there never takes the application's signals.
class ScopedSignalBlock {
 public:
  ScopedSignalBlock() {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask_);
  }
  ~ScopedSignalBlock() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

  const sigset_t& get_previous_mask() const { return previous_mask_; }

 private:
  sigset_t previous_mask_;
};

}  // namespace listcast::io
