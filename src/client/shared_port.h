#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/datagram_sink.h"
#include "base/ids.h"
#include "base/random.h"
#include "base/time.h"
#include "base/working_set.h"

namespace listcast::link {
class CloseRepeater;
class SendDropLog;
class Session;
}  // namespace listcast::link

namespace listcast::client {

class CallTransport;
struct TransportOptions;

// Lets the ClientCores of one call name share a UDP socket and their relay sessions. Sans-I/O.
//
// The driver passes every datagram to the port instead of a core, and then polls the events of all
// cores. It runs the cores' timers as usual, and after them the port's, which sends their records.
// The cores have the same site and topology.
class SharedPort {
 public:
  // A core, which keeps its own sessions with the directory.
  class Client {
   public:
    virtual ~Client() = default;
    // `datagram` may be another client's.
    virtual void handle_directory_datagram(TimePoint now, const SocketAddress& source,
                                           MutableBytes datagram, Duration read_delay) = 0;
  };

  // `sink` and `random` outlive the port, and are also those of its cores.
  SharedPort(DatagramSink& sink, Random& random);
  ~SharedPort();
  SharedPort(const SharedPort&) = delete;
  SharedPort& operator=(const SharedPort&) = delete;

  // See ClientCore::handle_datagram.
  void handle_datagram(TimePoint now, const SocketAddress& source, MutableBytes datagram,
                       Duration read_delay = {});
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;

  // The sessions of later transports report the drops in `log`, which outlives the port.
  void set_send_drop_log(link::SendDropLog& log) { send_drop_log_ = &log; }
  void visit_relay_sessions(
      const std::function<void(CallId, RelayId, const link::Session&)>& visitor) const;

  void add_to_working_set(WorkingSet& set) const {
    set.add_object(*this);
    set.add_elements(transports_);
  }

  // The rest is for ClientCore.
  void add_client(Client& client) { clients_.push_back(&client); }
  void remove_client(Client& client) { std::erase(clients_, &client); }
  // Returns a transport that can add a member of `call`. Without `call`, which is unknown until the
  // join is saved, it is the most likely one. A call that has ended shares none with its successor.
  std::shared_ptr<CallTransport> acquire_transport(const TransportOptions& options,
                                                   std::optional<CallId> call);

 private:
  void dispatch_media(TimePoint now, const SocketAddress& source, MutableBytes datagram,
                      Duration read_delay);

  DatagramSink& sink_;
  Random& random_;
  std::unique_ptr<link::CloseRepeater> close_repeater_;
  link::SendDropLog* send_drop_log_ = nullptr;
  std::vector<Client*> clients_;
  // Oldest first. There is usually one.
  std::vector<std::shared_ptr<CallTransport>> transports_;
};

}  // namespace listcast::client
