#pragma once

#include <absl/container/inlined_vector.h>

#include <map>

#include "link/session.h"
#include "relay/queue_delay_limit.h"

namespace listcast::relay {

// The part of an attachment that delivery to it uses.
struct Downlink {
  MemberId member{};
  // In CallDownlinks::get_log.
  link::PacketLog::ReaderSet log_reader = 0;
  link::Session* session = nullptr;
  // Decays as UplinkPolicer::get_copy_count does.
  uint32_t copy_count = 0;
  // The other relay that senders last listed for the member.
  RelayId backup = kNoRelay;
  // See link::Session::is_shared. Such a session reads no log.
  bool is_shared = false;
  // For each, when its next control record may pass. Null if there is none.
  std::unique_ptr<std::map<MemberId, TimePoint>> denied_senders;
  // Null until the client sets a pacing rate.
  std::shared_ptr<QueueDelayLimit> queue_delay_limit;

  void set_denied_senders(const std::vector<MemberId>& senders) {
    denied_senders = senders.empty() ? nullptr : std::make_unique<std::map<MemberId, TimePoint>>();
    for (const MemberId sender : senders) denied_senders->try_emplace(sender);
  }

  // Returns how much longer than kRecordLifetime the records of `run` may take. Call it before
  // they are queued.
  Duration extend_lifetime(const PacketRun& run) const {
    if (!queue_delay_limit || !run.is_bulk()) return 0ns;
    session->set_max_queue_delay(
        queue_delay_limit->add_run(run, !session->has_queued_bulk_records()));
    return session->get_max_queue_delay() - link::kDefaultMaxQueueDelay;
  }

  // One control record per second of a denied sender passes, so that the receiver knows that the
  // sender still lacks the notice of its removal.
  bool admit_records(TimePoint now, const wire::MediaHeader& header, size_t record_count) const {
    if (!denied_senders) return true;
    const auto sender = denied_senders->find(header.sender);
    if (sender == denied_senders->end()) return true;
    if (header.media_class != wire::MediaClass::kControl || record_count > 1 ||
        now < sender->second) {
      return false;
    }
    sender->second = now + 1s;
    return true;
  }
};

// The downlinks of one call's attachments at a core, and the packets that they send. It ends with
// the last of them, and never adds a receiver to a packet's list.
class CallDownlinks {
 public:
  // The result is valid until a downlink is added or removed.
  Downlink* find_downlink(MemberId member) {
    // A loop that ended at the match would be mispredicted for most receivers.
    size_t position = 0;
    for (size_t count = 0; const Downlink& downlink : downlinks_)
      position = std::max(position, ++count & -static_cast<size_t>(downlink.member == member));
    return position != 0 ? &downlinks_[position - 1] : nullptr;
  }
  // `member` has no downlink yet.
  Downlink& add_downlink(MemberId member, link::Session& session) {
    return downlinks_.emplace_back(
        Downlink{.member = member,
                 .log_reader = session.is_shared() ? 0 : log_.add_reader(session),
                 .session = &session,
                 .is_shared = session.is_shared()});
  }
  // `member` has a downlink.
  void remove_downlink(TimePoint now, MemberId member) {
    Downlink& downlink = *find_downlink(member);
    log_.remove_reader(now, downlink.log_reader);
    std::swap(downlink, downlinks_.back());
    downlinks_.pop_back();
  }
  bool is_empty() const { return downlinks_.empty(); }

  link::PacketLog& get_log() { return log_; }
  // Spares reading a session that already has records to send.
  bool is_responsive(const Downlink& downlink) const {
    return log_.has_unsent_records(downlink.log_reader) || downlink.session->is_responsive();
  }
  // Starts loading what delivery to the members uses, beyond this object, into the cache.
  void prefetch_for_delivery(const wire::ReceiverList& receivers, RelayId self) {
    log_.prefetch_for_append();
    for (const wire::Receiver& receiver : receivers) {
      const Downlink* downlink =
          receiver.primary == self ? find_downlink(receiver.member) : nullptr;
      if (downlink != nullptr && !log_.has_unsent_records(downlink->log_reader))
        downlink->session->prefetch_for_enqueue();
    }
  }

 private:
  link::PacketLog log_;
  absl::InlinedVector<Downlink, 8> downlinks_;
};

}  // namespace listcast::relay
