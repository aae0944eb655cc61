#include "bench/directory/client_pool.h"

#include <fmt/format.h>

#include <cmath>

#include "io/clock.h"
#include "lab/network/batch_sender.h"

namespace listcast::bench {
namespace {

using membership::Operation;
using membership::Outcome;

// Pools differ by port, so they share these addresses.
constexpr uint32_t kFirstClientAddress = 0x7f020000;
// Real clients have a processor each. A thread that fell behind its socket would time out all its
// joins, so it starts only this many at a time, and only when the socket is empty.
constexpr size_t kJoinBatchSize = 8;
constexpr int kMaxDrawCount = 100;
// Keeps the busiest call within the directory's limit of 180 departures per 20 s.
constexpr Duration kMinMembershipDuration = 1s;

}  // namespace

ClientPool::ClientPool(const cluster::GeneratedCluster& cluster, size_t pool_index,
                       size_t call_count)
    : config_(std::make_shared<cluster::ClusterConfig>(cluster.config)),
      token_key_(cluster.keys.token.front()),
      pool_index_(pool_index),
      random_(pool_index),
      socket_(sockets_.open_socket(SocketAddress::from_ipv4(0, 0), 0)),
      clients_(call_count * kCallSize) {
  for (size_t index = 0; index < clients_.size(); ++index) {
    clients_[index].pool = this;
    clients_[index].index = index;
  }
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_loop(stop_token); });
}

std::future<Measurements> ClientPool::start_workload(const Workload& workload) {
  const std::lock_guard lock(mutex_);
  return next_run_.emplace(Run{workload, io::read_clock()}).result.get_future();
}

void ClientPool::Client::send_datagram_batch(const SocketAddress& destination, ByteView batch,
                                             size_t datagram_size) {
  split_datagram_batch(batch, datagram_size, [&](ByteView bytes) {
    if (bytes.size() > lab::kMaxDatagramSize) return;
    lab::Datagram& datagram = pool->outbox_.add_datagram({}, bytes);
    datagram.source = SocketAddress::from_ipv4(kFirstClientAddress + index, pool->socket_.port);
    datagram.destination = destination;
    datagram.descriptor = pool->socket_.descriptor;
  });
}

void ClientPool::run_loop(const std::stop_token& stop_token) {
  lab::EmulatorStatistics emulator_statistics;
  while (!stop_token.stop_requested()) {
    if (const std::lock_guard lock(mutex_); next_run_) {
      run_ = std::move(*next_run_);
      next_run_.reset();
      is_running_ = true;
    }
    const bool is_drained = sockets_.poll_sockets([&](const lab::ReceivedDatagram& received) {
      const size_t index = received.destination.get_ipv4() - kFirstClientAddress;
      if (index >= clients_.size() || !clients_[index].core) return;
      const TimePoint now = io::read_clock();
      Bytes bytes(received.bytes.begin(), received.bytes.end());
      clients_[index].core->handle_datagram(now, received.source, bytes,
                                            now - received.arrival_time);
      update_client(now, clients_[index]);
    });
    const TimePoint now = io::read_clock();
    if (is_running_) issue_requests(now);
    for (size_t count = 0; is_drained && count < kJoinBatchSize && !join_queue_.empty(); ++count) {
      start_join(now, *join_queue_.front());
      join_queue_.pop_front();
    }
    while (const std::optional<size_t> index = timers_.pop_due(now)) {
      Client& client = clients_[*index];
      if (client.deadline > now) continue;
      client.deadline = kNever;
      client.core->handle_timeout(now);
      update_client(now, client);
    }
    std::vector<lab::Datagram*> datagrams;
    while (outbox_.get_next_due_time() != kNever) datagrams.push_back(&outbox_.take_datagram());
    sent_datagram_count_ += datagrams.size();
    lab::send_as_batches(datagrams, emulator_statistics);
    for (lab::Datagram* datagram : datagrams) outbox_.release_datagram(*datagram);
    if (is_drained && join_queue_.empty()) std::this_thread::sleep_for(200us);
  }
}

void ClientPool::issue_requests(TimePoint now) {
  const Workload& workload = run_.workload;
  const double seconds = to_seconds(std::min(now - run_.start_time, workload.duration));
  // Latency counts from when a request was due, so that a late generator hides no queueing.
  const auto issue_due_requests = [&](size_t& count, double rate, auto find_client, auto issue) {
    for (; count < seconds * rate; ++count, ++run_.open_count) {
      Client* client = find_client();
      if (client == nullptr) return;
      issue(*client, run_.start_time + from_seconds(count / rate));
      if (client->core) update_client(now, *client);
    }
  };
  const auto find_new_client = [&] {
    return started_count_ < clients_.size() ? &clients_[started_count_++] : nullptr;
  };
  const auto find_member = [&] { return draw_client(now, false); };
  const auto find_idle_member = [&] { return draw_client(now, true); };
  issue_due_requests(run_.join_count, workload.join_rate, find_new_client,
                     [&](Client& client, TimePoint due_time) {
                       client.join_time = due_time;
                       join_queue_.push_back(&client);
                     });
  issue_due_requests(
      run_.read_count, workload.read_rate, find_member, [&](Client& client, TimePoint due_time) {
        client.request_times[run_.read_count % 2 == 0 ? client.core->read_membership(now)
                                                      : client.core->repeat_join(now)] = due_time;
      });
  issue_due_requests(
      run_.filter_count, workload.filter_rate, find_member,
      [&](Client& client, TimePoint due_time) {
        const std::string identity = fmt::format("participant-{}", ++client.filter_count);
        client.request_times[client.core->set_source_filter(now, {.identities = {identity}})] =
            due_time;
      });
  issue_due_requests(run_.rejoin_count, workload.rejoin_rate, find_idle_member,
                     [&](Client& client, TimePoint due_time) {
                       client.is_joined = false;
                       client.request_times[client.core->leave(now)] = due_time;
                       check_applied(now, client.index / kCallSize);
                     });
  if (now - run_.start_time >= workload.duration && run_.open_count == 0 &&
      unapplied_changes_.empty()) {
    is_running_ = false;
    run_.result.set_value(std::move(run_.measurements));
  }
}

ClientPool::Client* ClientPool::draw_client(TimePoint now, bool is_for_leave) {
  for (int attempt = 0; attempt < kMaxDrawCount; ++attempt) {
    // The first 1% of the calls get 10% of the draws.
    const double uniform = std::generate_canonical<double, 53>(random_);
    Client& client = clients_[static_cast<size_t>(uniform * uniform * started_count_)];
    const bool can_leave =
        client.request_times.empty() && now >= client.join_time + kMinMembershipDuration;
    if (client.is_joined && (!is_for_leave || can_leave)) return &client;
  }
  return nullptr;
}

void ClientPool::start_join(TimePoint now, Client& client) {
  const std::string token = auth::create_token(
      token_key_, {.call = fmt::format("meeting-{}-{}", pool_index_, client.index / kCallSize),
                   .identity = fmt::format("participant-{}@example.com", client.index),
                   .expiry = io::read_wall_clock() + 1h});
  client.core = std::make_unique<membership::DirectoryClient>(config_, client, random_);
  client.core->join(now,
                    {token, random_.generate_key(), {1, {RelayId{1}, RelayId{2}, RelayId{3}}}});
  update_client(now, client);
}

void ClientPool::update_client(TimePoint now, Client& client) {
  while (const std::optional<membership::DirectoryEvent> event = client.core->poll_event()) {
    if (const auto* result = std::get_if<membership::RequestResult>(&*event)) {
      handle_result(now, client, *result);
    }
    if (std::holds_alternative<membership::RosterChanged>(*event))
      check_applied(now, client.index / kCallSize);
    run_.measurements.error_count += std::holds_alternative<membership::MemberRemoved>(*event);
  }
  if (const TimePoint deadline = client.core->get_next_deadline(); deadline < client.deadline) {
    client.deadline = deadline;
    timers_.schedule(deadline, client.index);
  }
}

void ClientPool::handle_result(TimePoint now, Client& client,
                               const membership::RequestResult& result) {
  Measurements& measurements = run_.measurements;
  if (result.outcome == Outcome::kUnknown) return;
  if (result.operation == Operation::kJoin && result.outcome != Outcome::kSaved) {
    ++measurements.refused_join_count;
    return join_queue_.push_back(&client);
  }
  --run_.open_count;
  const bool is_read =
      result.operation == Operation::kReadMembership || result.operation == Operation::kRepeatJoin;
  if (!is_read) {
    unapplied_changes_.emplace(client.index / kCallSize, std::pair(result.version, now));
    check_applied(now, client.index / kCallSize);
  }
  if (result.operation == Operation::kJoin) {
    client.is_joined = true;
    client.filter_count = 0;
    return measurements.join_latencies.push_back(to_milliseconds(now - client.join_time));
  }
  const double latency =
      to_milliseconds(now - client.request_times.extract(result.request_id).mapped());
  if (result.operation == Operation::kLeave) {
    measurements.leave_latencies.push_back(latency);
    client.join_time = now;
    ++run_.open_count;
    return join_queue_.push_back(&client);
  }
  const membership::Member* member =
      client.core->get_roster().find_member(client.core->get_member_id());
  // The roster must hold every change of this member that is no longer pending.
  if (result.outcome != Outcome::kSaved || member == nullptr ||
      member->filter_version + client.request_times.size() < client.filter_count) {
    ++measurements.error_count;
  } else if (is_read) {
    measurements.read_latencies.push_back(latency);
  } else {
    measurements.filter_latencies.push_back(latency);
  }
}

void ClientPool::check_applied(TimePoint now, size_t call_index) {
  auto [change, end] = unapplied_changes_.equal_range(call_index);
  if (change == end) return;
  membership::RosterVersion version = UINT64_MAX;
  for (size_t index = call_index * kCallSize; index < (call_index + 1) * kCallSize; ++index) {
    if (!clients_[index].is_joined) continue;
    version = std::min(version, clients_[index].core->get_roster().version);
  }
  while (change != end) {
    const auto [changed_version, time] = change->second;
    if (changed_version <= version)
      run_.measurements.apply_delays.push_back(to_milliseconds(now - time));
    change = changed_version <= version ? unapplied_changes_.erase(change) : std::next(change);
  }
}

}  // namespace listcast::bench
