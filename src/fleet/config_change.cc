#include "fleet/config_change.h"

#include <fmt/format.h>

#include "admin/visit_concurrently.h"
#include "cluster/config_history.h"
#include "cluster/directory_step.h"
#include "cluster/find_node.h"
#include "cluster/key_roles.h"
#include "cluster/reload.h"
#include "cluster/validate.h"
#include "discovery/node_list.h"
#include "fleet/config_client.h"
#include "fleet/local_host.h"

namespace listcast::fleet {
namespace {

using admin::HttpError;
using cluster::ClusterConfig;
using cluster::ConfigError;

// A node that was down for more merged copies than this may repeat the edits of its own.
constexpr size_t kMaxMergedFileCount = 64;
// Every gateway can register others, so they leave room for relays and for operators' changes.
constexpr double kMaxGatewayShare = 0.75;

// Returns the largest share of a limit that the file takes.
double compute_size_ratio(const StoredState& state, const ChangeContext& context) {
  const auto list = discovery::sign_node_list(state.file.config, {}, context.keys.directory);
  return std::max(
      static_cast<double>(compress_config({state.file.config}).size()) / kMaxCompressedSize,
      static_cast<double>(list.bytes.size()) / discovery::kMaxListSize);
}

void check_size(const ConfigChange& change, const StoredState& previous, const StoredState& next,
                const ChangeContext& context) {
  const auto* node_change = std::get_if<NodeChange>(&change);
  if (node_change != nullptr && node_change->is_removal) return;
  const double limit =
      node_change != nullptr && node_change->registration.is_gateway ? kMaxGatewayShare : 1;
  const double ratio = compute_size_ratio(next, context);
  if (ratio <= limit || ratio <= compute_size_ratio(previous, context)) return;
  throw ConfigError(fmt::format(
      "the cluster file would be too large: the limits are {:.0f} compressed bytes, and {:.0f} "
      "bytes of node list",
      limit * kMaxCompressedSize, limit * discovery::kMaxListSize));
}

// A node that takes a step cannot go back, and one that has yet to load it will take it.
void check_reversal(const ClusterConfig& next) {
  for (const NodeRevision& answer : fetch_revisions(list_config_nodes(next))) {
    if (answer.report.refuses_step) continue;
    throw ConfigError(fmt::format(
        "the file undoes a change of the directory nodes that the node at {} has not refused; let "
        "it finish, and undo it with the opposite command",
        answer.node.to_string()));
  }
}

void check_base(const cluster::ConfigVersion& base, const ClusterConfig& config, bool is_stored) {
  const bool is_current =
      base.digest == kNoFileDigest
          ? !is_stored
          : base.revision == config.revision &&
                (base.digest.empty() || base == cluster::compute_version(config));
  if (is_current) return;
  throw HttpError(
      409, fmt::format("the cluster has revision {}, not {}", config.revision, base.revision),
      kConflictCode);
}

void replace_file(const WholeFileChange& change, const ChangeContext& context, StoredState& state) {
  const ClusterConfig& stored = state.file.config;
  const ClusterConfig& running = *context.running_config;
  check_base(change.base, stored, context.is_stored);
  ClusterConfig next = change.file.config;
  if (next == stored) return;
  cluster::check_reload(stored, next);
  // Clients have the node list of the running revision.
  next.revision = std::max(next.revision, running.revision);
  cluster::check_directory_reload(running, next);
  cluster::check_directory_keys(next, context.keys);
  if (cluster::get_placement_number(next) < cluster::get_placement_number(stored))
    check_reversal(next);
  state.file.config = std::move(next);
  std::vector<cluster::ConfigVersion>& versions = state.file.merged_files;
  for (const cluster::ConfigVersion& version : change.file.merged_files) {
    std::erase(versions, version);
    if (versions.size() >= kMaxMergedFileCount) versions.erase(versions.begin());
    versions.push_back(version);
  }
}

void change_node(const NodeChange& change, const ChangeContext& context, StoredState& state) {
  if (!context.parse_error.empty()) throw HttpError(503, context.parse_error);
  const ClusterConfig previous = state.file.config;
  (change.is_removal ? apply_deregistration : apply_registration)(state, change.registration,
                                                                  change.caller);
  cluster::validate_cluster_config(state.file.config);
  cluster::check_node_reload(previous, state.file.config);
}

// The registering process does not listen yet, so whatever answers is another one.
void probe_gateways(std::vector<ConfigChange>& changes, const ClusterConfig& config) {
  std::vector<std::pair<Caller*, SocketAddress>> probes;
  for (ConfigChange& any_change : changes) {
    auto* change = std::get_if<NodeChange>(&any_change);
    if (change == nullptr || change->is_removal) continue;
    if (const auto* gateway = cluster::find_node(config.gateways, change->registration.name))
      probes.emplace_back(&change->caller, gateway->media_address.advertised);
  }
  admin::visit_concurrently(probes.size(), [&](size_t index) {
    probes[index].first->is_entry_running = accepts_connections(probes[index].second);
  });
}

std::vector<ChangeOutcome> apply_each_change(const std::vector<ConfigChange>& changes,
                                             ChangeContext context, bool checks_sizes,
                                             StoredState& state) {
  const uint32_t next_revision = state.file.config.revision + 1;
  std::vector<ChangeOutcome> outcomes(changes.size());
  // A whole file goes first, while its base is still the current revision.
  for (const bool is_whole_file : {true, false}) {
    for (size_t index = 0; index < changes.size(); ++index) {
      const ConfigChange& change = changes[index];
      if (std::holds_alternative<WholeFileChange>(change) != is_whole_file) continue;
      try {
        StoredState next = state;
        if (is_whole_file) {
          replace_file(std::get<WholeFileChange>(change), context, next);
        } else {
          change_node(std::get<NodeChange>(change), context, next);
        }
        update_records(state.file.config, next);
        if (checks_sizes) check_size(change, state, next, context);
        if (next.file.config != state.file.config)
          next.file.config.revision = std::max(next.file.config.revision, next_revision);
        state = std::move(next);
        context.is_stored = true;
      } catch (const ConfigError& error) {
        outcomes[index] = HttpError(400, error.what());
      } catch (const HttpError& error) {
        outcomes[index] = error;
      }
    }
  }
  return outcomes;
}

}  // namespace

std::vector<ChangeOutcome> apply_changes(std::vector<ConfigChange> changes,
                                         const ChangeContext& context, StoredState& state) {
  probe_gateways(changes, state.file.config);
  // Compression is slow, so the size of each change is checked only near the limit.
  const StoredState base = state;
  std::vector<ChangeOutcome> outcomes = apply_each_change(changes, context, false, state);
  if (compute_size_ratio(state, context) > kMaxGatewayShare)
    outcomes = apply_each_change(changes, context, true, state = base);
  cluster::record_revision(base.file.config, state.file);
  return outcomes;
}

}  // namespace listcast::fleet
