#include "tests/sim/cluster.h"

#include "auth/token.h"
#include "cluster/generate.h"
#include "lab/load/identity.h"

namespace listcast::sim {
namespace {

// The directory's first start needs every replica, so the first joins may be refused.
constexpr SimTime kFirstJoinTime = -6500ms;
constexpr SimTime kLastJoinTime = -5s;
// The minimum, so that the long runs purge tombstones many times.
constexpr Duration kPurgeInterval = 20s;

cluster::GeneratedCluster generate_cluster(World& world, const Plan& plan,
                                           const FaultyNetwork& network) {
  const lab::Scenario& scenario = plan.scenario;
  cluster::ClusterSpec spec;
  for (const lab::Site& site : scenario.sites) {
    spec.sites.push_back({site.name, site.region, static_cast<uint32_t>(site.relay_count)});
  }
  for (const size_t site : scenario.replica_sites) ++spec.sites[site].directory_count;
  spec.directory.shard_count = plan.shard_count;
  spec.directory.replica_count = scenario.replica_sites.size();
  // The tokens are postdated, and the faults step the directory's clocks back.
  spec.directory.max_token_lifetime = 7 * 24h;
  cluster::GeneratedCluster generated = cluster::generate_cluster(
      spec, cluster::make_host_per_node_allocator(0x0a000001), world.get_random());
  // Hosts are numbered in the order in which the processes are created.
  size_t host = 0;
  const auto assign_host = [&](auto& node) {
    for (cluster::NodeAddress* port :
         {&node.client_address, &node.peer_address, &node.admin_address}) {
      port->advertised = network.get_address(host, port->advertised.port);
    }
    ++host;
  };
  std::ranges::for_each(generated.config.relays, assign_host);
  std::ranges::for_each(generated.config.directories, assign_host);
  return generated;
}

}  // namespace

std::optional<history::Roster> convert_roster(const directory::AdminResult& result) {
  using Status = directory::AdminResult::Status;
  if (result.status != Status::kSaved && result.status != Status::kNotFound) return {};
  history::Roster roster{0, 0, to_integer(result.roster.call_id), result.roster.version};
  for (const membership::Member& member : result.roster.members) {
    roster.members.push_back({lab::parse_identity(member.identity), to_integer(member.id)});
    for (const std::string& identity : member.filter.identities) {
      roster.members.back().excluded_sources.push_back(lab::parse_identity(identity));
    }
  }
  return roster;
}

Cluster::Cluster(World& shared_world, const Plan& plan, DiskDefect defect)
    : world(shared_world), network(world, plan) {
  const cluster::GeneratedCluster generated = generate_cluster(world, plan, network);
  const auto topology = std::make_shared<const topology::Topology>(generated.config);
  const auto config = std::make_shared<const cluster::ClusterConfig>(generated.config);
  const auto schedule_start = [&](Process& process, SimTime first, SimTime last) {
    world.schedule_at(world.draw_duration(first, last), [&process] { process.start_process(); });
  };
  for (const cluster::RelayNode& node : config->relays) {
    const size_t site = topology->find_site(node.site).value_or(0);
    world.print_trace("{} has id {}", node.name, to_integer(node.id));
    relays.emplace_back(world, network, node, site, relay::RelayConfig{topology, generated.keys},
                        plan.relay_thread_count);
    schedule_start(relays.back(), World::kStartTime, World::kStartTime + 200ms);
    world.get_history().add_event(history::Node{node.name, history::NodeRole::kRelay, site});
  }
  for (const cluster::DirectoryNode& node : config->directories) {
    // The checker counts a majority by site, so each replica is recorded in a site of its own.
    world.get_history().add_event(
        history::Node{node.name, history::NodeRole::kDirectory, replicas.size()});
    directory::ReplicaOptions options{config, generated.keys, node.name};
    options.purge_interval = kPurgeInterval;
    replicas.emplace_back(world, network, node, topology->find_site(node.site).value_or(0),
                          std::move(options), defect);
    schedule_start(replicas.back(), World::kStartTime, World::kStartTime + 200ms);
  }
  for (uint32_t call = 0; call < plan.call_count; ++call) {
    world.get_history().add_event(history::Call{call, format_call_name(call)});
  }
  for (const ClientPlan& client : plan.clients) {
    const auto participant = static_cast<uint32_t>(clients.size());
    const std::string& site = plan.scenario.sites[client.site].name;
    world.print_trace("p{} is in call {} and site {}, with link class {}{}{}{}", participant,
                      client.call, site, client.home_link_class,
                      client.sends_audio ? ", audio" : "", client.sends_video ? ", video" : "",
                      client.knows_site ? "" : ", not told its site");
    const auto create_token = [this, participant, call = client.call, is_hidden = client.is_hidden,
                               key = generated.keys.token.front()] {
      // A kick revokes by the directory's clock, which the faults step ahead by hours.
      return auth::create_token(key, {.call = format_call_name(call),
                                      .identity = lab::format_identity(participant),
                                      .grants = {.is_hidden = is_hidden},
                                      .expiry = kWallClockOrigin + world.get_time() + 48h,
                                      .issue_time = kWallClockOrigin + world.get_time() + 24h});
    };
    clients.emplace_back(
        world, network, plan, participant,
        client::ClientOptions{topology, create_token(),
                              client.knows_site ? std::optional(site) : std::nullopt},
        create_token);
    network.add_home_links(clients.back().get_host(), client.home_link_class);
    schedule_start(clients.back(), kFirstJoinTime, kLastJoinTime);
  }
}

void Cluster::submit_admin_request(ReplicaProcess& replica, directory::AdminRequest::Action action,
                                   uint32_t call, uint32_t participant) {
  using Status = directory::AdminResult::Status;
  const size_t index = admin_operations.size();
  admin_operations.push_back({action, call, participant, world.get_time().count()});
  world.print_trace("admin request {} at {}: action {}, call {}, p{}", index, replica.get_name(),
                    to_integer(action), call, participant);
  const auto handle_result = [this, index](const directory::AdminResult& result) {
    world.print_trace("admin request {} has status {}, version {}", index,
                      to_integer(result.status), result.roster.version);
    AdminOperation& operation = admin_operations[index];
    operation.is_refused = result.status != Status::kSaved && result.status != Status::kUnknown;
    operation.roster = convert_roster(result);
    if (operation.roster) operation.roster->time_ns = world.get_time().count();
  };
  replica.submit_admin_request({action, format_call_name(call), lab::format_identity(participant)},
                               handle_result);
}

}  // namespace listcast::sim
