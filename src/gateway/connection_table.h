#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <set>

#include "gateway/resumption_record.h"

namespace listcast::gateway {

// The sums over the ConnectionTables of a gateway's threads. Requests at the same instant on
// several threads can all take the last entry.
struct ConnectionCounts {
  // Indexed by is_leave.
  std::array<std::atomic<size_t>, 2> entry_counts{};
  std::atomic<size_t> reservation_count = 0;
};

// The connections that have proved a membership. An identity in a call has at most one active
// connection and one standby, so no member can fill the gateway. Leaves, which carry no media and
// last as long as a directory outage, have a limit of their own.
class ConnectionTable {
 public:
  class Connection {
   public:
    virtual ~Connection() = default;
    // Another connection has taken its entry. It must not call `admit_connection`.
    virtual void handle_replacement(TimePoint now, bool is_same_incarnation) = 0;
  };

  struct Key {
    std::string call;
    std::string identity;
    bool is_standby = false;

    friend auto operator<=>(const Key&, const Key&) = default;
  };

  explicit ConnectionTable(size_t max_count, std::shared_ptr<ConnectionCounts> counts =
                                                 std::make_shared<ConnectionCounts>())
      : max_count_(max_count), counts_(std::move(counts)) {}

  // Of the whole gateway's limit. At 1 it admits no further connection.
  double get_used_share() const {
    return static_cast<double>(count_entries(/*is_leave=*/false)) / max_count_;
  }
  // Whether the identity of `key` has an active connection, which a new one would only replace.
  bool has_member(const Key& key) const { return has_entry({key.call, key.identity}, false); }
  bool has_leave(const Key& key) const { return has_entry(key, /*is_leave=*/true); }
  // Makes sure that `admit_connection` will find room, so that no saved join is refused. Returns
  // false while other reservations hold the last entries. Throws SignalingError if `key` has no
  // entry and the table is full.
  bool try_reserve_entry(const Connection& connection, const Key& key);
  void cancel_reservation(const Connection& connection) {
    counts_->reservation_count -= reservations_.erase(&connection);
  }
  // Gives `connection` the entry of `key` instead of its previous one. Throws SignalingError if the
  // table is full, or the entry belongs to a later incarnation or resumption. The reservations of
  // others, who have proved nothing yet, do not count. A standby always has room to become active.
  void admit_connection(TimePoint now, Connection& connection, const Key& key,
                        Incarnation incarnation, bool is_leave = false);
  // Counts the entry of `connection` as a leave, if those have room.
  void mark_leaving(const Connection& connection);
  void remove_connection(const Connection& connection);

 private:
  struct Entry {
    Connection* connection = nullptr;
    Incarnation incarnation;
    bool is_leave = false;
  };

  size_t count_entries(bool is_leave) const { return counts_->entry_counts[is_leave]; }
  // Returns entries_.end() if `connection` has none.
  std::map<Key, Entry>::iterator find_entry(const Connection& connection);
  bool has_entry(const Key& key, bool is_leave) const;
  size_t get_limit(bool is_leave) const;
  void check_capacity(const Key& key, bool is_leave) const;

  const size_t max_count_;
  const std::shared_ptr<ConnectionCounts> counts_;
  std::map<Key, Entry> entries_;
  std::map<const Connection*, std::map<Key, Entry>::iterator> entries_by_connection_;
  std::set<const Connection*> reservations_;
};

}  // namespace listcast::gateway
