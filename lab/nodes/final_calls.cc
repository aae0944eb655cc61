// Reads the record of each call from the directory's operator API.
#include <atomic>
#include <future>
#include <nlohmann/json.hpp>

#include "io/clock.h"
#include "lab/load/identity.h"
#include "lab/nodes/local_cluster.h"
#include "membership/placement.h"
#include "telemetry/published_verdict.h"

namespace listcast::lab {
namespace {

// A read takes a majority round trip, so reads overlap. All machines share these.
constexpr size_t kReadersPerNode = 12;
// Replicas that have just been restarted recover within a few of these.
constexpr Duration kRetryInterval = 200ms;
constexpr int kNotFoundStatus = 404;

history::FinalCall parse_call(uint32_t call, const nlohmann::json& record) {
  history::FinalCall result{
      call, to_integer(telemetry::parse_call_id(record.at("call_id").get<std::string>())),
      record.at("version")};
  for (const nlohmann::json& member : record.at("members")) {
    history::RosterMember& entry = result.members.emplace_back(history::RosterMember{
        parse_identity(member.at("identity").get<std::string>()), member.at("id")});
    // The lab's clients set only exclude filters.
    for (const nlohmann::json& identity : member.at("filter").at("identities")) {
      entry.excluded_sources.push_back(parse_identity(identity.get<std::string>()));
    }
  }
  return result;
}

}  // namespace

std::vector<history::FinalCall> LocalCluster::read_final_calls(
    const std::vector<const PlannedCall*>& calls, TimePoint deadline) {
  // Trying the node with the fewest failures first avoids one that is down or recovering.
  std::vector<std::atomic<size_t>> failure_counts(config_.directories.size());
  const auto read_call = [&](const PlannedCall& call) -> std::optional<history::FinalCall> {
    std::multimap<size_t, size_t> nodes;
    for (const size_t index : membership::get_call_nodes(config_, call.name)) {
      nodes.emplace(failure_counts[index], index);
    }
    for (const auto& [failure_count, index] : nodes) {
      try {
        const SocketAddress& address = config_.directories[index].admin_address.advertised;
        return parse_call(call.index,
                          create_admin_client(address).get_json("/v1/calls/" + call.name));
      } catch (const admin::HttpError& error) {
        if (error.get_status() == kNotFoundStatus) return history::FinalCall{call.index};
        ++failure_counts[index];
      }
    }
    return {};
  };

  std::atomic<size_t> next_index = 0;
  std::vector<std::future<std::vector<history::FinalCall>>> readers;
  const size_t machine_count = layout_.machines.get_count() - layout_.first_participant_machine;
  const size_t reader_count =
      std::max<size_t>(kReadersPerNode * config_.directories.size() / machine_count, 2);
  while (readers.size() < std::min(calls.size(), reader_count)) {
    readers.push_back(std::async(std::launch::async, [&] {
      std::vector<history::FinalCall> results;
      for (size_t i = next_index++; i < calls.size() && io::read_clock() < deadline;
           i = next_index++) {
        std::optional<history::FinalCall> result;
        while (!(result = read_call(*calls[i])) && io::read_clock() < deadline) {
          std::this_thread::sleep_for(kRetryInterval);
        }
        if (result) results.push_back(std::move(*result));
      }
      return results;
    }));
  }
  std::vector<history::FinalCall> results;
  for (auto& reader : readers) std::ranges::move(reader.get(), std::back_inserter(results));
  return results;
}

}  // namespace listcast::lab
