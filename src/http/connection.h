// Internal to src/http.
#pragma once

#include <atomic>
#include <list>

#include "base/socket_address.h"
#include "http/stream.h"

namespace listcast::http {

// A server's connection. It is in at most one list, so that the server can count and close it.
class Connection {
 public:
  using List = std::list<Connection*>;  // The oldest entry first

  explicit Connection(Stream accepted_stream);
  Connection(const Connection&) = delete;
  ~Connection() { leave_list(); }

  // Makes room in `list`, or returns false if all its connections are authorized. The origins with
  // the most unauthorized ones lose the silent ones of their older half, or else their oldest. A
  // flood thus displaces only itself.
  static bool close_unauthorized_connections(const List& list);

  void join_list(List& list);
  void leave_list();
  // Makes it the newest entry of its list.
  void renew_position() {
    if (list_ != nullptr) list_->splice(list_->end(), *list_, position_);
  }
  void close();
  // The connection counts as silent until its peer sends more.
  void expect_input() { silent_size_ = stream.read_received_size(); }

  Stream stream;
  const SocketAddress origin;
  std::string input;  // Received and not yet parsed
  // Whether the peer has presented a credential. A WebSocket's handler sets it from any thread.
  const std::shared_ptr<std::atomic<bool>> is_authorized = std::make_shared<std::atomic<bool>>();

 private:
  uint64_t silent_size_ = 0;
  List* list_ = nullptr;
  List::iterator position_;
};

}  // namespace listcast::http
