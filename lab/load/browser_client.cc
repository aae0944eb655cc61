#include "lab/load/browser_client.h"

#include "lab/load/identity.h"

namespace listcast::lab {
namespace {

using history::RequestKind;
using history::Result;

// More relays of one site than any scenario fails.
constexpr size_t kMaxListedRelayCount = 8;
// The length of a gateway's answer to GET /v1/gateways.
constexpr size_t kMaxListedGatewayCount = 24;

// As on the meeting page: the gateway that has served it, and then others, by turns of sites.
std::vector<std::string> list_gateway_urls(const ClusterLayout& layout,
                                           const PlannedParticipant& plan) {
  std::vector<browser::GatewayEntry> entries;
  for (const EndpointIndex gateway : layout.rank_gateways(plan)) {
    const NodeLayout& node = layout.nodes[gateway];
    entries.push_back({node.get_url(), std::to_string(node.site)});
  }
  entries.front().site.clear();
  std::vector<std::string> urls = browser::interleave_sites(entries);
  urls.resize(std::min(urls.size(), kMaxListedGatewayCount));
  return urls;
}

std::vector<std::string> list_preferred_relays(const MachineContext& machine, size_t own_site,
                                               const std::string& call_name) {
  const std::vector<Duration>& delays = machine.layout.site_delays[own_site];
  std::multimap<Duration, size_t> sites;
  for (size_t site = 0; site < delays.size(); ++site) {
    sites.emplace(site == own_site ? -1ns : delays[site], site);
  }
  std::vector<std::string> names;
  for (const auto& [delay, site] : sites) {
    for (const RelayId relay :
         machine.topology->rank_relays(site, topology::hash_call_name(call_name))) {
      if (names.size() == kMaxListedRelayCount) return names;
      names.push_back(machine.layout.nodes[to_integer(relay) - 1].name);
    }
  }
  return names;
}

}  // namespace

// One session, and the record of its requests.
class BrowserClient::Stay final : private browser::SessionListener {
 public:
  explicit Stay(BrowserClient& client)
      : client_(client),
        context_(client.context_),
        incarnation_(client.incarnation_),
        join_request_(client.record_new_request(RequestKind::kJoin)),
        deliveries_(context_.media, client.call_index_, incarnation_),
        session(context_.now, client.page_,
                {list_gateway_urls(context_.machine.layout, client.plan_),
                 create_token(context_.machine, client.participant_, client.call_),
                 {client.profile_.audio.has_value(), client.profile_.video.has_value()},
                 /*accepts_redirect=*/true},
                *this) {}

  void change_source(RequestKind kind, uint32_t source) {
    const uint64_t request = client_.record_new_request(kind, source);
    filter_requests_[session.set_excluded(format_identity(source),
                                          kind == RequestKind::kSourceLeave)] = request;
  }

  void leave_call() {
    leave_request_ = client_.record_new_request(RequestKind::kLeave);
    session.leave_call(context_.now);
  }

 private:
  void record_outcome(uint64_t request, Result result, uint64_t version = 0) {
    const browser::Membership known = membership.value_or(browser::Membership{});
    context_.events.record_event(history::Outcome{to_event_time(context_.now), request,
                                                  incarnation_, result, known.call_id, version,
                                                  known.member_id});
  }

  void handle_joined(const browser::Membership& new_membership) override {
    membership = new_membership;
    record_outcome(join_request_, Result::kSaved, new_membership.roster_version);
    context_.saved_join_count.increment();
    client_.update_media();
  }

  void handle_members(const browser::Room& room) override {
    if (!membership || std::exchange(roster_version_, room.roster_version) == room.roster_version)
      return;
    std::vector<history::RosterMember> members{{client_.participant_, membership->member_id}};
    for (const browser::RemoteMember& member : room.members) {
      members.push_back({parse_identity(member.identity), member.member_id});
    }
    client_.record_roster(membership->call_id, room.roster_version, std::move(members));
  }

  void handle_filter_applied(uint64_t filter_version) override {
    while (!filter_requests_.empty() && filter_requests_.begin()->first <= filter_version) {
      record_outcome(filter_requests_.extract(filter_requests_.begin()).mapped(), Result::kSaved);
    }
  }

  void handle_gateway_change(const std::string& url) override {
    deliveries_.handle_connection_change();
    client_.set_gateway(url.empty() ? kNoEndpoint : client_.network_.find_gateway(url));
  }

  void handle_end(const std::string& code) override {
    if (leave_request_) {
      return record_outcome(*leave_request_, code == "left" ? Result::kSaved : Result::kRefused);
    }
    if (membership) {
      context_.events.record_event(history::Removal{to_event_time(context_.now), incarnation_});
    } else {
      record_outcome(join_request_,
                     code == "outcome_unknown" ? Result::kUnknown : Result::kRefused);
    }
    client_.is_removed_ = membership.has_value();
    client_.current_stay_ = nullptr;
    client_.update_media();
    if (code != "replaced") client_.schedule_retry();
  }

  void handle_packet(const browser::ReceivedPacket& packet) override {
    deliveries_.record_packet(context_.to_record_time(context_.now), packet);
    client_.count_gateway_packet();
  }
  void handle_keyframe_request() override { client_.answer_keyframe_request(); }
  void handle_video_start() override {
    client_.source_.request_keyframe(KeyframeCause::kNewEncoder);
  }
  void handle_target_bit_rate(uint64_t bits_per_second) override {
    client_.source_.set_target_bit_rate(context_.now, static_cast<double>(bits_per_second));
  }

  BrowserClient& client_;
  ThreadContext& context_;
  uint32_t incarnation_;
  uint64_t join_request_;
  std::optional<uint64_t> leave_request_;
  // By browser::Room::filter_version.
  std::map<uint64_t, uint64_t> filter_requests_;
  std::optional<uint64_t> roster_version_;
  LabeledDeliveries deliveries_;

 public:
  std::optional<browser::Membership> membership;
  // Indexed by MediaPacket::is_video.
  std::array<uint32_t, 2> next_sequences{};
  browser::Session session;
};

BrowserClient::BrowserClient(ThreadContext& context, const PlannedParticipant& plan,
                             const CallReference& call, BrowserNetwork& network)
    : Client(context, plan, call),
      plan_(plan),
      call_(call),
      network_(network),
      page_{network, context.random} {}

BrowserClient::~BrowserClient() = default;

void BrowserClient::join_call() {
  begin_incarnation();
  request_join();
}

void BrowserClient::request_join() {
  retry_time_ = kNever;
  is_removed_ = false;
  // A page has one membership at a time.
  std::erase_if(stays_, [&](const auto& stay) { return stay.get() == current_stay_; });
  current_stay_ = stays_.emplace_back(std::make_unique<Stay>(*this)).get();
  for (const uint32_t source : left_sources_)
    current_stay_->change_source(RequestKind::kSourceLeave, source);
  update_media();
}

void BrowserClient::leave_call() {
  if (!std::exchange(should_be_member_, false)) return;
  if (Stay* stay = std::exchange(current_stay_, nullptr)) {
    stay->leave_call();
  } else {
    record_new_request(RequestKind::kLeave);
  }
  retry_time_ = kNever;
  update_media();
}

void BrowserClient::leave_source(uint32_t source_participant) {
  left_sources_.insert(source_participant);
  if (current_stay_) current_stay_->change_source(RequestKind::kSourceLeave, source_participant);
}

void BrowserClient::join_source(uint32_t source_participant) {
  left_sources_.erase(source_participant);
  if (current_stay_) {
    current_stay_->change_source(RequestKind::kSourceJoin, source_participant);
  } else {
    // It ends the leave that an earlier join attempt has recorded.
    record_new_request(RequestKind::kSourceJoin, source_participant);
  }
}

void BrowserClient::set_gateway(EndpointIndex gateway) {
  gateway_ = gateway;
  is_connection_recorded_ = false;
  history::GatewayUse use{to_event_time(context_.now), participant_};
  if (gateway != kNoEndpoint) {
    ++connection_count_;
    const NodeLayout& node = context_.machine.layout.nodes[gateway];
    use.gateway = node.name;
    use.relays = list_preferred_relays(context_.machine, node.site, call_.name);
  }
  context_.machine.attachments[participant_] = gateway == kNoEndpoint ? 0 : gateway + 1;
  context_.events.record_event(std::move(use));
}

void BrowserClient::record_connection() {
  if (is_connection_recorded_ || gateway_ == kNoEndpoint || current_stay_ == nullptr ||
      !current_stay_->session.can_carry_media()) {
    return;
  }
  is_connection_recorded_ = true;
  context_.events.record_event(history::GatewayConnection{
      to_event_time(context_.now), participant_, context_.machine.layout.nodes[gateway_].name});
}

void BrowserClient::update_media() {
  set_sending(current_stay_ != nullptr && current_stay_->membership);
}

void BrowserClient::send_due_media(Stay& stay) {
  while (stay.membership && source_.get_next_time() <= context_.now) {
    context_.thread.record_lateness(context_.now - source_.get_next_time());
    const MediaPacket packet = source_.take_packet();
    const bool uses_predecessor = stay.session.uses_predecessor(
        packet.is_video, packet.flags.is_keyframe && packet.is_start_of_frame);
    const MediaLabel label{participant_, stay.membership->member_id,
                           stay.next_sequences[packet.is_video]++, packet.is_video,
                           static_cast<uint8_t>(connection_count_ - uses_predecessor)};
    const browser::MediaPacket media =
        create_labeled_packet(call_index_, label, packet, context_.payload_buffer);
    record_send(packet, label.track, uint32_t{label.sequence}, get_payload_size(media));
    stay.session.send_media(context_.now, media);
    count_gateway_packet();
  }
}

// A packet can pass while the participant has no active gateway.
void BrowserClient::count_gateway_packet() {
  if (gateway_ != kNoEndpoint) context_.node_loads[gateway_].increment();
}

void BrowserClient::handle_datagram(Datagram& datagram) {
  if (current_stay_ == nullptr) return;
  current_stay_->session.handle_datagram(context_.now, datagram.due_time, datagram.destination.port,
                                         datagram.source, datagram.get_bytes());
  record_connection();
}

void BrowserClient::handle_timeout() {
  if (context_.now >= retry_time_) is_removed_ ? join_call() : request_join();
  if (current_stay_ != nullptr) send_due_media(*current_stay_);
  for (const auto& stay : stays_) stay->session.handle_timeout(context_.now);
  std::erase_if(stays_, [](const auto& stay) { return stay->session.has_ended(); });
  record_connection();
}

TimePoint BrowserClient::get_next_deadline() const {
  TimePoint deadline = std::min(source_.get_next_time(), retry_time_);
  for (const auto& stay : stays_) deadline = std::min(deadline, stay->session.get_next_deadline());
  return deadline;
}

}  // namespace listcast::lab
